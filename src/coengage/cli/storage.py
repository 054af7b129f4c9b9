"""`coengage storage add`, `remove` and `replace`."""

import asyncio
import os
import re
import time
from pathlib import Path

import click

from coengage.cli.node_files import SHARED_CONFIG_NAME, override_config, write_config
from coengage.cli.options import json_option
from coengage.cli.output import print_json
from coengage.config import Config, load_config, parse_config, read_config_values
from coengage.config.storage_nodes import ADDRESS_PATTERN
from coengage.core.errors import UnavailableError
from coengage.log.metadata.storage_set import ChangeRequest, ChangeStatus, load_storage_set, request_change
from coengage.transport.files.client import FileClient

_POLL_INTERVAL = 0.5
_START_TIMEOUT = 20.0  # Until the change has started. The command then waits for as long as that takes.
_ERASURE_TIMEOUT = 10.0


def _check_address(_context: click.Context, _argument: click.Parameter, address: str) -> str:
    if not re.fullmatch(ADDRESS_PATTERN, address):
        raise click.BadParameter(f"expected the node's HOST:PORT, as `coengage init` prints it, got {address!r}")
    return address


_address_argument = click.argument("address", callback=_check_address)
_config_option = click.option(
    "--config",
    "config_path",
    required=True,
    type=click.Path(path_type=Path),
    help=f"The {SHARED_CONFIG_NAME} of `init`, which then gets the new list, or any node's file.",
)


@click.group()
def command() -> None:
    """Change the storage nodes of a running cluster, one at a time.

    The storage nodes finish a change by themselves. Repeat an interrupted command to wait for that.
    """


@command.command("add")
@_address_argument
@_config_option
@json_option
def add_node(address: str, config_path: Path, as_json: bool) -> None:
    """Add the running node at ADDRESS, whose file `coengage init --storage HOST` has written."""
    _run_change(ChangeRequest(address), config_path, as_json)


@command.command("remove")
@click.argument("node")
@_config_option
@json_option
def remove_node(node: str, config_path: Path, as_json: bool) -> None:
    """Remove NODE, a name or an address, which then erases its log. This also cancels an addition that is copying."""
    _run_change(ChangeRequest(leaving_name=node), config_path, as_json)


@command.command("replace")
@click.argument("node")
@_address_argument
@_config_option
@json_option
def replace_node(node: str, address: str, config_path: Path, as_json: bool) -> None:
    """Replace NODE, which may be down, with the running node at ADDRESS."""
    _run_change(ChangeRequest(address, node), config_path, as_json)


def _run_change(request: ChangeRequest, config_path: Path, as_json: bool) -> None:
    load_storage_set(config := load_config(config_path, os.environ))
    status = asyncio.run(_wait_for_change(config, request))
    if config_path.name == SHARED_CONFIG_NAME:  # `init` gives this list to later nodes.
        shared = parse_config(read_config_values(config_path))
        write_config(config_path, override_config(shared, cluster={"storage_nodes": status.storage_nodes}))
    if as_json:
        print_json({"storage_nodes": status.storage_nodes, "unerased_nodes": status.unerased_nodes})
        return
    click.echo(f"The storage nodes are {', '.join(status.storage_nodes)}.")
    if len(status.storage_nodes) % 2 == 0:
        click.echo("An even number tolerates no more failures than one node fewer: add or remove another.", err=True)
    for name in status.unerased_nodes:
        click.echo(
            f"{name} has not erased its log: start it, or erase its disk and run `coengage remove-node {name}`.",
            err=True,
        )


async def _wait_for_change(config: Config, request: ChangeRequest) -> ChangeStatus:
    start_time = pending_time = time.monotonic()
    status, printed_step = None, None
    async with FileClient(config) as files:
        while True:
            try:
                status = await request_change(config, files, request)
                step = status.pending_step
            except UnavailableError as error:
                if status is None and time.monotonic() > start_time + _START_TIMEOUT:
                    raise
                step = str(error)
            if step:
                pending_time = time.monotonic()
                if step != printed_step:
                    click.echo(printed_step := step, err=True)
            elif status and not (
                request.leaving_name and status.unerased_nodes and time.monotonic() < pending_time + _ERASURE_TIMEOUT
            ):
                return status
            await asyncio.sleep(_POLL_INTERVAL)
