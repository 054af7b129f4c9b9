"""The client connections of one process, and the limits that they share."""

import asyncio
import itertools
import os
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

from coengage.config.serving import ServingConfig
from coengage.core.errors import OverloadError
from coengage.roles.server.http.direct_sockets import DirectSockets
from coengage.roles.server.http.listener import RESERVED_DESCRIPTOR_COUNT
from coengage.roles.server.http.shedding import ShedConnection, SocketShedder
from coengage.roles.server.http.stalls import StallMonitor
from coengage.roles.server.runtime.metrics import SharedMetrics

MEMORY_BUDGET_BYTES = 512 << 20
_DRAIN_GRACE_SECONDS = 1.0
_DETACHMENTS_PER_ITERATION = 16  # More than are accepted per iteration.
_MAX_REFUSED_CONNECTIONS = 64
_CHECKS_PER_ITERATION = 256


class Connection(ShedConnection, Protocol):
    """The methods of a client connection that its group and the batcher call."""

    def forget_template(self) -> None: ...

    def check_timeouts(self, elapsed: float) -> None: ...

    def close_between_requests(self) -> None: ...

    def get_idle_seconds(self) -> float: ...

    def evict_if_idle(self) -> bool: ...

    def has_backlog(self) -> bool: ...

    def measure_input_age(self) -> float: ...


@dataclass
class MemoryBudget:
    """The bytes of the request bodies and unsent responses that a process holds."""

    limit: int = MEMORY_BUDGET_BYTES
    used: int = 0

    def is_low(self) -> bool:
        """Return whether large or unread responses must be refused, so that the rest remains for ordinary ones."""
        return self.used > self.limit // 4

    def check_space(self, size: int) -> None:
        if self.used + size > self.limit:
            raise OverloadError(f"the requests in progress exceed the memory limit of {self.limit} bytes")


class ConnectionGroup:
    def __init__(self, metrics: SharedMetrics, config: ServingConfig) -> None:
        self.metrics = metrics
        self.config = config
        descriptor_count = os.sysconf("SC_OPEN_MAX") - 2 * RESERVED_DESCRIPTOR_COUNT - _MAX_REFUSED_CONNECTIONS
        self.max_connections = max(1, min(config.max_connections, descriptor_count))
        self.connections: dict[int, Connection] = {}
        self.connection_ids = itertools.count(1)
        self.sockets = DirectSockets()
        self.shedder = SocketShedder(self.sockets, self.connections)
        self.read_memory, self.write_memory = MemoryBudget(), MemoryBudget()  # Separate, so that reads stop no write.
        self.stalls = StallMonitor()
        self.is_draining = False
        self.on_queued_requests: Callable[[], None] = lambda: None  # The batcher sets this.
        self._refused: dict[int, asyncio.Transport] = {}  # By connection ID, oldest first.
        self._idle_connections: list[Connection] = []  # At the last check, with the longest idle one last.
        self._detachments: deque[Callable[[], None]] = deque()

    def add_connection(self, connection_id: int, connection: Connection, transport: asyncio.Transport) -> bool:
        """Past `max_connections`, evict the longest idle connection, or return False if none is idle.

        The newest refused connections stay open, to deliver their refusals.
        """
        self.connections[connection_id] = connection
        if len(self.connections) - len(self._refused) <= self.max_connections:
            return True
        while self._idle_connections:
            if self._idle_connections.pop().evict_if_idle():
                return True
        self._refused[connection_id] = transport
        for excess_transport in list(self._refused.values())[:-_MAX_REFUSED_CONNECTIONS]:
            excess_transport.abort()
        return False

    def remove_connection(self, connection_id: int) -> None:
        self.connections.pop(connection_id, None)
        self._refused.pop(connection_id, None)

    def forget_templates(self) -> None:
        """Have Python parse the next request of every connection."""
        for connection in list(self.connections.values()):
            connection.forget_template()

    def defer_detachment(self, leave_direct_mode: Callable[[], None]) -> None:
        """Call `leave_direct_mode` soon. Closing thousands of connections at once would stall all requests."""
        if not self._detachments:
            asyncio.get_running_loop().call_soon(self._run_detachments)
        self._detachments.append(leave_direct_mode)

    def _run_detachments(self) -> None:
        for _ in range(min(len(self._detachments), _DETACHMENTS_PER_ITERATION)):
            self._detachments.popleft()()
        if self._detachments:
            asyncio.get_running_loop().call_soon(self._run_detachments)

    async def enforce_timeouts(self) -> None:
        """Time is counted in checks, so that a pause of this process is not attributed to its clients."""
        interval = self.config.client_timeout / 10
        while True:
            await asyncio.sleep(interval)
            idle_connections = []
            for index, connection in enumerate(list(self.connections.values()), 1):
                connection.check_timeouts(interval)
                # A connection's first check may directly follow a request.
                if (idle_seconds := connection.get_idle_seconds()) > interval:
                    idle_connections.append((idle_seconds, -index, connection))
                if index % _CHECKS_PER_ITERATION == 0:
                    await asyncio.sleep(0)
            self._idle_connections = [connection for *_, connection in sorted(idle_connections)]

    async def drain_connections(self) -> None:
        """End each connection with `Connection: close` in its next response, or once it has stayed idle.

        Closing an active connection unannounced would race with its next request, which a proxy doesn't retry.
        """
        self.is_draining = True
        self.forget_templates()
        loop = asyncio.get_running_loop()
        grace_deadline = loop.time() + _DRAIN_GRACE_SECONDS
        while True:
            await asyncio.sleep(0.05)  # Also for the connections that were just accepted.
            if not self.connections:
                return
            for connection in list(self.connections.values()) if loop.time() > grace_deadline else ():
                connection.close_between_requests()
