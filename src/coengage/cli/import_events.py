"""`coengage import`."""

import functools
import time
from collections.abc import Callable

import click
from msgspec.structs import asdict

from coengage.cli.import_on_workers import follow_import, start_import
from coengage.cli.options import json_option, pass_client
from coengage.cli.output import create_progress, print_json
from coengage.cli.read_options import pass_read_options, print_columns, print_skipped_rows
from coengage.client.blocking_client import Client
from coengage.core.errors import CoengageError
from coengage.core.results import ImportProgress, ImportResult
from coengage.events.read_options import ReadOptions

LOG_INTERVAL_SECONDS = 10


@click.command()
@click.argument("paths", metavar="PATH...", nargs=-1, required=True)
@click.option("--on-workers", is_flag=True, help="Have the workers read the files, and write them to log.archive.")
@pass_read_options
@pass_client
@json_option
def command(paths: tuple[str, ...], on_workers: bool, read_options: ReadOptions, client: Client, as_json: bool) -> None:
    """Save events from Parquet, CSV, TSV, JSON or spreadsheet files, as backfill.

    A PATH is a file (which may be compressed), a directory, a glob pattern or an s3:// URL. Only the user and item
    columns are required. Importing a file again adds nothing, so an interrupted import can be run again.
    """
    send_events: Callable[..., ImportResult]
    if on_workers:
        status = start_import(client, paths, read_options)
        send_events, first_offset = functools.partial(follow_import, client, status.import_id), status.first_offset
    else:
        send_events = functools.partial(client.send_events, paths, backfill=True, **vars(read_options))
        # Not the first acknowledged offset, because an attempt whose response is lost can save a copy before it.
        first_offset = client.get_status()["newest_offset"] + 1
    run_import(send_events, "events", print_columns, as_json, first_offset)


def run_import(
    send_rows: Callable[..., ImportResult],
    noun: str,
    print_layouts: Callable[[list[dict[str, str]]], None],
    as_json: bool,
    first_offset: int | None = None,
) -> None:
    """Call `send_rows` with an `on_progress` that shows a progress bar, and print the result.

    With `first_offset`, the output has the command that retracts the rows.
    """
    retraction = f"coengage retract --backfill-only --first-offset {first_offset}"
    accepted_count = printed_layout_count = 0
    logged_at = time.monotonic()

    def show_progress(state: ImportProgress) -> None:
        nonlocal accepted_count, logged_at, printed_layout_count
        print_layouts(state.columns[printed_layout_count:])
        printed_layout_count = len(state.columns)
        accepted_count = state.accepted
        description = f"Saved {state.accepted:,} {noun}"
        progress.update(task, description=description, completed=state.read_bytes, total=state.total_bytes)
        if progress.disable and time.monotonic() - logged_at > LOG_INTERVAL_SECONDS:
            logged_at = time.monotonic()
            click.echo(f"{description} ({state.read_bytes / state.total_bytes:.0%})", err=True)

    with create_progress() as progress:
        task = progress.add_task("Reading", total=None)
        try:
            result = send_rows(on_progress=show_progress)
        except CoengageError as error:
            if not accepted_count:
                raise
            state = f"at least {accepted_count:,} {noun} are saved, but rows before the error may be missing"
            advice = "repeat the whole import, which saves nothing twice"
            advice += f", or run `{retraction}`" if first_offset else ""
            raise CoengageError(f"{error} ({state}; {advice})") from error
    print_skipped_rows(result.skipped_causes)
    if as_json:
        print_json(asdict(result) | ({"first_offset": first_offset} if first_offset else {}))
    else:
        skipped_note = f", and skipped {result.skipped:,} invalid rows" if result.skipped else ""
        click.echo(f"Saved {result.accepted:,} {noun}, up to offset {result.offset}{skipped_note}.")
        if first_offset and result.accepted:
            click.echo(f"To retract them: {retraction} --last-offset {result.offset}")
