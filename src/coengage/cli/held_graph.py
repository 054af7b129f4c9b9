"""`coengage publish` and `coengage discard`."""

import click

from coengage.cli.options import json_option, pass_client
from coengage.cli.output import print_version
from coengage.client.blocking_client import Client

METHODS = {"publish": Client.publish_held_graph, "discard": Client.discard_held_graph}


@click.command()
@pass_client
@json_option
def command(client: Client, as_json: bool) -> None:
    """Publish or discard the graph that is held back because it is far from the served one.

    A discard removes no events, so a later graph has them unless you run `coengage retract`.
    """
    print_version(METHODS[str(click.get_current_context().info_name)](client), as_json)
