"""A connection between two shards' servers, which kernels read and write whenever it is between two frames."""

import asyncio
import ctypes
import select
from collections.abc import Callable, Sequence

import numpy as np

from coengage.config import Config
from coengage.core.slots import SLOT_COUNT
from coengage.jit.calls import copy_field_bytes
from coengage.jit.memory import allocate_array
from coengage.jit.types import UInt8
from coengage.roles.server.http.direct_sockets import DESCRIPTOR_LIMIT
from coengage.roles.server.http.openssl import OUTPUT_CAPACITY
from coengage.roles.server.http.tls import HandshakeThread, TlsTransport
from coengage.roles.server.runtime.frames import FrameProtocol
from coengage.roles.server.shards.link_kernels import MAX_CANDIDATE_COUNT, Link, Links
from coengage.transport.peer_transport import PeerTransport

MAX_LINK_INPUT_BYTES = 256 << 10
MAX_BLOCKED_COUNT = 128  # The most links that one kernel call may write.


class ShardLink(FrameProtocol):
    """Without a `group`, only Python uses it. In direct mode, Python still writes, and gets what kernels leave."""

    def __init__(self, group: "LinkGroup | None", is_service: bool) -> None:
        super().__init__()
        self._group, self._is_service = group, is_service
        self.state, self.descriptor = Link(), 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        session, descriptor = transport.get_extra_info("tls_session"), transport.get_extra_info("socket").fileno()
        if self._group and session != 0 and descriptor < DESCRIPTOR_LIMIT:
            self.descriptor, self.state = descriptor, self._group.add_link(descriptor, self)
            self.state.is_service, self.state.tls_session = self._is_service, session or 0
            self.transport.set_write_buffer_limits(0)

    def connection_lost(self, error: Exception | None) -> None:
        self.set_direct(False)
        if self._group and self.descriptor:
            self._group.remove_link(self.descriptor)

    def data_received(self, data: bytes) -> None:
        rest = memoryview(data)
        while rest and not self.transport.is_closing():
            buffer = self.get_buffer(len(rest))
            size = min(len(buffer), len(rest))
            buffer[:size], rest = rest[:size], rest[size:]
            super().buffer_updated(size)
        self._update_mode()

    def buffer_updated(self, byte_count: int) -> None:
        super().buffer_updated(byte_count)
        self._update_mode()

    def pause_writing(self) -> None:
        self.set_direct(False)

    def resume_writing(self) -> None:
        self._update_mode()

    def set_direct(self, is_direct: bool) -> None:
        if not (self._group and self.descriptor) or is_direct == self.state.is_direct:
            return
        self.state.is_direct = is_direct
        if is_direct:
            self.transport.pause_reading()
            self._group.epoll.register(self.descriptor, select.EPOLLIN)
        else:
            self._group.epoll.unregister(self.descriptor)
            if not self.transport.is_closing():
                self.transport.resume_reading()

    def _update_mode(self) -> None:
        transport = self.transport
        self.set_direct(
            self._start == self._end and not transport.is_closing() and not transport.get_write_buffer_size()
        )


class LinkGroup:
    """The links of one request process."""

    def __init__(self, config: Config) -> None:
        handshakes = HandshakeThread()
        self.transport = PeerTransport(config, lambda context, protocol: TlsTransport(context, protocol, handshakes))
        self.epoll, self.links = select.epoll(), dict[int, ShardLink]()
        self.memory = Links(
            epoll=self.epoll.fileno(),
            table=allocate_array(Link, DESCRIPTOR_LIMIT),
            candidates=allocate_array(int, SLOT_COUNT * MAX_CANDIDATE_COUNT),
            buffer=allocate_array(UInt8, MAX_LINK_INPUT_BYTES),
            ciphertext=allocate_array(UInt8, OUTPUT_CAPACITY),
            blocked=allocate_array(int, MAX_BLOCKED_COUNT),
        )
        self._table = self.memory.table.values
        self._candidates = self.memory.candidates.values.reshape(SLOT_COUNT, -1)
        # Turns the calls that kernels have sent on a link into ShardCalls. See batching/forwarded_calls.py.
        self.adopt_calls: Callable[[int], None] = lambda descriptor: None

    def add_link(self, descriptor: int, link: ShardLink) -> Link:
        self.links[descriptor], memory = link, self._table[descriptor : descriptor + 1].view(np.uint8)
        memory[:] = 0
        return Link(memory)

    def remove_link(self, descriptor: int) -> None:
        self._candidates[self._candidates == descriptor] = 0
        self.adopt_calls(descriptor)
        del self.links[descriptor]

    def set_candidates(self, shard: int, descriptors: Sequence[int]) -> None:
        self._candidates[shard] = [*descriptors, *[0] * MAX_CANDIDATE_COUNT][:MAX_CANDIDATE_COUNT]

    def clear_candidates(self) -> None:
        self._candidates[:] = 0

    def flush_links(self) -> None:
        """Write what `send_frames` has left."""
        if count := self.memory.blocked_count:
            self.memory.blocked_count = 0
            for descriptor in self.memory.blocked.values[:count].tolist():
                if not (transport := self.links[descriptor].transport).is_closing():
                    transport.write(ctypes.string_at(*self._table["unsent"].item(descriptor)))

    def pass_input(self) -> None:
        """Let Python handle the `unhandled_input` of the link that a kernel has read last."""
        link = self.links[self.memory.descriptor]
        link.data_received(copy_field_bytes(self.memory, "unhandled_input"))
        if not self.memory.is_intact:
            link.set_direct(False)

    def release_readable_links(self) -> None:
        """Let their transports read them."""
        for descriptor, _ in self.epoll.poll(0):
            self.links[descriptor].set_direct(False)
