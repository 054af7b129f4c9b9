"""`coengage hide` and `coengage unhide`."""

from typing import Any

import click

from coengage.cli.directives import IdListCommand, print_acknowledgement
from coengage.cli.options import json_option, pass_client
from coengage.client.blocking_client import Client

# With these options, each line is one literal ID.
_LINE_OPTIONS: dict[str, Any] = {
    "columns": "item_id",
    "separator": "\x01",
    "quoting": "none",
    "null_markers": "",
    "id_format": "text",
}


def read_item_ids(path: str, item_column: str | None) -> list[str]:
    # Importing PyArrow takes longer than the rest of a command without a file.
    from coengage.events.item_tables import read_items
    from coengage.events.read_options import ItemReadOptions
    from coengage.events.tables import ReadReport, list_sources

    keywords = _LINE_OPTIONS if path.lower().endswith(".txt") and not item_column else {"item_column": item_column}
    options = ItemReadOptions(attributes=[], **keywords)
    tables = read_items(list_sources(path, options), options, ReadReport())
    return [item_id for items in tables for item_id in items["item_id"].to_pylist()]


@click.command(cls=IdListCommand)
@click.argument("ids", metavar="[ID]...", nargs=-1)
@click.option(
    "--file",
    "paths",
    metavar="PATH",
    multiple=True,
    help="A .txt file with one ID per line, or a table with the column item_id in a format of `import`. Repeatable.",
)
@click.option("--item-column", metavar="NAME", help="The column of item_id.")
@pass_client
@json_option
def command(
    ids: tuple[str, ...], paths: tuple[str, ...], item_column: str | None, client: Client, as_json: bool
) -> None:
    """Change all responses within a second, durably and without a build.

    `hide` removes items, and `unhide` serves them again. Put `--` before IDs that look like options.
    """
    if not ids and not paths:
        raise click.UsageError("expected an ID or --file")
    item_ids = [*ids, *(item_id for path in paths for item_id in read_item_ids(path, item_column))]
    change_items = client.hide_items if click.get_current_context().info_name == "hide" else client.unhide_items
    print_acknowledgement(change_items(item_ids), as_json)
