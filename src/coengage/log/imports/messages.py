"""The controller's requests to workers during an import, and their results."""

from msgspec import Struct

from coengage.log.archive.import_marks import ImportMark
from coengage.log.format.segment import Segment
from coengage.log.imports.jobs import ImportOptions

LISTING_PATH, CONVERSION_PATH = "/v1/import-listings", "/v1/import-conversions"
FILE_KEY_SIZE = 16


class ListedFile(Struct, array_like=True):
    key: bytes  # Changes with the file's path, size and time, and with the options.
    size: int
    sample_hash: bytes  # See access.py.
    pickled_source: bytes


class ConversionRequest(Struct):
    files: list[ListedFile]
    options: ImportOptions
    event_types: tuple[str, ...]
    mark: ImportMark


class TaskResult(Struct):
    """A listing returns `files`, and a conversion `segments`."""

    files: list[ListedFile] = []
    segments: list[Segment] = []
    accepted: int = 0  # With the events of deleted users.
    skipped_causes: dict[str, int] = {}
    columns: list[dict[str, str]] = []
    warnings: list[str] = []
    input_error: str | None = None  # One that no retry cures.
