"""Applies the log to a server's impressions, for all versions of one shard."""

import asyncio
import math
from collections.abc import Callable

from coengage.core.clock import SteadyClock
from coengage.live.feedback.impressions import ImpressionWriter
from coengage.log.tail.subscription import LogChunk


class ImpressionFeed:
    def __init__(self, writer: ImpressionWriter, clock: SteadyClock) -> None:
        self.writer, self.clock = writer, clock
        self.applied_at = -math.inf  # The `read_clock` time up to which the log is applied.
        self.is_obsolete, self.copy_lag = False, 0.0
        self.listeners: set[Callable[[], None]] = set()  # They are called when `applied_at` has changed.

    async def apply_chunk(self, chunk: LogChunk) -> None:
        if chunk.deletions.num_rows:
            await asyncio.to_thread(self.writer.apply_deletions, chunk.deletions)
        if chunk.events.num_rows:
            await asyncio.to_thread(self.writer.apply_events, chunk.events, self.clock.get_time_ms())
        if chunk.read_at is not None:
            self.is_obsolete, self.copy_lag = chunk.is_obsolete, chunk.copy_lag
            self.applied_at = -math.inf if chunk.is_obsolete else chunk.read_at
            for listener in self.listeners:
                listener()
