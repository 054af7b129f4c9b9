"""`coengage list-hidden`."""

import click

from coengage.cli.options import json_option, pass_client
from coengage.cli.output import format_cell, print_json
from coengage.client.blocking_client import Client


@click.command()
@pass_client
@json_option
def command(client: Client, as_json: bool) -> None:
    """Print the hidden items' IDs, one per line."""
    item_ids = client.list_hidden_items()
    if as_json:
        print_json({"item_ids": item_ids})
    elif item_ids:
        click.echo("\n".join(map(format_cell, item_ids)))
