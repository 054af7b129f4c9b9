"""The `export` command."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from urllib.parse import quote

import click

from coengage.build.executors.local_executor import LocalExecutor, LocalStore
from coengage.build.export import GraphExport, add_omitted_files
from coengage.cli.options import json_option, pass_client
from coengage.cli.output import create_progress, print_json, print_table
from coengage.cli.output_location import list_output_names, stage_output
from coengage.cli.status import require_version
from coengage.client.blocking_client import Client
from coengage.core.errors import CorruptFileError, InvalidInputError, NoFileHolderError
from coengage.core.files import FileReference, compute_checksum, write_atomically
from coengage.core.manifest import Manifest
from coengage.core.resources import read_core_count
from coengage.events.readers.paths import S3_URL

TABLES = ("edges", "records", "neighbors", "embeddings", "codes")
_MAX_THREADS = 8  # Each holds a few hundred MB.
WORKER_RESTART_TIMEOUT, RETRY_INTERVAL = 60.0, 1.0


def fetch_manifest(client: Client, include_deleted: bool) -> Manifest:
    require_version(client)
    target = "/v1/export?include_deleted=true" if include_deleted else "/v1/export"
    return Manifest.model_validate_json(client.send_request("GET", target))


def _fetch_file(client: Client, name: str) -> bytes:
    deadline = time.monotonic() + WORKER_RESTART_TIMEOUT
    while True:
        try:
            # The request for the manifest has checked the deletions. A later one doesn't abort the export.
            return client.send_request("GET", f"/v1/export/files/{quote(name)}?include_deleted=true")
        except NoFileHolderError:
            if time.monotonic() >= deadline:
                raise
        time.sleep(RETRY_INTERVAL)


def download_file(client: Client, directory: Path, file: FileReference) -> None:
    path = (directory / file.name).resolve()
    if not path.is_relative_to(directory.resolve()):
        raise CorruptFileError(f"the manifest lists an invalid file name {file.name!r}")
    data = _fetch_file(client, file.name)
    if compute_checksum([data]) != file.checksum:
        raise CorruptFileError(f"downloaded file {file.name} does not match checksum={file.checksum}")
    write_atomically(path, [data], sync=False)


def _write_tables(
    client: Client, manifest: Manifest, tables: list[str], record_neighbor_count: int, directory: Path
) -> None:
    files, file_directory = manifest.export_files, directory.parent / "files"
    thread_count = min(read_core_count(), _MAX_THREADS)
    with create_progress() as progress, ThreadPoolExecutor(thread_count) as pool:
        downloads = pool.map(partial(download_file, client, file_directory), files)
        list(progress.track(downloads, len(files), description="download"))
        executor = LocalExecutor(LocalStore(file_directory, "export"), thread_count)
        manifest = add_omitted_files(executor, manifest, tables)
        export = GraphExport(manifest, file_directory, record_neighbor_count)
        partitions = range(export.partition_count)
        for table in tables:
            writes = pool.map(partial(export.write_partition, table, output_directory=directory), partitions)
            list(progress.track(writes, len(partitions), description=table))


@click.command()
@click.option(
    "--output-directory",
    metavar="PATH",
    default="export",
    show_default=True,
    help="A directory or an s3:// URL. It receives one directory of Parquet files per table.",
)
@click.option("--table", "tables", type=click.Choice(TABLES), multiple=True, help="A table to write. Default: all.")
@click.option(
    "--record-neighbors",
    type=click.IntRange(1, 500),
    default=10,
    show_default=True,
    help="PageRank neighbors of each type per endpoint of a record. The neighbors table has the whole lists.",
)
@click.option("--include-deleted", is_flag=True, help="Export even if users were deleted since the build.")
@json_option
@pass_client
def command(
    client: Client,
    output_directory: str,
    tables: tuple[str, ...],
    record_neighbors: int,
    include_deleted: bool,
    as_json: bool,
) -> None:
    """Write the current version's edges, edge-centric records, neighbors, embeddings and codes as Parquet."""
    directory_name = url[1] + url[2] if (url := S3_URL.fullmatch(output_directory)) else output_directory
    paths = {table: f"{directory_name.rstrip('/')}/{table}" for table in tables or TABLES}
    for table in sorted(paths.keys() & list_output_names(output_directory)):
        raise InvalidInputError(f"{paths[table]} already exists: remove it or choose another --output-directory")
    manifest = fetch_manifest(client, include_deleted)
    with stage_output(output_directory) as directory:
        _write_tables(client, manifest, list(paths), record_neighbors, directory)
    if as_json:
        print_json({"log_offset": manifest.log_offset, "tables": paths})
    else:
        print_table(["table", "directory"], paths.items())
