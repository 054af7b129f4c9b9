"""Listing and reading of an import's files, by the readers of an ordinary import. Functions block."""

import contextlib
import functools
import hashlib
import io
import pickle
from collections.abc import Iterator

import msgspec
import pyarrow as pa
from pyarrow import fs

from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.events.read_options import ReadOptions
from coengage.events.readers.input_file import InputFile, StoredInput
from coengage.events.readers.paths import S3_URL, resolve_location
from coengage.events.schema import UNKNOWN_TIMESTAMP
from coengage.events.tables import ReadReport, list_sources, prefix_errors, read_source
from coengage.log.imports.access import compute_access_digest, hash_sample, is_on_s3
from coengage.log.imports.jobs import JobInput, create_read_options
from coengage.log.imports.messages import FILE_KEY_SIZE, ConversionRequest, ListedFile

_MOUNT_ADVICE = "every worker must mount the directory at the same path, and the files must not change"


class _SourcePickler(pickle.Pickler):
    """Stores a bucket's URL in place of its client, which has the endpoint of this worker's environment."""

    def __init__(self, buffer: io.BytesIO, bucket_url: str) -> None:
        super().__init__(buffer)
        self._bucket_url = bucket_url

    def persistent_id(self, value: object) -> str | None:
        return self._bucket_url if isinstance(value, fs.S3FileSystem) else None


class _SourceUnpickler(pickle.Unpickler):
    @staticmethod
    @functools.cache
    def persistent_load(bucket_url: str) -> fs.FileSystem:
        """All files share one client. Unpickling a client would hold the GIL while others wait for a busy S3."""
        return resolve_location(bucket_url)[0]


def _pickle_source(source: StoredInput, paths: list[str]) -> bytes:
    """All URLs among `paths` have the same parameters."""
    url, bucket = S3_URL.fullmatch(paths[0]), source.path.removeprefix("s3://").partition("/")[0]
    _SourcePickler(buffer := io.BytesIO(), f"s3://{bucket}{url[3] or ''}" if url else "").dump(source)
    return buffer.getvalue()


def list_stored_inputs(paths: list[str], options: ReadOptions) -> list[StoredInput]:
    return [source for source in list_sources(paths, options) if isinstance(source, StoredInput)]


def list_import_files(job_input: JobInput) -> list[ListedFile]:
    """Return each file once."""

    def describe_file(source: StoredInput, sample_hash: bytes = b"") -> ListedFile:
        key = hashlib.blake2b(source.get_fingerprint() + settings, digest_size=FILE_KEY_SIZE).digest()
        return ListedFile(key, source.size, sample_hash, _pickle_source(source, request.paths))

    request = job_input.request
    options, files = create_read_options(request.options), []
    # The event types decide which rows are skipped. Without skipping, every row of a saved file was valid.
    event_types = sorted(job_input.event_types) if options.skip_invalid_rows else None
    settings = msgspec.json.encode((request.options, event_types), order="deterministic")
    if is_on_s3(request.paths):
        files = list(map(describe_file, list_stored_inputs(request.paths, options)))
    else:
        with contextlib.suppress(InvalidInputError, OSError):  # It could describe a file that the caller can't read.
            sources = list_stored_inputs(request.paths, options)
            files = [describe_file(source, hash_sample(source)) for source in sources]
        if not files or compute_access_digest(file.sample_hash for file in files) != request.access_digest:
            raise UnavailableError(f"it does not see the same files as the command: {_MOUNT_ADVICE}")
    return list({file.key: file for file in files}.values())


def open_import_file(file: ListedFile, may_download: bool) -> StoredInput:
    source: StoredInput = _SourceUnpickler(io.BytesIO(file.pickled_source)).load()
    if file.sample_hash:
        if hash_sample(source) != file.sample_hash:
            raise UnavailableError(f"{source.path} is not the file that the command has read: {_MOUNT_ADVICE}")
    elif may_download and isinstance(source, InputFile):
        with prefix_errors(source.path):
            source.download_content()
    return source


def read_import_files(request: ConversionRequest, sources: list[StoredInput], report: ReadReport) -> Iterator[pa.Table]:
    """Yield the validated events. The positions of `sources` are the progress."""
    options = create_read_options(request.options)
    for source in sources:
        yield from read_source(source, options, request.event_types, UNKNOWN_TIMESTAMP, report)
