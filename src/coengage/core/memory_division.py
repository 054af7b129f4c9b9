"""How a server divides its memory limit, once, at its start. See journal/decisions/memory/declared-memory.md.

The graph memory and the live memory each have two halves. A version takes one half of both, or else all of both.
"""

from typing import NamedTuple

from coengage.config.serving import MAX_LIVE_MEMORY
from coengage.core.errors import UnavailableError

MIN_GRAPH_BYTES = 512 << 20  # The tables of two versions take up to half of this, even in a small graph.
_MIN_LIVE_BYTES = 128 << 20
_BUFFER_BYTES = 128 << 20  # Of the main process, for writes and replays.
_SLACK_SHARE = 0.1  # For peaks of buffers, page tables and the page cache.
_LIVE_SHARE, _MAX_LIVE_SHARE = 1 / 8, 1 / 2
EVENT_SHARE = 0.75  # Of a version's live memory. The rest stays available for hides and upserts.
_TOLERANCE = 1.05  # The processes' size differs a little at each start. A version's excess takes live memory.


class MemoryDivision(NamedTuple):
    """In bytes. The parts exceed `limit` only if it is too low for their minimums."""

    limit: int
    process_bytes: int
    live_bytes: int
    graph_bytes: int
    max_event_bytes: int  # Of one version, however much memory its files leave.

    def count_halves(self, version_bytes: int) -> int:
        """Return the halves that a version takes. Raise UnavailableError if it exceeds both."""
        if version_bytes > _TOLERANCE * self.graph_bytes:
            raise UnavailableError(
                f"the version needs {version_bytes >> 20} MiB, and the memory limit of {self.limit >> 20} MiB leaves "
                f"{self.graph_bytes >> 20} for graphs: add memory, or build a graph that fits"
            )
        return 1 if 2 * version_bytes <= _TOLERANCE * self.graph_bytes else 2

    def get_version_limit(self, version_bytes: int) -> int:
        """Return the bytes of the halves that a version takes."""
        return self.count_halves(version_bytes) * (self.graph_bytes + self.live_bytes) // 2

    def is_overcommitted(self) -> bool:
        return self.process_bytes + self.live_bytes + self.graph_bytes > (1 - _SLACK_SHARE) * self.limit


def divide_memory(limit: int, process_bytes: int, event_bytes: int | None = None) -> MemoryDivision:
    """`event_bytes` is `serving.live_memory`."""
    process_bytes += _BUFFER_BYTES
    requested_bytes = min(2 * (event_bytes or 0) / EVENT_SHARE, _MAX_LIVE_SHARE * limit)
    live_bytes = int(max(requested_bytes, _LIVE_SHARE * limit, _MIN_LIVE_BYTES))
    graph_bytes = max(int((1 - _SLACK_SHARE) * limit) - process_bytes - live_bytes, MIN_GRAPH_BYTES)
    max_event_bytes = int(event_bytes or min(2 * live_bytes, MAX_LIVE_MEMORY))
    return MemoryDivision(limit, process_bytes, live_bytes, graph_bytes, max_event_bytes)
