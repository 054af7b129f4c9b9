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
from coengage.etcd.client import EtcdClient
from coengage.log.metadata.recovery import Recovery, give_up_segments, request_recovery
from coengage.transport.files.client import FileClient


@click.command()
@click.option(
    "--without",
    "names",
    metavar="NODE",
    multiple=True,
    help="A storage node's name or address. Repeatable.",
)
@click.option(
    "--without-segment",
    "segment_names",
    metavar="NAME",
    multiple=True,
    help="A segment that the status lists as damaged. Its intact blocks stay. Repeatable.",
)
@pass_client
@data_directory_option
@config_option
@json_option
def command(
    names: tuple[str, ...],
    segment_names: tuple[str, ...],
    client: Client,
    data_directory: Path | None,
    config_path: Path | None,
    as_json: bool,
) -> None:
    """Give up a storage node that the cluster waits for, or a damaged segment, with the writes that only it has.

    First make sure that the node is stopped. With --config or --data-directory, no server needs to run.
    """
    if bool(names) == bool(segment_names):
        raise click.UsageError("expected either --without or --without-segment")
    if data_directory or config_path:
        recovery = asyncio.run(
            _request_directly(load_cluster_config(data_directory, config_path), list(names), list(segment_names))
        )
    else:
        body = msgspec.json.encode({"without": names, "without_segments": segment_names})
        response = client.send_request("POST", "/v1/recover", body)
        recovery = msgspec.json.decode(response, type=Recovery)
    if as_json:
        print_json(recovery)
    else:
        click.echo(f"The cluster continues without {' and '.join(recovery.without)}. {recovery.consequences}")


async def _request_directly(config: Config, names: list[str], segment_names: list[str]) -> Recovery:
    async with FileClient(config) as files:
        if segment_names:
            async with EtcdClient(config) as etcd:
                return await give_up_segments(etcd, files, config.cluster.storage_nodes, segment_names)
        return await request_recovery(files, config.cluster.storage_nodes, names)
