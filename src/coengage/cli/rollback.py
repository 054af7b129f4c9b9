"""`coengage rollback`."""

import click

from coengage.cli.options import json_option, pass_client
from coengage.cli.output import print_version
from coengage.client.blocking_client import Client


@click.command()
@pass_client
@json_option
def command(client: Client, as_json: bool) -> None:
    """Republish the previous graph under a new version. It keeps its age."""
    print_version(client.rollback(), as_json)
