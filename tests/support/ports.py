"""Port ranges that no other test process on this machine uses."""

import contextlib
import random
import socket
import time

import pytest

RANGE_SIZE = 200
_TIMEOUT = 120
# Each range is followed by one port whose listening socket is the range's lock. All are below the ephemeral ports.
_FIRST_PORTS = range(20000, 32000 - RANGE_SIZE, RANGE_SIZE + 1)


@contextlib.contextmanager
def reserve_ports():
    """Yield the first of RANGE_SIZE free loopback ports. If other tests have all ranges, wait for one."""
    deadline = time.monotonic() + _TIMEOUT
    while time.monotonic() < deadline:
        first_port = random.SystemRandom().choice(_FIRST_PORTS)
        with contextlib.ExitStack() as stack:
            try:
                stack.enter_context(socket.create_server(("127.0.0.1", first_port + RANGE_SIZE)))
                for port in range(first_port, first_port + RANGE_SIZE):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                time.sleep(0.005)
                continue
            yield first_port
            return
    raise RuntimeError(f"no free range of {RANGE_SIZE} ports in {_FIRST_PORTS}")


@pytest.fixture
def first_port():
    with reserve_ports() as port:
        yield port
