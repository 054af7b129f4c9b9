"""Tailing of the attribute records that a version's files lack."""

import contextlib
from collections.abc import Awaitable, Callable

import pyarrow as pa

from coengage.events.attributes import ATTRIBUTE_SCHEMA
from coengage.log.metadata.catalog import Catalog
from coengage.log.read.reader import SegmentReader, Window


class AttributeTail:
    """Streams the segments, because their records can exceed the memory."""

    def __init__(self, reader: SegmentReader, applied_offset: int) -> None:
        self._reader, self._applied_offset = reader, applied_offset

    async def apply_records(
        self, catalog: Catalog, apply: Callable[[pa.Table], Awaitable[None]], is_bulk: bool
    ) -> None:
        """Pass the new records to `apply`, each key's in log order. After a failed read, the next call resumes."""
        unapplied = Window(self._applied_offset)
        groups = self._reader.read_groups(unapplied.select_segments(catalog.attribute_segments), is_bulk=is_bulk)
        async with contextlib.aclosing(groups):
            async for group, rows in groups:
                if rows and (rows := unapplied.select_rows(rows)):
                    await apply(rows.select(ATTRIBUTE_SCHEMA.names))
                if group:
                    self._applied_offset = group[-1].last_offset
        self._applied_offset = max(self._applied_offset, catalog.revision)
