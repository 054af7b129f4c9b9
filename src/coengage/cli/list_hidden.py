"""`coengage list-hidden`."""

import click

from coengage.cli.options import json_option, pass_client
from coengage.cli.output import print_json
from coengage.client.blocking_client import Client
from coengage.events.id_lines import format_lines


@click.command()
@pass_client
@json_option
def command(client: Client, as_json: bool) -> None:
    """Print the hidden items' IDs, one per line. An ID that could be misread is a JSON string."""
    item_ids = client.list_hidden_items()
    if as_json:
        print_json({"item_ids": item_ids})
    elif item_ids:
        click.echo("\n".join(format_lines(item_ids)))
