"""Answers the messages that other servers send to this server's shard port."""

from collections.abc import Mapping

import structlog

from coengage.core.errors import UnavailableError
from coengage.retrieval.messages import RANK_REQUESTS, Exchange, get_message_kind, reads_live_state
from coengage.roles.server.runtime.frames import FrameProtocol
from coengage.roles.server.shards.client import ShardClient
from coengage.roles.server.shards.peer import DEGRADED, FRESH, LAGGING, PING, REFUSED
from coengage.roles.server.versions.loaded_version import LoadedVersion

logger = structlog.get_logger(__name__)


class ShardService(FrameProtocol):
    """One accepted connection."""

    def __init__(self, versions: Mapping[int, LoadedVersion], shards: ShardClient) -> None:
        super().__init__()
        self._versions, self._shards = versions, shards

    def receive_frame(self, call_id: int, version: int, shard: int, kind: int, payload: memoryview) -> None:
        loaded, is_live = self._versions.get(version), reads_live_state(payload)
        if kind == PING or loaded is None or loaded.shard != shard or (is_live and not loaded.is_replayed()):
            self.send_frame(call_id, version, shard, FRESH if kind == PING else REFUSED, b"")
            return
        is_degraded = get_message_kind(payload) == RANK_REQUESTS and loaded.is_pool_degraded()
        reply_kind = LAGGING if is_live and loaded.is_lagging() else DEGRADED if is_degraded else FRESH
        call = call_id, version, shard
        self._shards.start_exchange(version, self._send_reply(call, reply_kind, loaded.engine.answer(payload)))

    def _send_reply(self, call: tuple[int, int, int], kind: int, exchange: Exchange[bytes]) -> Exchange[None]:
        try:
            self.send_frame(*call, kind, (yield from exchange))
        except UnavailableError:
            self.send_frame(*call, REFUSED, b"")
        except ValueError as error:
            logger.warning("a peer sent a malformed message", cause=str(error))
            self.transport.abort()
