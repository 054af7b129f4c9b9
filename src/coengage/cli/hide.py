"""`coengage hide` and `coengage unhide`."""

import click

from coengage.cli.directives import IdListCommand, print_acknowledgement
from coengage.cli.options import json_option, pass_client
from coengage.cli.read_options import pass_item_id_options, print_skipped_rows
from coengage.client.blocking_client import Client
from coengage.events.id_lines import read_item_ids
from coengage.events.read_options import ItemReadOptions
from coengage.events.tables import ReadReport


@click.command(cls=IdListCommand)
@click.argument("ids", metavar="[ID]...", nargs=-1)
@click.option(
    "--file",
    "paths",
    metavar="PATH",
    multiple=True,
    help="A .txt file with one ID per line, or a table with the column item_id in a format of `import`. Repeatable.",
)
@pass_item_id_options
@pass_client
@json_option
def command(
    ids: tuple[str, ...], paths: tuple[str, ...], read_options: ItemReadOptions, client: Client, as_json: bool
) -> None:
    """Change all responses within a second, durably and without a build.

    `hide` removes items, and `unhide` serves them again. Put `--` before IDs that look like options.
    """
    if not ids and not paths:
        raise click.UsageError("expected an ID or --file")
    report = ReadReport()
    item_ids = [*ids, *(item_id for path in paths for item_id in read_item_ids(path, read_options, report))]
    print_skipped_rows(report.skipped_counts)
    change_items = client.hide_items if click.get_current_context().info_name == "hide" else client.unhide_items
    print_acknowledgement(change_items(item_ids), as_json)
