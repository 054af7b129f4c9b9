"""`coengage remove-node`."""

import click
import msgspec

from coengage.cli.options import json_option, pass_client
from coengage.cli.output import print_json
from coengage.client.blocking_client import Client
from coengage.core.errors import InvalidInputError


@click.command()
@click.argument("name")
@pass_client
@json_option
def command(name: str, client: Client, as_json: bool) -> None:
    """Stop listing NAME, a server, worker, controller or removed storage node that won't return. Erase it first."""
    result = msgspec.json.decode(client.send_request("POST", "/v1/nodes/remove", msgspec.json.encode({"name": name})))
    if not result["removed"]:
        raise InvalidInputError(f"no node is named {name!r}: `coengage status` lists the nodes")
    if as_json:
        print_json(result)
    else:
        click.echo(f"Removed {name}.")
