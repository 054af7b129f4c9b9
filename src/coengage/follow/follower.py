"""The leading controller's loop: it copies the primary's log, and completes a promotion."""

import asyncio
import contextlib
from collections.abc import Callable

import structlog
from msgspec.structs import replace

from coengage.config import Config
from coengage.core.clock import read_clock
from coengage.core.errors import CoengageError, UnavailableError
from coengage.core.tasks import cancel_tasks
from coengage.etcd.client import EtcdClient
from coengage.follow.copier import DecodedReply, LogCopier
from coengage.follow.link import PrimaryLink
from coengage.follow.messages import MAX_PART_BYTES, STREAMS, Cursor, FollowRequest, Step, Stream, StreamRequest
from coengage.follow.state import StoredState, read_role, read_state
from coengage.log.metadata.epoch import CommitRejectedError
from coengage.log.write.backpressure import Backpressure
from coengage.log.write.quorum import QuorumUploader
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import FileClient

_REQUEST_INTERVAL, _RETRY_INTERVAL = 0.1, 0.5
_COPY_TIMEOUT = 30.0
_RETIREMENT_TIMEOUT = 10.0  # For the old primary, and then for its servers. After that, they count as unreachable.
_IMPORT_PART_BYTES = 4 << 20  # Live events, hides and deletions wait for one such part.
_MAX_FREEZE_COUNT = 3

logger = structlog.get_logger(__name__)


async def run_follower(
    config: Config, etcd: EtcdClient, files: FileClient, link: PrimaryLink, get_version: Callable[[], int]
) -> None:
    """Return once there is no primary to copy or to retire. `get_version` returns the current version, or 0."""
    async with contextlib.AsyncExitStack() as stack:
        stack.callback(link.close)
        stack.push_async_callback((uploader := QuorumUploader(files)).close)
        follower = _Follower(etcd, link, LogCopier(config, etcd, uploader, ClusterClock(config, files)), get_version)
        while True:
            try:
                stored = await read_state(etcd)
                if not stored or stored.value.phase == "promoted":
                    return None
                if not stored.value.is_follower and not config.log.follow:
                    return await stored.save_state(replace(stored.value, phase="promoted", error=None))
                await follower.run_phase(stored)
            except UnavailableError as error:
                logger.warning("cannot update the follower's log", cause=str(error))
                await asyncio.sleep(_REQUEST_INTERVAL if isinstance(error, CommitRejectedError) else _RETRY_INTERVAL)


class _Follower:
    def __init__(self, etcd: EtcdClient, link: PrimaryLink, copier: LogCopier, get_version: Callable[[], int]) -> None:
        self._etcd, self._link, self._copier, self._get_version = etcd, link, copier, get_version
        self._backpressure = Backpressure(etcd)
        self._requested_at = 0.0

    async def run_phase(self, stored: StoredState) -> None:
        """A failure abandons a promotion. If the primary has already handed over, a later copy shows that."""
        try:
            if not stored.value.primary_id:
                reply = await self._link.send_request(await self._create_request(stored, {}), _COPY_TIMEOUT)
                await self._copier.adopt_primary(stored, reply.response)
            elif not stored.value.is_follower:
                await self._retire_primary(stored)
            elif await self._copy_log(stored):
                await self._take_over(stored)
        except CommitRejectedError:
            raise
        except CoengageError as error:
            state = replace(stored.value, error=str(error))
            if state.phase == "promoting":
                state = replace(state, phase="following", promotion_error=state.error)
            if state != stored.value:
                logger.warning("cannot follow the primary", cause=state.error)
                await stored.save_state(state)
            await asyncio.sleep(_RETRY_INTERVAL)

    async def _copy_log(self, stored: StoredState) -> bool:
        """Return True once a promotion can freeze the primary, or False if the primary has handed over."""
        cursors = self._get_cursors(stored)
        next_fetch = asyncio.create_task(self._fetch_parts(stored, cursors))
        try:
            while True:
                while not (await asyncio.wait([next_fetch], timeout=_RETRY_INTERVAL))[0]:
                    await stored.check_unchanged()  # A forced promotion must not wait for a lost primary.
                response = (decoded := next_fetch.result()).reply.response
                cursors = cursors | {part.stream: part.next_cursor for part in response.parts}
                next_fetch = asyncio.create_task(self._fetch_parts(stored, cursors))  # It overlaps the commits.
                if await self._commit_reply(stored, decoded):
                    return False
                if response.is_complete and stored.value.phase == "promoting" and await self._has_high_version(stored):
                    return True
        finally:
            await cancel_tasks(next_fetch)
            _ = next_fetch.cancelled() or next_fetch.exception()  # Otherwise asyncio logs it.

    async def _take_over(self, stored: StoredState) -> None:
        """The primary hands over only while the freeze lasts that preceded the last complete copy."""
        step: Step = "freeze"
        freeze_count = 1
        while freeze_count <= _MAX_FREEZE_COUNT:
            decoded = await self._fetch_parts(stored, self._get_cursors(stored), step)
            if await self._commit_reply(stored, decoded):
                return
            if (response := decoded.reply.response).successor_id and response.is_complete:
                raise CoengageError("another follower has replaced the primary")
            step = ("hand_over" if response.is_complete else "copy") if response.is_frozen else "freeze"
            freeze_count += step == "freeze"
        raise CoengageError(f"the copy did not end during any of {_MAX_FREEZE_COUNT} pauses of the primary's writes")

    async def _commit_reply(self, stored: StoredState, decoded: DecodedReply) -> bool:
        """Return whether this cluster is now the primary."""
        await self._copier.commit_reply(stored, decoded)
        response = decoded.reply.response
        if is_successor := response.is_complete and response.successor_id == await self._etcd.read_cluster_id():
            await stored.become_primary(is_forced=False)
            logger.info("this cluster is now the primary", offset=stored.revision)
        return is_successor

    async def _retire_primary(self, stored: StoredState) -> None:
        """The old primary answers reads until this cluster can answer every client."""
        deadline = read_clock() + _RETIREMENT_TIMEOUT
        while stored.value.phase == "retiring":
            step: Step = "retire" if await self._has_high_version(stored) else "fence"
            request = await self._create_request(stored, {}, step)
            response = (await self._link.send_request(request, _RETIREMENT_TIMEOUT)).response
            if response.successor_id not in ("", request.follower_id):
                raise CoengageError("another follower has replaced the old primary, and accepts writes too")
            state = replace(stored.value, error=None, has_missing_writes=response.has_later_writes)
            if step == "fence" or not response.successor_id:
                deadline = read_clock() + _RETIREMENT_TIMEOUT
            elif not response.serving_names or read_clock() > deadline:
                state = replace(state, phase="promoted", serving_names=tuple(response.serving_names))
            if state != stored.value:
                await stored.save_state(state)
            await asyncio.sleep(_RETRY_INTERVAL)

    async def _has_high_version(self, stored: StoredState) -> bool:
        version = self._get_version()
        return version >= (await read_role(self._etcd))[0].min_version if version else not stored.value.primary_version

    def _get_cursors(self, stored: StoredState) -> dict[Stream, Cursor]:
        return dict.fromkeys(STREAMS, Cursor()) | stored.value.cursors | {"deletion": self._copier.deletion_cursor}

    async def _fetch_parts(
        self, stored: StoredState, cursors: dict[Stream, Cursor], step: Step = "copy"
    ) -> DecodedReply:
        if step == "copy":
            await asyncio.sleep(self._requested_at + _REQUEST_INTERVAL - read_clock())
        self._requested_at = read_clock()
        streams = {stream: StreamRequest(cursor, MAX_PART_BYTES) for stream, cursor in cursors.items()}
        if stored.value.phase != "first_copy":
            streams["import"].max_bytes = _IMPORT_PART_BYTES
        if await self._backpressure.has_backlog():  # The copy must not outrun the merges.
            del streams["import"]
            if stored.value.phase == "first_copy":
                del streams["event"]
        reply = await self._link.send_request(await self._create_request(stored, streams, step), _COPY_TIMEOUT)
        return await self._copier.decode_reply(reply)

    async def _create_request(
        self, stored: StoredState, streams: dict[Stream, StreamRequest], step: Step = "copy"
    ) -> FollowRequest:
        state, cluster_id = stored.value, await self._etcd.read_cluster_id()
        return FollowRequest(1, cluster_id, state.primary_id, state.complete_revision, streams, step, state.url)
