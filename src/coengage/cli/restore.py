"""The `restore` command."""

import asyncio
from pathlib import Path

import click

from coengage.cli.backup import data_directory_option, load_cluster_config, show_progress
from coengage.cli.options import config_option, json_option
from coengage.cli.output import format_cell, print_json
from coengage.log.backup.restoration import BackupReader, restore_log
from coengage.log.backup.verification import describe_losses
from coengage.log.format.records import RecordType


@click.command()
@click.argument("source")
@data_directory_option
@config_option
@click.option("--skip-damaged", is_flag=True, help="Restore what is intact, and report the rest.")
@click.option("--force", is_flag=True, help="Discard an incomplete restore, and start again.")
@json_option
def command(
    source: str, data_directory: Path | None, config_path: Path | None, skip_damaged: bool, force: bool, as_json: bool
) -> None:
    """Load the backup at SOURCE, a directory or an s3:// URL, into a new, running cluster.

    The cluster refuses writes and builds until the restore is complete. Repeat an interrupted restore to resume it.
    """
    config = load_cluster_config(data_directory, config_path)
    reader = BackupReader(source, skip_damaged=skip_damaged)
    for name in reader.damaged_manifest_names:
        warning = f"{format_cell(name)} is damaged; using the intact manifest, with offset={reader.manifest.offset}"
        click.echo(f"Warning: {warning}", err=True)
    with show_progress("Restoring the log") as report_progress:
        event_count, offset, lost_counts = asyncio.run(restore_log(config, reader, report_progress, force=force))
    if lost_counts:
        advice = ". Repeat the lost changes of items and users" if lost_counts.keys() - {RecordType.EVENT} else ""
        click.echo(f"Warning: damaged files lost {describe_losses(lost_counts)}{advice}", err=True)
    if as_json:
        print_json({"accepted": event_count, "offset": offset, "lost_records": lost_counts})
    else:
        click.echo(f"Restored {event_count:,} events, up to offset {offset}. Run `coengage build` to serve them.")
