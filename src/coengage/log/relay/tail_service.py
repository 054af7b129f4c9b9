"""A storage node's relay for polls, which reads etcd once for all servers. No safety depends on its state."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Sequence

from coengage.core.clock import read_clock
from coengage.core.errors import CorruptFileError
from coengage.log.format.segment import Segment
from coengage.log.read.reader import Window
from coengage.log.relay.channel import RangeContents, TailRequest, TailResponse
from coengage.log.tail.poller import EtcdPoller, Poll, SharedPolls, combine_polls
from coengage.transport.files.store import FileStore

_POLL_HISTORY_LENGTH = 8
_POLL_TIMEOUT = 5.0
# Per response, so that a late one shows a slow node, and a hedge costs little. The file service has the rest.
_MAX_CONTENT_BYTES = 1 << 20


class TailRelay:
    def __init__(self, poller: EtcdPoller, store: FileStore) -> None:
        self._poller, self._store = poller, store
        self._polls = SharedPolls(self._record_poll)
        self._history: deque[Poll] = deque(maxlen=_POLL_HISTORY_LENGTH)

    async def handle_request(self, request: TailRequest) -> TailResponse:
        arrival_time = read_clock()
        if not self._has_missed_poll(request.after_revision):
            async with asyncio.timeout(_POLL_TIMEOUT):
                await self._polls.wait_for_poll(request.after_revision)
        poll = combine_polls(self._history, request.after_revision)
        segments = Window(request.after_revision).select_segments(poll.catalog.event_segments)
        contents = self._read_contents(segments, [range(*slots) for slots in request.slot_ranges])
        return TailResponse(poll._replace(started_at=poll.started_at - arrival_time), contents)

    async def close(self) -> None:
        await self._polls.close()

    def _has_missed_poll(self, after_revision: int) -> bool:
        """Return whether a server at `after_revision` can get a current poll without waiting for the next."""
        if not self._history or self._history[-1].catalog.revision <= after_revision:
            return False
        return read_clock() - self._history[-1].started_at < self._poller.interval

    async def _record_poll(self, after_revision: int) -> Poll:
        self._history.append(await self._poller.read_poll(after_revision))
        return self._history[-1]

    def _read_contents(self, segments: Sequence[Segment], slot_ranges: Sequence[range]) -> RangeContents:
        """Read the new live events that this node has. They are in the page cache, so no thread is needed."""
        segments = [segment for segment in segments if segment.holds_live_events and not segment.is_merged]
        contents: RangeContents = {}
        byte_count = 0
        for run in filter(None, (segment.find_blocks(slots) for segment in segments for slots in slot_ranges)):
            name, start, end = run[0].segment.name, run[0].start, run[-1].end
            if (byte_count := byte_count + end - start) > _MAX_CONTENT_BYTES:
                break
            with contextlib.suppress(OSError, CorruptFileError):
                contents[name, start, end] = memoryview(self._store.read_range(name, start, end))
        return contents
