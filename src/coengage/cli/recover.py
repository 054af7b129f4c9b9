"""`coengage recover`."""

import asyncio
from pathlib import Path

import click
import msgspec

from coengage.cli.backup import data_directory_option, load_cluster_config
from coengage.cli.options import config_option, json_option, pass_client
from coengage.cli.output import print_json
from coengage.client.blocking_client import Client
from coengage.config import Config
from coengage.log.recovery import Recovery, request_recovery
from coengage.transport.files.client import FileClient


@click.command()
@click.option(
    "--without",
    "names",
    metavar="NODE",
    multiple=True,
    required=True,
    help="A storage node's name or address. Repeatable.",
)
@pass_client
@data_directory_option
@config_option
@json_option
def command(
    names: tuple[str, ...], client: Client, data_directory: Path | None, config_path: Path | None, as_json: bool
) -> None:
    """Give up a storage node that the cluster waits for, with any acknowledged write that only that node has.

    First make sure that the node is stopped. With --config or --data-directory, no server needs to run.
    """
    if data_directory or config_path:
        recovery = asyncio.run(_request_directly(load_cluster_config(data_directory, config_path), list(names)))
    else:
        response = client.send_request("POST", "/v1/recover", msgspec.json.encode({"without": names}))
        recovery = msgspec.json.decode(response, type=Recovery)
    if as_json:
        print_json(recovery)
    else:
        click.echo(f"The cluster continues without {' and '.join(names)}. {recovery.consequences}")


async def _request_directly(config: Config, names: list[str]) -> Recovery:
    async with FileClient(config) as files:
        return await request_recovery(files, config.cluster.storage_nodes, names)
