"""The order and rate in which the archive's segments are verified."""

import contextlib
import math
import random
from collections.abc import Sequence

from coengage.core.clock import read_clock
from coengage.log.archive.bundle import expand_bundles, get_directory
from coengage.log.archive.store import Archive
from coengage.log.format.segment import Segment
from coengage.transport.files.client import CopyError

_MIN_BYTES_PER_SECOND = 2e6
_MIN_PERIOD, _MAX_PERIOD = 86_400.0, 30 * 86_400.0
_MAX_BURST_SECONDS = 30.0


class ArchiveScrubber:
    """The order is random, so that a series of short terms doesn't verify only the oldest bundles."""

    def __init__(self, archive: Archive) -> None:
        self._archive = archive
        self._pending_directories: list[str] = []
        self._pending_segments: list[Segment] = []
        self._start_time = self._next_time = -math.inf

    async def take_due_segment(self, bundles: Sequence[Segment], now: float) -> Segment | None:
        """Return the next segment to verify, if it is due at the `read_clock` time `now`."""
        bundles_by_directory = {get_directory(bundle): bundle for bundle in bundles}
        if bundles and not self._pending_directories and now - self._start_time >= _MIN_PERIOD:
            self._start_time, self._pending_directories = now, random.sample([*bundles_by_directory], len(bundles))
        while self._pending_directories and not self._pending_segments:
            if bundle := bundles_by_directory.get(self._pending_directories[-1]):
                with contextlib.suppress(CopyError):  # ArchiveCollector verifies the indexes.
                    self._pending_segments = await expand_bundles(self._archive, [bundle])
                random.shuffle(self._pending_segments)
            self._pending_directories.pop()
        if not self._pending_segments or self._next_time > now:
            return None
        segment = self._pending_segments.pop()
        rate = max(_MIN_BYTES_PER_SECOND, sum(bundle.size for bundle in bundles) / _MAX_PERIOD)
        self._next_time = max(self._next_time, read_clock() - _MAX_BURST_SECONDS) + segment.size / rate
        return segment
