"""Replay and tailing of the live events of a range of slots, and of all other records."""

import functools
import weakref
from typing import Self

from coengage.config import Config
from coengage.core.buffer_sizes import choose_buffer_sizes
from coengage.core.clock import SteadyClock, read_clock
from coengage.core.resources import read_core_count, read_memory_limit
from coengage.core.slots import SLOT_COUNT
from coengage.etcd.client import EtcdClient
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read.reader import SegmentReader
from coengage.log.relay.channel import TAIL_PATH, RangeContents, RelayChannel, TailRequest, TailResponse
from coengage.log.tail.attributes import AttributeTail
from coengage.log.tail.commit_times import PollHistory
from coengage.log.tail.event_reader import TailEventReader
from coengage.log.tail.poller import Poll, SharedPolls, get_poll_interval
from coengage.log.tail.subscription import Subscription
from coengage.log.tail.tombstone_cache import TombstoneCache
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import FileClient

_MIN_READ_AHEAD_BYTES = 4 << 20  # Per group.
_MAX_READ_AHEAD = 8
_HEDGE_INTERVALS = 1.75  # A relay's poll starts within 1.4 intervals.


class LogTailer:
    """Asks a relay for new segments, once per interval for all its subscriptions."""

    def __init__(self, config: Config, etcd: EtcdClient, files: FileClient, clock: SteadyClock) -> None:
        """`clock` dates replayed events, so the live state must expire them by the same instance."""
        self._config, self._etcd, self._files = config, etcd, files
        self._relay = RelayChannel(config, TAIL_PATH, TailResponse)
        self._polls = SharedPolls(self._read_poll)
        self._slot_ranges: set[tuple[int, int]] = set()  # Of the subscriptions that waited since the last request.
        self._prefetched: RangeContents = {}
        self._clock = ClusterClock(config, files)
        self._history = PollHistory(config.serving.pool_window, self._clock, clock)
        self._tombstone_caches = weakref.WeakValueDictionary[range, TombstoneCache]()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._polls.close()
        await self._relay.close()

    async def synchronize_clock(self) -> SteadyClock:
        """Return the new clock of later subscriptions. It has the cluster's time, like timestamps and log cuts."""
        self._history = await self._history.copy_with_cluster_time()
        return self._history.local_clock

    def subscribe(self, slots: range, log_offset: int, attribute_offset: int = 0, window: float = 0) -> Subscription:
        """Subscribe to the events above `log_offset` or within `window` or the pool window, and to later attributes."""
        storage_nodes = self._config.cluster.storage_nodes
        read_bytes = choose_buffer_sizes(self._config.serving.compute_memory_limit(read_memory_limit())).log_read_bytes
        read_ahead = max(min(read_core_count() // 2, int(read_bytes // _MIN_READ_AHEAD_BYTES), _MAX_READ_AHEAD), 1)
        group_bytes = read_bytes / read_ahead
        event_reader = TailEventReader(self._etcd, self._files, storage_nodes, slots, self._prefetched, group_bytes)
        deletion_reader = SegmentReader(
            self._files, storage_nodes, slots, self._prefetched, max_group_bytes=group_bytes
        )
        record_reader = SegmentReader(self._files, storage_nodes, range(SLOT_COUNT), max_group_bytes=group_bytes)
        tombstones = self._tombstone_caches.setdefault(slots, TombstoneCache(self._etcd, deletion_reader))
        wait_for_segments = functools.partial(self._wait_for_segments, slots)
        return Subscription(
            wait_for_segments,
            event_reader,
            record_reader,
            tombstones,
            AttributeTail(record_reader, attribute_offset),
            log_offset,
            self._history.copy_with_min_age(window) if window else self._history,
            self._config.serving.pool_window,
            read_ahead,
        )

    async def _wait_for_segments(self, slots: range, after_revision: int) -> Poll:
        self._slot_ranges.add((slots.start, slots.stop))
        poll = await self._polls.wait_for_poll(after_revision)
        self._history.record_poll(poll.catalog.revision, poll.started_at)
        if poll.after_revision <= after_revision:
            return poll
        return Poll(read_clock(), after_revision, await read_catalog(self._etcd, after_revision), poll.copied_until)

    async def _read_poll(self, after_revision: int) -> Poll:
        request = TailRequest(after_revision, list(self._slot_ranges))
        self._slot_ranges.clear()
        hedge_delay = _HEDGE_INTERVALS * get_poll_interval(self._config)
        response, send_time = await self._relay.send_hedged_request(request, hedge_delay)
        for address in self._relay.list_avoided_nodes():
            self._files.avoid_peer(address)
        self._prefetched.clear()
        self._prefetched.update(response.contents)
        poll = response.poll._replace(started_at=min(send_time + response.poll.started_at, read_clock()))
        if not poll.copied_until:
            return poll
        lag = (await self._clock.read_time()).latest_ms / 1000 - poll.copied_until
        return poll._replace(copied_until=read_clock() - max(lag, 0.0))
