"""The arrival time of a write, which a pause of the server must not change.

See journal/decisions/log/write-order.md.
"""

import time

from coengage.core.clock import read_clock
from coengage.core.errors import UnavailableError
from coengage.log.write.origin import CONCURRENCY_SECONDS
from coengage.roles.server.http.connection import HttpConnection
from coengage.roles.server.http.parser import HttpRequest
from coengage.roles.server.http.write_forms import MAX_BUFFERED_BYTES

_KERNEL_TICK_SECONDS = 0.01  # An input's age is too high by at most this, and a write must never be dated too early.
_AGE_RESOLUTION = time.clock_getres(6)  # That of CLOCK_MONOTONIC_COARSE.


def date_write(request: HttpRequest, connection: HttpConnection) -> bool:
    """Call this as soon as `request` is parsed. Return whether the client has closed the connection."""
    (is_established, _, age), now = connection.read_tcp_state(), read_clock()
    request.received_at = now - max(age - _KERNEL_TICK_SECONDS, 0.0)
    delay = connection.measure_stall() if len(request.body) > MAX_BUFFERED_BYTES else 0.0
    max_age = max(age + _AGE_RESOLUTION, delay)
    request.concurrent_until = now - max_age + CONCURRENCY_SECONDS
    return not is_established


def check_client(request: HttpRequest, has_client_closed: bool) -> None:
    """A client that has closed its side may wait for the response, or may have given up and sent other writes."""
    if has_client_closed:
        if read_clock() > request.concurrent_until - _KERNEL_TICK_SECONDS:
            raise UnavailableError("the write was delayed, and its client has closed the connection: send it again")
        request.concurrent_until = request.received_at
