"""`coengage get-item`."""

import click

from coengage.cli.directives import IdListCommand
from coengage.cli.options import json_option, pass_client
from coengage.cli.output import format_cell, print_json, print_table
from coengage.client.blocking_client import Client


@click.command(cls=IdListCommand)
@click.argument("item_id")
@pass_client
@json_option
def command(item_id: str, client: Client, as_json: bool) -> None:
    """Print an item's saved attributes, and whether it is hidden."""
    item = client.get_item(item_id)
    if as_json:
        print_json(item)
        return
    click.echo(
        f"{format_cell(item_id)} is {'not ' * (not item.registered)}registered and {'not ' * (not item.hidden)}hidden."
    )
    if item.attributes:
        print_table(
            ["attribute", "value"], ((name, value) for name, values in item.attributes.items() for value in values)
        )
