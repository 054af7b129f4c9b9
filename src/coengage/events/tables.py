"""The one entry point from dicts, data frames and files to validated event tables."""

import contextlib
import io
import itertools
import lzma
import os
import threading
import warnings
import zipfile
import zlib
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from typing import Any

import pyarrow as pa

from coengage.core.errors import InvalidEventError, InvalidInputError, describe_option
from coengage.core.results import ImportResult
from coengage.events.read_options import FORMAT_OPTIONS, EventInput, ReadOptions
from coengage.events.readers.base import ColumnSelector
from coengage.events.readers.columnar import read_arrow_stream, read_pandas
from coengage.events.readers.conversion import ChunkConverter, EventConverter
from coengage.events.readers.directory_tree import DirectoryTree
from coengage.events.readers.formats import Reader, choose_reader, list_format_options
from coengage.events.readers.input_file import InputFile, StoredInput
from coengage.events.readers.paths import list_files
from coengage.events.readers.records import read_records
from coengage.events.schema import EVENT_SCHEMA, UNKNOWN_TIMESTAMP, concatenate_events
from coengage.events.streams import StreamConverter

Source = StoredInput | tuple[Reader, Any]  # A file or a part of a table, or a reader with its in-memory input.

_READ_ERRORS = (
    InvalidInputError,
    OSError,
    EOFError,
    UnicodeError,
    pa.ArrowException,
    lzma.LZMAError,
    zipfile.BadZipFile,
    zlib.error,
)


class ReadReport:
    """The columns that were used and the rows that were skipped. Threads can share it."""

    def __init__(self) -> None:
        self.columns: list[dict[str, str]] = []
        self.skipped_counts: Counter[str] = Counter()
        self._lock = threading.Lock()

    def add_columns(self, columns: dict[str, str]) -> None:
        with self._lock:
            if columns not in self.columns:
                self.columns.append(columns)

    def add_skipped_counts(self, counts: Counter[str]) -> None:
        with self._lock:
            self.skipped_counts.update(counts)

    def create_result(self, accepted: int, offset: int) -> ImportResult:
        return ImportResult(accepted, offset, self.skipped_counts.total(), dict(self.skipped_counts), self.columns)


@contextlib.contextmanager
def prefix_errors(name: object) -> Iterator[None]:
    try:
        yield
    except InvalidEventError as error:
        error.message = f"{name}: {error}"
        raise
    except _READ_ERRORS as error:
        raise InvalidInputError(f"{name}: {error}") from error


def list_sources(events: EventInput, options: ReadOptions) -> list[Source]:
    """Split `events` into the parts that can be read concurrently. Raise if an option applies to none of them."""

    def is_applicable(option: str, source: Source) -> bool:
        if not isinstance(source, InputFile):
            return False
        with prefix_errors(source.path):
            return option in list_format_options(source, options.table)

    sources = _split_input(events)
    for option in FORMAT_OPTIONS:
        if getattr(options, option) is not None and not any(is_applicable(option, source) for source in sources):
            raise InvalidInputError(f"{describe_option(option)} does not apply to the format of any input")
    return sources


def _split_input(events: EventInput) -> list[Source]:
    if hasattr(events, "iloc") and hasattr(events, "columns"):
        return [(read_pandas, events)]
    if hasattr(events, "__arrow_c_stream__"):
        return [(read_arrow_stream, events)]
    values: Any = [events] if isinstance(events, str | os.PathLike | Mapping) else events
    if not isinstance(values, Iterable) or isinstance(values, io.IOBase):
        raise InvalidInputError(f"the input must be dicts, a table or paths, got {type(events).__name__}")
    iterator = iter(values)
    head = list(itertools.islice(iterator, 1))
    if not head or not isinstance(head[0], str | os.PathLike):
        return [(read_records, values if isinstance(values, Sequence) else itertools.chain(head, iterator))]
    files: list[Source] = []
    trees: dict[str, DirectoryTree] = {}
    for location in itertools.chain(head, iterator):
        with prefix_errors(location):
            files += list_files(location, trees)
    return files


def read_source(
    source: Source,
    options: ReadOptions,
    event_types: Collection[str] | None,
    default_timestamp: int,
    report: ReadReport,
    stream_clock: Callable[[], int] | None = None,
) -> Iterator[pa.Table]:
    """Yield tables in EVENT_SCHEMA, in input order. If `event_types` is None, every type is valid.

    For an iterator of records, `stream_clock` replaces `default_timestamp`, and is read once per record.
    """
    converter = EventConverter(options, event_types, default_timestamp)
    if stream_clock and isinstance(source, tuple) and source[0] is read_records and isinstance(source[1], Iterator):
        converter = stream_converter = StreamConverter(options, event_types, stream_clock)
        source = read_records, stream_converter.track_records(source[1])
    return read_tables(source, "events", ColumnSelector, converter, report)


def read_tables(
    source: Source, input_name: str, selector_type: type[ColumnSelector], converter: ChunkConverter, report: ReadReport
) -> Iterator[pa.Table]:
    """Yield the results of `converter`. Errors start with the file's path, or else with `input_name`."""
    options = converter.options
    file = source if isinstance(source, StoredInput) else None
    with prefix_errors(file.path if file else input_name):
        read_chunks, content = source if isinstance(source, tuple) else (choose_reader(source, options.table), source)
        partitions = file.parse_partitions(selector_type.reads_working_directory) if file else {}
        selector = selector_type(options, partitions, report.add_columns)
        for chunk in read_chunks(content, selector):
            selector.mark_partitions(chunk)
            table, skipped_counts = converter.convert(chunk)
            report.add_skipped_counts(skipped_counts)
            if file:
                file.update_position()
            if table:
                if not options.timestamp_format:
                    selector.reject_durations(table)
                yield table


def read_event_table(
    events: EventInput,
    options: ReadOptions | None = None,
    *,
    event_types: Collection[str] | None = None,
    default_timestamp: int = UNKNOWN_TIMESTAMP,
    report: ReadReport | None = None,
    stream_clock: Callable[[], int] | None = None,
) -> pa.Table:
    """Return all events in one table. Skipped rows are added to `report`, or else give a warning."""
    options, used_report = options or ReadOptions(), report or ReadReport()
    tables = [EVENT_SCHEMA.empty_table()]
    for source in list_sources(events, options):
        tables += read_source(source, options, event_types, default_timestamp, used_report, stream_clock)
    if not report and (counts := used_report.skipped_counts):
        warnings.warn(f"skipped {counts.total()} invalid rows: {dict(counts)}", stacklevel=2)
    return concatenate_events(tables).combine_chunks()
