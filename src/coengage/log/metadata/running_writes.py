"""The merges and uploads that a node still runs. One that its controller has abandoned may yet write deleted events."""

import asyncio
import contextlib
from collections.abc import Collection, Iterator

import aiohttp
import msgspec
from aiohttp import web

from coengage.config import Config
from coengage.transport.peer_session import create_peer_session

_PATH = "/v2/log/running-writes"
_TIMEOUT = 3.0


class RunningWrites:
    def __init__(self) -> None:
        self.names: list[str] = []  # Of the files. Any thread may append or remove one.
        self.route = web.get(_PATH, self._handle_request)

    @contextlib.contextmanager
    def track_write(self, name: str) -> Iterator[None]:
        self.names.append(name)
        try:
            yield
        finally:
            self.names.remove(name)

    async def _handle_request(self, _: web.Request) -> web.Response:
        return web.Response(body=msgspec.msgpack.encode(self.names))


async def read_running_writes(config: Config, addresses: Collection[str]) -> list[str] | None:
    """Return the names of the files that the nodes at `addresses` are writing, or None unless all of them answer."""

    async def read_names(address: str) -> list[str] | None:
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with asyncio.timeout(_TIMEOUT), session.get(f"http://{address}{_PATH}") as response:
                response.raise_for_status()
                return msgspec.msgpack.decode(await response.read(), type=list[str])
        return None

    async with create_peer_session(config, _TIMEOUT) as session:
        results = await asyncio.gather(*map(read_names, addresses))
    return None if None in results else [name for names in results for name in names or ()]
