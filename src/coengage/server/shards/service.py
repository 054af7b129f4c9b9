"""Answers the shard reads of other servers."""

from collections.abc import Mapping

from coengage.core.errors import UnavailableError
from coengage.server.frames import FrameProtocol
from coengage.server.versions.loaded_version import LoadedVersion

SHARD_PORT_OFFSET = 1

# Kinds of request frames. A live read needs a replica that has replayed the log, and a graph read does not.
PING, GRAPH_READ, LIVE_READ = range(3)
# Kinds of reply frames.
FRESH, LAGGING, REFUSED = range(3)


class ShardService(FrameProtocol):
    """One connection from a peer."""

    def __init__(self, versions: Mapping[int, LoadedVersion]) -> None:
        super().__init__()
        self._versions = versions

    def receive_frame(self, call_id: int, version: int, shard: int, kind: int, payload: memoryview) -> None:
        loaded = self._versions.get(version)
        if kind == PING:
            reply_kind, reply = FRESH, b""
        elif loaded is None or loaded.shard != shard or (kind == LIVE_READ and not loaded.is_replayed()):
            reply_kind, reply = REFUSED, b""
        else:
            reply_kind = LAGGING if kind == LIVE_READ and loaded.is_lagging() else FRESH
            try:
                reply = loaded.engine.answer(payload)
            except UnavailableError:
                reply_kind, reply = REFUSED, b""
        self.send_frame(call_id, version, shard, reply_kind, reply)
