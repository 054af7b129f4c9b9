import contextlib
import os
from unittest.mock import Mock

from coengage.roles.server.http.listener import Acceptor, open_listener


async def test_the_accept_count_follows_the_time_that_connections_have_waited(monkeypatch):
    async with contextlib.AsyncExitStack() as stack:
        handles = open_listener("127.0.0.1", 0, 1, stack)
        copies = handles._replace(listener=os.dup(handles.listener), inboxes=[tuple(map(os.dup, handles.inboxes[0]))])
        acceptor, accept = Acceptor(copies, 0, Mock()), Mock()

        def count_accepts(now, waiting_count):
            monkeypatch.setattr("coengage.roles.server.http.listener.time", Mock(monotonic=lambda: now))
            accept.reset_mock()
            accept.side_effect = [None] * waiting_count + [BlockingIOError]
            acceptor._repeat_while_ready(accept)
            return min(accept.call_count, waiting_count)

        steps = [(0.0, 99), (0.001, 99), (0.042, 99), (1.0, 99), (2.0, 3), (60.0, 99)]
        assert [count_accepts(*step) for step in steps] == [8, 8, 20, 32, 3, 8]
