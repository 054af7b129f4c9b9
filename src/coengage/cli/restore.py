"""The `restore` command."""

import asyncio
from pathlib import Path

import click

from coengage.cli.backup import data_directory_option, load_cluster_config
from coengage.cli.options import config_option, json_option
from coengage.cli.output import create_progress, print_json
from coengage.log.backup import restore_log


@click.command()
@click.argument("source")
@data_directory_option
@config_option
@click.option(
    "--force",
    is_flag=True,
    help="Restore into a log that is not empty, such as after an interrupted restore. "
    "The backup's hidden items and user deletions then apply to that log too.",
)
@json_option
def command(source: str, data_directory: Path | None, config_path: Path | None, force: bool, as_json: bool) -> None:
    """Load the backup at SOURCE, a directory or an s3:// URL, into a new, running cluster."""
    config = load_cluster_config(data_directory, config_path)
    with create_progress() as progress:
        task = progress.add_task("Restoring the log")

        def report_progress(size: int, total: int) -> None:
            progress.update(task, completed=size, total=total)

        event_count, offset = asyncio.run(restore_log(config, source, report_progress, force=force))
    if as_json:
        print_json({"accepted": event_count, "offset": offset})
    else:
        click.echo(f"Restored {event_count:,} events, up to offset {offset}. Run `coengage build` to serve them.")
