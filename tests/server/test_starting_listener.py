import contextlib
import os
import socket

import pytest

from coengage.core.errors import CoengageError
from coengage.roles.server.http.listener import open_listener


async def test_port_is_reserved_but_refuses_connections_until_a_process_serves():
    async with contextlib.AsyncExitStack() as stack:
        with socket.socket(fileno=os.dup(open_listener("127.0.0.1", 0, 1, stack).listener)) as listener:
            address = listener.getsockname()
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection(address).close()
        with pytest.raises(CoengageError, match="cannot listen"):
            open_listener(*address, 1, stack)
