"""Limits on a client's connections to etcd, whose TLS handshakes could keep a member from regaining its quorum."""

import errno
import time
from collections import defaultdict
from typing import Any

import aiohttp
from aiohttp.client_proto import ResponseHandler

from coengage.config import Config
from coengage.transport.security import create_tls_context, get_tls_files

# Per member. The rate needs its own limit, because each call that times out closes its connections.
MAX_CONNECTIONS = 16
MAX_CONNECTIONS_PER_SECOND = 4


class EtcdConnector(aiohttp.TCPConnector):
    def __init__(self, config: Config) -> None:
        files = get_tls_files(config)
        tls_context = create_tls_context(files, is_server=False) if files else True
        super().__init__(ssl=tls_context, limit=0, limit_per_host=MAX_CONNECTIONS)
        self._refill_times: dict[object, float] = defaultdict(float)  # When each member's token bucket is full again.

    async def _create_connection(self, req: Any, traces: Any, timeout: aiohttp.ClientTimeout) -> ResponseHandler:
        key, now, interval = req.connection_key, time.monotonic(), 1 / MAX_CONNECTIONS_PER_SECOND
        if self._refill_times[key] - now > MAX_CONNECTIONS * interval:
            # The call's next attempt then takes any connection that has become free.
            raise aiohttp.ClientConnectorError(key, OSError(errno.EAGAIN, "too many requests have timed out"))
        self._refill_times[key] = max(self._refill_times[key], now) + interval
        try:
            return await super()._create_connection(req, traces, timeout)
        except OSError as error:
            if error.errno == errno.ECONNREFUSED:  # It cost the member nothing.
                self._refill_times[key] -= interval
            raise
