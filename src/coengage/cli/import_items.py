"""`coengage import-items`."""

import functools

import click

from coengage.cli.import_events import run_import
from coengage.cli.options import json_option, pass_client
from coengage.cli.read_options import pass_item_options, print_attributes
from coengage.client.blocking_client import Client
from coengage.events.read_options import ItemReadOptions


@click.command()
@click.argument("paths", metavar="PATH...", nargs=-1, required=True)
@pass_item_options
@pass_client
@json_option
def command(paths: tuple[str, ...], read_options: ItemReadOptions, client: Client, as_json: bool) -> None:
    """Set items' attributes from files in the formats of `import`, without a build.

    Every column but the item's is an attribute. A cell holds a value or a list, such as ["DE", "FR"], and an empty cell
    removes the attribute from its item. Attributes without a column keep their values.
    """
    upsert_items = functools.partial(client.upsert_items, paths, **vars(read_options))
    run_import(upsert_items, "items", print_attributes, as_json)
