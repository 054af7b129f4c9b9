"""Requests for long work on another node. Heartbeats let them time out quickly if that node is paused or has no power.

The response is a series of MessagePack values: heartbeats, which are percentages, then the result or an error message.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

import aiohttp
import msgspec
from aiohttp import web

from coengage.config import Config
from coengage.core.errors import CoengageError, UnavailableError
from coengage.core.tasks import cancel_tasks
from coengage.transport.peer_session import create_peer_session

Request = TypeVar("Request")
Result = TypeVar("Result")

HEARTBEAT_INTERVAL = 0.25
_HEARTBEAT_TIMEOUT = 4.0
_HEARTBEATS = bytes(range(101))


async def run_with_heartbeats(
    work: Coroutine[Any, Any, Result], send_heartbeat: Callable[[], Awaitable[None]]
) -> Result:
    task = asyncio.create_task(work)
    try:
        while not (await asyncio.wait([task], timeout=HEARTBEAT_INTERVAL))[0]:
            await send_heartbeat()
        return task.result()
    finally:
        await cancel_tasks(task)


def create_long_route(
    path: str,
    request_type: type[Request],
    handle_request: Callable[[Request], Awaitable[object]],
    get_percentage: Callable[[Request], int] = lambda _: 0,
) -> web.RouteDef:
    """`handle_request` returns neither a number nor a string. It is cancelled if the connection closes."""

    async def compute_result(request: Request) -> object:
        try:
            return await handle_request(request)
        except (CoengageError, OSError) as error:
            return str(error)

    async def handle_post(http_request: web.Request) -> web.StreamResponse:
        request, response = msgspec.msgpack.decode(await http_request.read(), type=request_type), web.StreamResponse()
        with contextlib.suppress(ConnectionError):
            await response.prepare(http_request)
            result = await run_with_heartbeats(
                compute_result(request), lambda: response.write(bytes([get_percentage(request)]))
            )
            await response.write(msgspec.msgpack.encode(result))
        return response

    return web.post(path, handle_post)


async def send_long_request(
    config: Config,
    address: str,
    path: str,
    request: object,
    result_type: Any,
    error_prefix: str,
    timeout: float | None = None,
    on_percentage: Callable[[int], None] = lambda _: None,
) -> Any:
    """Return the result, or raise UnavailableError."""
    try:
        async with (
            asyncio.timeout(timeout),
            create_peer_session(config, _HEARTBEAT_TIMEOUT) as session,
            session.post(f"http://{address}{path}", data=msgspec.msgpack.encode(request)) as response,
        ):
            response.raise_for_status()
            while (data := await response.content.readany()) and not data.lstrip(_HEARTBEATS):
                on_percentage(data[-1])
            body = data.lstrip(_HEARTBEATS) + await response.content.read()
    except (aiohttp.ClientError, OSError) as error:
        raise UnavailableError(f"{error_prefix}: {error!r}") from error
    if isinstance(result := msgspec.msgpack.decode(body, type=result_type | str), str):
        raise UnavailableError(f"{error_prefix}: {result}")
    return result
