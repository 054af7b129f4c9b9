"""`coengage rollback`."""

import click

from coengage.cli.options import json_option, pass_client
from coengage.cli.output import print_version
from coengage.client.blocking_client import Client


@click.command()
@click.option("--force", is_flag=True, help="Allow a graph that predates a retraction.")
@pass_client
@json_option
def command(force: bool, client: Client, as_json: bool) -> None:
    """Republish the previous graph under a new version. It keeps its age."""
    print_version(client.rollback(force=force), as_json)
