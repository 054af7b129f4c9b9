"""How a server divides its memory limit, once, at its start. See journal/decisions/memory/declared-memory.md.

The graph memory and the live memory each have two halves. A version takes one half of both, or else all of both.
"""

from typing import NamedTuple

from coengage.config.serving import MAX_LIVE_MEMORY
from coengage.core.errors import UnavailableError

MIN_GRAPH_BYTES = 512 << 20  # The tables of two versions take up to half of this, even in a small graph.
_MIN_LIVE_BYTES = 128 << 20
_SLACK_SHARE = 0.1  # For peaks of buffers, page tables and the page cache.
_MIN_LIVE_SHARE, _MAX_LIVE_SHARE = 1 / 8, 1 / 2  # Of the limit.
# Of what the processes and the slack leave. A small server applies as many events during a build as a large one.
_LIVE_SHARE, _AMPLE_LIVE_BYTES = 1 / 4, 8 << 30
_RING_SHARE = 3 / 4  # Of a version's live memory. Item IDs and the changes of attributes get an eighth each.
_MAX_REGISTERED_SHARE = 3 / 4
BUILD_FILL = 3 / 4  # Of the ring, or of the room for new item IDs: a server then requests a build.
BUILD_MARGIN = 2.5  # It does so earlier, unless the ring has room for this many times the events of a build's duration.
TOLERANCE = 1.05  # The processes' size differs a little at each start. A version's excess takes live memory.


class LiveSizes(NamedTuple):
    ring_bytes: int
    item_bytes: int  # For the IDs of new, registered and hidden items.
    attribute_bytes: int


class LiveLimits(NamedTuple):
    """The memory of one version's live state, without the tables whose size follows from the graph."""

    total_bytes: int = 16 << 30
    max_ring_bytes: int = MAX_LIVE_MEMORY

    def divide_memory(self, registered_bytes: int = 0) -> LiveSizes:
        """`registered_bytes` is what the IDs of the version's registered items need."""
        registered_bytes = min(registered_bytes, int(_MAX_REGISTERED_SHARE * self.total_bytes))
        free_bytes = self.total_bytes - registered_bytes
        ring_bytes = min(int(_RING_SHARE * free_bytes), self.max_ring_bytes)
        other_bytes = (free_bytes - ring_bytes) // 2
        return LiveSizes(ring_bytes, registered_bytes + other_bytes, other_bytes)


class MemoryDivision(NamedTuple):
    """In bytes. The parts exceed `limit` only if it is too low for their minimums."""

    limit: int
    process_bytes: int
    live_bytes: int
    graph_bytes: int
    max_ring_bytes: int  # Of one version, however much memory its files leave.
    impression_bytes: int = 0

    def count_halves(self, version_bytes: int) -> int:
        """Return the halves that a version takes. Raise UnavailableError if it exceeds both."""
        if version_bytes > TOLERANCE * self.graph_bytes:
            raise UnavailableError(
                f"the version needs {version_bytes >> 20} MiB, and the memory limit of {self.limit >> 20} MiB leaves "
                f"{self.graph_bytes >> 20} for graphs: add memory, or build a graph that fits"
            )
        return 1 if 2 * version_bytes <= TOLERANCE * self.graph_bytes else 2

    def get_version_limit(self, version_bytes: int) -> int:
        """Return the bytes of the halves that a version takes."""
        return self.count_halves(version_bytes) * (self.graph_bytes + self.live_bytes) // 2

    def get_live_limits(self, version_bytes: int) -> LiveLimits:
        return LiveLimits(self.get_version_limit(version_bytes) - version_bytes, self.max_ring_bytes)

    def is_overcommitted(self) -> bool:
        used_bytes = self.process_bytes + self.live_bytes + self.graph_bytes + self.impression_bytes
        return used_bytes > (1 - _SLACK_SHARE) * self.limit


def divide_memory(
    limit: int, process_bytes: int, ring_bytes: int | None = None, impression_bytes: int = 0
) -> MemoryDivision:
    """`process_bytes` includes their buffers. `ring_bytes` is `serving.live_memory`."""
    requested_bytes = min(2 * (ring_bytes or 0) / _RING_SHARE, _MAX_LIVE_SHARE * limit)
    free_bytes = int((1 - _SLACK_SHARE) * limit) - process_bytes - impression_bytes
    # Impressions need more shards, each of which then has fewer events. So they take up to half of this share.
    share_bytes = max(_MIN_LIVE_SHARE * limit - impression_bytes, _MIN_LIVE_SHARE * limit / 2)
    default_bytes = max(min(_LIVE_SHARE * free_bytes, _AMPLE_LIVE_BYTES), share_bytes, _MIN_LIVE_BYTES)
    live_bytes = int(max(requested_bytes, default_bytes))
    graph_bytes = max(free_bytes - live_bytes, MIN_GRAPH_BYTES)
    max_ring_bytes = int(ring_bytes or min(2 * live_bytes, MAX_LIVE_MEMORY))
    return MemoryDivision(limit, process_bytes, live_bytes, graph_bytes, max_ring_bytes, impression_bytes)
