"""The one entry point from dicts, data frames and files to validated event tables."""

import contextlib
import io
import itertools
import os
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Any

import msgspec
import pyarrow as pa

from coengage.core.errors import InvalidEventError, InvalidInputError
from coengage.events.read_options import EventInput, ReadOptions
from coengage.events.readers.base import Reader
from coengage.events.readers.conversion import EventConverter
from coengage.events.readers.formats import create_file_reader
from coengage.events.readers.memory import ArrowReader, PandasReader, RecordReader
from coengage.events.readers.paths import InputFile, list_files
from coengage.events.schema import EVENT_SCHEMA, UNKNOWN_TIMESTAMP

Source = InputFile | Reader


@contextlib.contextmanager
def prefix_errors(name: object) -> Iterator[None]:
    try:
        yield
    except (InvalidInputError, OSError, UnicodeError, pa.ArrowException, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{name}: {error}") from error


def list_sources(events: EventInput) -> list[Source]:
    """Split `events` into the parts that can be read concurrently."""
    if hasattr(events, "iloc") and hasattr(events, "columns"):
        return [PandasReader(events)]
    if hasattr(events, "__arrow_c_stream__"):
        return [ArrowReader(events)]
    values: Any = [events] if isinstance(events, str | os.PathLike | Mapping) else events
    if not isinstance(values, Iterable) or isinstance(values, io.IOBase):
        raise InvalidInputError(f"events must be dicts, a table or paths, got {type(events).__name__}")
    iterator = iter(values)
    head = list(itertools.islice(iterator, 1))
    if not head or not isinstance(head[0], str | os.PathLike):
        return [RecordReader(itertools.chain(head, iterator))]
    files: list[Source] = []
    for location in itertools.chain(head, iterator):
        with prefix_errors(location):
            files += list_files(location)
    return files


def read_source(
    source: Source, options: ReadOptions, event_types: Collection[str] | None, default_timestamp: int
) -> Iterator[pa.Table]:
    converter = EventConverter(options, event_types, default_timestamp)
    row_count = 0
    with prefix_errors(source.path if isinstance(source, InputFile) else "events"):
        reader = create_file_reader(source) if isinstance(source, InputFile) else source
        try:
            for chunk in filter(len, reader.read_chunks(options)):
                yield converter.convert(chunk)
                row_count += len(chunk)
        except InvalidEventError as error:
            location = [] if error.row is None else [reader.locate_row(row_count + error.row)]
            location += [f"field {error.field}"] if error.field else []
            raise InvalidInputError(f"{', '.join(location)}: {error.cause}") from error


def read_events(
    events: EventInput,
    options: ReadOptions | None = None,
    *,
    event_types: Collection[str] | None = None,
    default_timestamp: int = UNKNOWN_TIMESTAMP,
) -> Iterator[pa.Table]:
    """Yield tables in EVENT_SCHEMA, in input order. If `event_types` is None, every type is valid."""
    for source in list_sources(events):
        yield from read_source(source, options or ReadOptions(), event_types, default_timestamp)


def read_event_table(
    events: EventInput,
    options: ReadOptions | None = None,
    *,
    event_types: Collection[str] | None = None,
    default_timestamp: int = UNKNOWN_TIMESTAMP,
) -> pa.Table:
    tables = read_events(events, options, event_types=event_types, default_timestamp=default_timestamp)
    return pa.concat_tables([EVENT_SCHEMA.empty_table(), *tables]).combine_chunks()
