"""The order in which a process serves a backlog of connections."""

import asyncio
import contextlib
import os
import socket
from unittest.mock import Mock

import pytest

from coengage.roles.server.http import listener
from tests.support.waiting import wait_until_async


@pytest.fixture
async def serve_backlog(monkeypatch):
    """Returns a function that queues connections before the first turn, and returns the indexes of those served."""
    clock = Mock(monotonic=lambda: 0.0)  # A turn then accepts all connections.
    monkeypatch.setattr(listener, "time", clock)
    monkeypatch.setattr(listener, "_MIN_CLIENT_TIMEOUT", 0)

    async def serve_connection(connection):
        with connection:
            served_indexes.append(connection.recv(1)[0])

    async def serve_backlog(count, closed_indexes=()):
        for index in range(count):
            client = stack.enter_context(socket.create_connection(acceptor._listener.getsockname()))
            client.sendall(bytes([index]))
            if index in closed_indexes:
                client.shutdown(socket.SHUT_WR)

        async def is_finished():
            return bool(served_indexes) and not acceptor._waiting

        await wait_until_async(is_finished, "all connections to be served")
        await asyncio.sleep(0)
        return served_indexes

    async with contextlib.AsyncExitStack() as stack:
        handles, served_indexes = listener.open_listener("127.0.0.1", 0, 1, stack), []
        copies = handles._replace(listener=os.dup(handles.listener), inboxes=[tuple(map(os.dup, handles.inboxes[0]))])
        acceptor = listener.Acceptor(copies, 0, serve_connection)
        acceptor.start()
        yield serve_backlog
        acceptor.stop()
        asyncio.get_running_loop().remove_reader(acceptor._inbox)


async def test_the_newest_connection_is_served_first(serve_backlog):
    assert await serve_backlog(100) == list(reversed(range(100)))


async def test_closed_connections_are_dropped_only_from_a_backlog(serve_backlog):
    expected = [index for index in reversed(range(100)) if index % 2 or index < listener._MIN_BACKLOG]
    assert await serve_backlog(100, closed_indexes=range(0, 100, 2)) == expected


@pytest.mark.parametrize(("burst_seconds", "expected"), [(0, range(91, 100)), (1, range(100))])
async def test_a_full_queue_drops_its_oldest_only_after_a_burst(serve_backlog, monkeypatch, burst_seconds, expected):
    monkeypatch.setattr(listener, "_MAX_WAITING_COUNT", 10)
    monkeypatch.setattr(listener, "BURST_SECONDS", burst_seconds)
    assert sorted(await serve_backlog(100)) == list(expected)
