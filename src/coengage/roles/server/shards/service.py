"""Accepts the connections of other servers, and tells the kernel that answers their reads which versions to use."""

import functools
from collections.abc import Iterable
from typing import Any

import numpy as np
from numba.core.types import CompileResultWAP

from coengage.retrieval.shard_reads import answer_message
from coengage.roles.server.shards.handover import SocketHandover
from coengage.roles.server.shards.read_kernels import SERVED_VERSION
from coengage.roles.server.shards.streams import PeerStreams
from coengage.roles.server.versions.loaded_version import LoadedVersion

SHARD_PORT_OFFSET = 1


def _get_function_address(kernel: Any) -> int:
    return CompileResultWAP(kernel.overloads[kernel.signatures[0]]).address


def _describe_version(loaded: LoadedVersion) -> tuple[float, ...]:
    shard = loaded.engine.shard
    addresses = _get_function_address(answer_message), shard.context_address, shard.output_address
    return loaded.version, loaded.shard, *addresses, np.asarray(loaded.applied_at).ctypes.data, loaded.max_lag


class ShardService:
    def __init__(self, streams: PeerStreams) -> None:
        self._streams = streams
        self._bounds = np.zeros(2, np.int64)

    def set_versions(self, versions: Iterable[LoadedVersion]) -> None:
        """Answer from `versions`, whose engines must be warm. They stay mapped until the next call."""
        self._versions = list(versions)
        self._records = np.array([_describe_version(loaded) for loaded in self._versions], SERVED_VERSION)
        self._bounds[:] = self._records.ctypes.data, self._records.ctypes.data + self._records.nbytes

    def create_protocol(self) -> SocketHandover:
        return SocketHandover(functools.partial(self._streams.add_stream, versions=self._bounds.ctypes.data))
