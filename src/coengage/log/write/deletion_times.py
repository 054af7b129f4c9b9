"""A deletion's time is an upper bound, which must have passed before its client dates the user's next event.

The commit stores that time, because the server that replies to a retry or a cancellation may have narrower bounds.
"""

import asyncio

from coengage.core.clock import read_clock
from coengage.etcd.client import Compare, Operation, Put, get_prefix_end
from coengage.log.format.segment import Segment
from coengage.log.write.commit_checks import CommitCheck
from coengage.log.write.conflict_check import MarkerStore, create_marker_expiry

_TIMES_PREFIX = "/log/deletion-times-v1/"  # + Unix milliseconds, which are also the value.
_ROUNDING_MS = 2


class DeletionTimeMarker(CommitCheck):
    def __init__(self, markers: MarkerStore, time_ms: int) -> None:
        self._key, self._time_ms = markers._replace(prefix=_TIMES_PREFIX).get_key(time_ms), time_ms

    def get_conditions(self) -> list[Compare]:
        return []

    def create_operations(self, segment: Segment | None) -> list[Operation]:
        return [Put(self._key, b"%d" % self._time_ms), create_marker_expiry(_TIMES_PREFIX, self._time_ms)]

    async def refresh_conditions(self) -> bool:
        return False


async def wait_for_deletion_times(markers: MarkerStore) -> None:
    """Return once the cluster's time is later than that of every saved deletion."""
    markers = markers._replace(prefix=_TIMES_PREFIX)
    first_key = markers.get_key((await markers.clock.read_time()).earliest_ms - _ROUNDING_MS)
    result = await markers.etcd.range(first_key, end=get_prefix_end(_TIMES_PREFIX))
    if items := markers.remove_future_markers(result.items):
        delay_ms = int(items[-1].value) + _ROUNDING_MS - markers.clock.convert_time(read_clock()).earliest_ms
        await asyncio.sleep(delay_ms / 1000)
