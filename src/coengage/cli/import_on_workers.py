"""`coengage import --on-workers`: starts the import, and follows it."""

import contextlib
import time
import warnings
from collections.abc import Callable, Sequence
from pathlib import Path

import click
import msgspec

from coengage.cli.output import format_cell
from coengage.client.blocking_client import Client
from coengage.core.errors import CoengageError, UnavailableError
from coengage.core.results import ImportProgress, ImportResult
from coengage.events.read_options import ReadOptions
from coengage.events.readers.paths import S3_URL
from coengage.log.imports.access import compute_access_digest, hash_sample, is_on_s3
from coengage.log.imports.inputs import list_stored_inputs
from coengage.log.imports.jobs import ImportStatus

_POLL_INTERVAL = 0.2


class WorkerImportResult(ImportResult, frozen=True):
    repeated_file_count: int


def _send_request(client: Client, method: str, target: str, body: object = None) -> ImportStatus:
    response = client.send_request(method, target, msgspec.json.encode(body) if body else b"")
    return msgspec.json.decode(response, type=ImportStatus)


def start_import(client: Client, paths: Sequence[str], options: ReadOptions) -> ImportStatus:
    locations = [path if S3_URL.fullmatch(path) else str(Path(path).expanduser().absolute()) for path in paths]
    request = {"paths": locations, "options": vars(options)}
    if not is_on_s3(paths):
        with warnings.catch_warnings(action="ignore"):  # The workers report the same ones.
            sources = list_stored_inputs([path for path in paths if not S3_URL.fullmatch(path)], options)
        request["access_digest"] = compute_access_digest(hash_sample(source) for source in sources)
    return _send_request(client, "POST", "/v1/imports", request)


def follow_import(client: Client, import_id: str, on_progress: Callable[[ImportProgress], None]) -> ImportResult:
    """Return once the import has finished, whatever fails meanwhile. Ctrl-C cancels it."""

    def print_once(message: str) -> None:
        if message not in printed_messages:
            printed_messages.add(message)
            click.echo(format_cell(message), err=True)

    printed_messages: set[str] = set()
    try:
        while True:
            time.sleep(_POLL_INTERVAL)
            try:
                status = _send_request(client, "GET", f"/v1/imports?import_id={import_id}")
            except UnavailableError as error:
                print_once(f"Waiting: {error}")
                continue
            for warning in status.warnings:
                print_once(f"Warning: {warning}")
            on_progress(ImportProgress(status.accepted, status.read_bytes, status.total_bytes or 1, status.columns))
            if status.has_ended:
                break
            if status.error:
                print_once(f"Waiting: {status.error}")
    except KeyboardInterrupt:
        with contextlib.suppress(UnavailableError):
            _send_request(client, "POST", "/v1/imports/cancel", {"import_id": import_id})
            raise
        raise CoengageError("interrupted, but no server has cancelled the import: it may continue") from None
    if status.error:
        raise CoengageError(status.error)
    if count := status.repeated_file_count:
        click.echo(f"Skipped {count:,} files that an earlier import has saved.", err=True)
    causes = status.skipped_causes
    return WorkerImportResult(status.accepted, status.offset, sum(causes.values()), causes, status.columns, count)
