"""Replay and tailing of all attribute records."""

import contextlib
from collections.abc import Awaitable, Callable

import pyarrow as pa

from coengage.events.attributes import ATTRIBUTE_SCHEMA
from coengage.log.metadata.catalog import Catalog
from coengage.log.read.reader import SegmentReader, Window


class AttributeTail:
    """Streams the segments, because a catalog's records can exceed the memory."""

    def __init__(self, reader: SegmentReader) -> None:
        self._reader = reader
        self._applied_offset: int | None = None  # Until `_is_replayed`, the offset that the replay will reach.
        self._is_replayed = False

    async def apply_records(
        self, catalog: Catalog, apply: Callable[[pa.Table, bool], Awaitable[None]], is_bulk: bool
    ) -> None:
        """Pass the new records to `apply`. After a failed read, the next call resumes.

        A table has each key's rows in log order. The tables of the first catalog come newest first, and with True, so
        that replaced values need no memory. Such a table must not replace the values of an earlier one.
        """
        if self._applied_offset is None:
            self._applied_offset = catalog.revision
        if not self._is_replayed:
            # After a failed read, a merged segment may also have later records. The next loop applies them again.
            segments = [
                segment for segment in catalog.attribute_segments if segment.first_offset <= self._applied_offset
            ]
            groups = self._reader.read_groups(segments, is_bulk=is_bulk, is_reversed=True)
            async with contextlib.aclosing(groups):
                async for _, rows in groups:
                    if rows:
                        await apply(rows.select(ATTRIBUTE_SCHEMA.names), True)
            self._is_replayed = True
        unapplied = Window(self._applied_offset)
        groups = self._reader.read_groups(unapplied.select_segments(catalog.attribute_segments), is_bulk=is_bulk)
        async with contextlib.aclosing(groups):
            async for group, rows in groups:
                if rows and (rows := unapplied.select_rows(rows)):
                    await apply(rows.select(ATTRIBUTE_SCHEMA.names), False)
                if group:
                    self._applied_offset = group[-1].last_offset
        self._applied_offset = max(self._applied_offset, catalog.revision)
