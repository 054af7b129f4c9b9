"""The `backup` command."""

import asyncio
import contextlib
import os
import threading
from collections.abc import Iterator
from pathlib import Path

import click

from coengage.cli.options import config_option, json_option
from coengage.cli.output import create_progress, format_cell, print_json
from coengage.config import Config, load_config
from coengage.config.build import EPOCHS_PER_WINDOW
from coengage.core.directory_owner import is_locked_by_other_process
from coengage.core.errors import CorruptFileError, UnavailableError
from coengage.etcd.client import EtcdClient
from coengage.log.archive.store import has_running_calls
from coengage.log.backup.creation import back_up_log
from coengage.log.backup.verification import ReportProgress, describe_losses, verify_backup
from coengage.log.metadata.restore_state import read_restored_publication
from coengage.log.metadata.storage_set import load_storage_set
from coengage.publication.commands import read_status
from coengage.publication.records import GraphSummary
from coengage.publication.store import read_aggregates

_EXIT_TIMEOUT = 5.0

data_directory_option = click.option(
    "--data-directory",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="The directory of a running `coengage up`.",
)


def load_cluster_config(data_directory: Path | None, config_path: Path | None) -> Config:
    """Return a configuration with the storage nodes' addresses and credentials."""
    if (data_directory is None) == (config_path is None):
        raise click.UsageError("pass either --data-directory of `coengage up`, or --config with a node's configuration")
    # A stopped cluster's ports may belong to another cluster by now.
    if data_directory and not is_locked_by_other_process(data_directory):
        raise click.UsageError(f"no cluster is running in {data_directory}: start it with `coengage up`")
    if data_directory:
        return load_config(data_directory / "config" / "controller-0.toml")
    load_storage_set(config := load_config(config_path, os.environ))
    return config


async def _read_window_time(etcd: EtcdClient, graph: GraphSummary) -> int:
    """Return the last cut time with the history window of `graph`, whose own cut is later after a restore."""
    if (stored := await read_aggregates(etcd, graph.build_id)) and (rule := stored.rule).epoch_ms:
        return min(graph.cut_time_ms, (rule.first_epoch + EPOCHS_PER_WINDOW + 1) * rule.epoch_ms - 1)
    return graph.cut_time_ms


async def _read_published_time(config: Config) -> int | None:
    """Return None if the publication is unreadable, which must not prevent a backup."""
    with contextlib.suppress(UnavailableError):
        async with EtcdClient(config) as etcd:
            status = await read_status(etcd)
            graphs = [record.graph for record in (status.current, status.previous) if record]
            times = [await _read_window_time(etcd, graph) for graph in graphs]
            return max(times) if times else (await read_restored_publication(etcd))[1]
    return None


@contextlib.contextmanager
def show_progress(description: str) -> Iterator[ReportProgress]:
    with create_progress() as progress:
        task = progress.add_task(description)
        yield lambda completed, total: progress.update(task, completed=completed, total=total)


def print_verification(destination: str, as_json: bool) -> None:
    """Print the result, and raise CorruptFileError if any file is damaged."""
    with show_progress("Verifying the backup") as report_progress:
        manifest, damaged_names, lost_counts = verify_backup(destination, report_progress)
    if as_json:
        size = {"offset": manifest.offset, "byte_count": manifest.byte_count}
        print_json(size | {"damaged_files": damaged_names, "lost_records": lost_counts})
    elif damaged_names:
        click.echo("\n".join(f"Damaged or missing: {format_cell(name)}" for name in damaged_names))
    else:
        click.echo(f"The backup is intact, and holds the log up to offset {manifest.offset}.")
    if damaged_names:
        raise CorruptFileError(
            f"the backup is damaged, and a restore would lose {describe_losses(lost_counts)}: "
            "back up again to repair it"
        )


@click.command()
@click.argument("destination")
@data_directory_option
@config_option
@click.option("--verify", is_flag=True, help="Only check the backup at DESTINATION. This needs no cluster.")
@json_option
def command(
    destination: str, data_directory: Path | None, config_path: Path | None, verify: bool, as_json: bool
) -> None:
    """Copy a running cluster's event log to DESTINATION, a directory or an s3:// URL.

    A later backup to the same DESTINATION replaces the earlier one. It reads every file there, and copies only what is
    new or damaged.
    """
    if verify:
        print_verification(destination, as_json)
        return
    config = load_cluster_config(data_directory, config_path)
    exit_code = 1
    with show_progress("Copying the log") as report_progress:
        try:
            published_time_ms = asyncio.run(_read_published_time(config))
            manifest = asyncio.run(back_up_log(config, destination, report_progress, published_time_ms))
            exit_code = 0
        finally:
            if has_running_calls():  # An orderly exit would wait for a stalled archive.
                forced_exit = threading.Timer(_EXIT_TIMEOUT, os._exit, [exit_code])
                forced_exit.daemon = True
                forced_exit.start()
    if as_json:
        print_json({"offset": manifest.offset, "byte_count": manifest.byte_count})
    else:
        click.echo(f"The backup holds the log up to offset {manifest.offset}, in {manifest.byte_count:,} bytes.")
