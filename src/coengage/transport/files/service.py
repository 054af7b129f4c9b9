"""The HTTP service for immutable files that storage nodes, workers and servers run."""

import asyncio
import contextlib
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Self

import msgspec
import structlog
from aiohttp import web
from aiohttp.typedefs import Handler

from coengage.config import Config
from coengage.core.errors import CoengageError, CorruptFileError, InvalidInputError
from coengage.core.files import FileReference, compute_file_checksum
from coengage.core.identity import process_membership
from coengage.core.tasks import cancel_tasks
from coengage.transport.addresses import bind_port
from coengage.transport.files.client import FileClient
from coengage.transport.files.protocol import BLOCK_SIZE, RangeQuery, iterate_chunks, receive_file
from coengage.transport.files.store import FileStore
from coengage.transport.peer_transport import PeerTransport
from coengage.transport.security import resolve_bind_address
from coengage.transport.send_window import ByteRate, SendWindow

_MAX_QUERY_BYTES = 1 << 30
# Each kind of range read has its own threads, so that a build delays no commit or tailer. More contend for the GIL.
_RANGE_THREAD_COUNT = 2
_JOIN_TIMEOUT = 2.0
_MAX_REPAIR_COUNT = 16
_MIN_REPAIR_INTERVAL = 5.0  # Per file, because many readers report the same one.

logger = structlog.get_logger(__name__)


class FileService:
    """Listens on `config.node.address` inside `async with`. A role may add routes to `application` before that."""

    def __init__(self, config: Config, directory: Path, mounts: Mapping[str, Path] | None = None) -> None:
        self._config = config
        self.store = FileStore(directory, config.node.reserved_disk_mib << 20, mounts or {})
        self.priority_traffic = ByteRate()
        self._bulk_window = SendWindow(self.priority_traffic)
        self._uploads: dict[asyncio.Task[None], str] = {}  # The file name of each pending upload's connection.
        self._repairs: dict[str, asyncio.Task[None]] = {}  # By file name.
        self.application = web.Application(
            middlewares=[_convert_errors, _delay_changes_until_joined], client_max_size=_MAX_QUERY_BYTES
        )
        self.application.add_routes(
            [
                web.put("/v1/files/{name:.+}", self._put_file),
                web.get("/v1/files/{name:.+}", self._get_file),
                web.get("/v1/files", self._list_files),
                web.delete("/v1/files", self._delete_files),
                web.post("/v1/ranges", self._read_ranges),
                web.put("/v1/replicas", self._replicate_file),
                web.post("/v1/repairs", self._start_repair),
                web.get("/v1/checksums/{name:.+}", self._get_checksum),
                web.get("/v1/space/{name:.+}", self._get_free_bytes),
            ]
        )

    async def __aenter__(self) -> Self:
        async with contextlib.AsyncExitStack() as stack:
            self._client = await stack.enter_async_context(FileClient(self._config))
            self._bulk_executor = ThreadPoolExecutor(_RANGE_THREAD_COUNT)
            self._priority_executor = ThreadPoolExecutor(_RANGE_THREAD_COUNT)
            for executor in (self._bulk_executor, self._priority_executor):
                stack.callback(executor.shutdown, wait=False, cancel_futures=True)
            runner = web.AppRunner(self.application, access_log=None, shutdown_timeout=0.5, read_bufsize=1 << 20)
            await runner.setup()
            stack.push_async_callback(runner.cleanup)
            assert runner.server is not None
            listener = bind_port(resolve_bind_address(self._config), self._config.node.port)
            stack.callback((await PeerTransport(self._config).listen(runner.server, listener)).close)
            self._resources = stack.pop_all()
        return self

    async def __aexit__(self, *_: object) -> None:
        await cancel_tasks(*self._repairs.values())
        await self._resources.aclose()

    async def _put_file(self, request: web.Request) -> web.Response:
        file = FileReference(request.match_info["name"], request.content_length or 0, request.query["checksum"])
        path = self.store.get_path(file.name)
        self.store.check_upload(file.name)
        self._uploads[request.task] = file.name
        try:
            with self.store.claim_space(file.name, file.size):
                await receive_file(iterate_chunks(request.content), file, path, sync=request.query["sync"] == "1")
        finally:
            del self._uploads[request.task]
        return _encode_response(None)

    async def _get_file(self, request: web.Request) -> web.FileResponse:
        return web.FileResponse(self.store.get_path(request.match_info["name"]), chunk_size=BLOCK_SIZE)

    async def _list_files(self, request: web.Request) -> web.Response:
        return _encode_response(await asyncio.to_thread(self.store.list_files, request.query.get("prefix", "")))

    async def _delete_files(self, request: web.Request) -> web.Response:
        names, prefix = await _decode_request(request, tuple[list[str], str | None])
        if prefix is not None:
            self.store.deleted_prefixes.append(prefix)
            for task, name in self._uploads.items():
                if name.startswith(prefix):
                    task.cancel()
        await asyncio.to_thread(self.store.delete, names, prefix)
        return _encode_response(None)

    async def _replicate_file(self, request: web.Request) -> web.Response:
        file, sync = await _decode_request(request, tuple[FileReference, bool])
        await self._download_file(file, sync=sync)
        return _encode_response(None)

    async def _download_file(self, file: FileReference, *, sync: bool) -> None:
        with self.store.claim_space(file.name, file.size):
            await self._client.download(file, self.store.get_path(file.name), sync=sync)

    async def _start_repair(self, request: web.Request) -> web.Response:
        async def repair_file() -> None:
            try:
                await self._download_file(file, sync=True)
                logger.warning("replaced a corrupt file", name=file.name)
            except (CoengageError, OSError) as error:
                logger.error("cannot replace a corrupt file", name=file.name, error=str(error))
            await asyncio.sleep(_MIN_REPAIR_INTERVAL)
            del self._repairs[file.name]

        file = await _decode_request(request, FileReference)
        if file.name not in self._repairs and len(self._repairs) < _MAX_REPAIR_COUNT:
            self._repairs[file.name] = asyncio.create_task(repair_file())
        return _encode_response(None)

    async def _get_checksum(self, request: web.Request) -> web.Response:
        path = self.store.get_path(request.match_info["name"])
        with contextlib.suppress(OSError):
            return _encode_response(await asyncio.to_thread(compute_file_checksum, path))
        return _encode_response(None)

    async def _get_free_bytes(self, request: web.Request) -> web.Response:
        return _encode_response(self.store.get_free_bytes(request.match_info["name"]))

    async def _read_ranges(self, request: web.Request) -> web.StreamResponse:
        queries = await _decode_request(request, list[RangeQuery])

        def read_body() -> bytes:
            # A request that its client has cancelled has no transport.
            return b"".join(self.store.read_range(*query) for query in queries if request.transport)

        is_bulk = "bulk" in request.query
        executor = self._bulk_executor if is_bulk else self._priority_executor
        body = await asyncio.get_running_loop().run_in_executor(executor, read_body)
        if not is_bulk or (transport := request.transport) is None:
            self.priority_traffic.record_bytes(len(body))
            return web.Response(body=body)
        response = web.StreamResponse()
        response.content_length = len(body)
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            await self._bulk_window.send_body(transport, response.write, memoryview(body))
        return response


async def _decode_request(request: web.Request, body_type: Any) -> Any:
    return msgspec.msgpack.decode(await request.read(), type=body_type)


def _encode_response(value: object) -> web.Response:
    return web.Response(body=msgspec.msgpack.encode(value))


@web.middleware
async def _delay_changes_until_joined(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Until the node has joined, its directories may hold another cluster's files."""
    if request.method in ("PUT", "DELETE") and request.path.startswith(("/v1/files", "/v1/replicas")):
        await process_membership.wait_until_joined(_JOIN_TIMEOUT)
    return await handler(request)


@web.middleware
async def _convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except FileNotFoundError as error:
        return web.Response(status=404, text=str(error))
    except (InvalidInputError, msgspec.DecodeError) as error:
        return web.Response(status=400, text=str(error))
    except CorruptFileError as error:
        return web.Response(status=422, text=str(error))
    except (CoengageError, OSError) as error:
        return web.Response(status=503, text=str(error))
