"""`coengage import`."""

import dataclasses
import time

import click

from coengage.cli.options import json_option, pass_client, pass_read_options
from coengage.cli.output import create_progress, print_json
from coengage.client.blocking_client import Client
from coengage.core.errors import CoengageError
from coengage.core.results import ImportProgress
from coengage.events.read_options import ReadOptions

LOG_INTERVAL_SECONDS = 10


@click.command()
@click.argument("paths", metavar="PATH...", nargs=-1, required=True)
@pass_read_options
@pass_client
@json_option
def command(paths: tuple[str, ...], read_options: ReadOptions, client: Client, as_json: bool) -> None:
    """Save events from Parquet, CSV, TSV or JSON Lines files, as backfill.

    A PATH is a file (text may be compressed), a directory, a glob pattern or an s3:// URL. Only the user and item
    columns are required. Importing a file again adds nothing, so an interrupted import can be run again.
    """
    accepted_count = 0
    logged_at = time.monotonic()

    def show_progress(state: ImportProgress) -> None:
        nonlocal accepted_count, logged_at
        accepted_count = state.accepted
        description = f"Saved {state.accepted:,} events"
        progress.update(task, description=description, completed=state.read_bytes, total=state.total_bytes)
        if progress.disable and time.monotonic() - logged_at > LOG_INTERVAL_SECONDS:
            logged_at = time.monotonic()
            click.echo(f"{description} ({state.read_bytes / state.total_bytes:.0%})", err=True)

    with create_progress() as progress:
        task = progress.add_task("Reading", total=None)
        try:
            options = dataclasses.asdict(read_options)
            result = client.send_events(paths, backfill=True, on_progress=show_progress, **options)
        except CoengageError as error:
            if not accepted_count:
                raise
            raise CoengageError(f"{error} (earlier events are saved; importing them again adds nothing)") from error
    if as_json:
        print_json(result)
    else:
        click.echo(f"Saved {result.accepted:,} events, up to offset {result.offset}.")
