"""Calls in both directions between the main process and one of its children, over a private socket pair."""

import asyncio
import itertools
import os
import pickle
import signal
import socket
import sys
from collections.abc import Awaitable, Callable, Mapping
from typing import Any, TypeAlias

import uvloop

from coengage.core.tasks import start_task
from coengage.roles.server.runtime.frames import FrameProtocol

Handlers: TypeAlias = Mapping[str, Callable[..., Awaitable[Any]]]
_CALL, _RESULT, _ERROR = range(3)


class ControlChannel(FrameProtocol):
    """The other side can call `handlers` by name. Calls start in the order in which they were made."""

    def __init__(self, handlers: Handlers) -> None:
        super().__init__()
        self.closed = asyncio.Event()
        self._handlers = handlers
        self._call_ids = itertools.count()
        self._results: dict[int, asyncio.Future[Any]] = {}

    def call(self, name: str, *arguments: object) -> asyncio.Future[Any]:
        """Send a call at once. Its result is None if the other process exits first."""
        result = asyncio.get_running_loop().create_future()
        if self.closed.is_set():
            result.set_result(None)
        else:
            call_id = next(self._call_ids)
            self._results[call_id] = result
            self._send_value(call_id, _CALL, (name, arguments))
        return result

    def receive_frame(self, call_id: int, version: int, shard: int, kind: int, payload: memoryview) -> None:
        value = pickle.loads(payload)
        if kind == _CALL:
            start_task(self._run_handler(call_id, *value))
        elif not (result := self._results.pop(call_id)).cancelled():
            if kind == _ERROR:
                result.set_exception(value)
            else:
                result.set_result(value)

    def connection_lost(self, error: Exception | None) -> None:
        self.closed.set()
        for result in self._results.values():
            if not result.cancelled():
                result.set_result(None)

    def _send_value(self, call_id: int, kind: int, value: object) -> None:
        self.send_frame(call_id, 0, 0, kind, pickle.dumps(value))

    async def _run_handler(self, call_id: int, name: str, arguments: tuple[object, ...]) -> None:
        try:
            self._send_value(call_id, _RESULT, await self._handlers[name](*arguments))
        except Exception as error:
            self._send_value(call_id, _ERROR, RuntimeError(f"call {name} failed in the other process: {error!r}"))


def run_child_process(create_channel: Callable[[], ControlChannel]) -> None:
    """Answer the main process's calls until it closes the socket whose descriptor is the command's argument."""

    async def serve_calls() -> None:
        channel = create_channel()
        await channel.attach_socket(socket.socket(fileno=int(sys.argv[1])))
        await channel.closed.wait()
        os._exit(0)  # An orderly exit would wait for the threads.

    for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_IGN)  # The main process coordinates reloads and the shutdown.
    uvloop.run(serve_calls())
