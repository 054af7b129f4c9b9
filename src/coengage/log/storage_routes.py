"""The route through which the controller has a storage node merge segments."""

import aiohttp
import msgspec
from aiohttp import web

from coengage.cluster.file_client import FileClient
from coengage.cluster.peer_session import create_peer_session
from coengage.core.config import Config
from coengage.core.errors import UnavailableError
from coengage.log.merge import MergeRequest, is_merge_needed, merge_segments
from coengage.log.quorum import QuorumUploader
from coengage.log.segment import Segment

_MERGE_PATH = "/v1/log/merges"
_BASE_TIMEOUT = 15.0
_MIN_BYTES_PER_SECOND = 2e6


def create_log_routes(config: Config, files: FileClient) -> list[web.RouteDef]:
    storage_nodes = config.cluster.storage_nodes
    uploader = QuorumUploader(files)

    async def handle_merge(http_request: web.Request) -> web.Response:
        request = msgspec.msgpack.decode(await http_request.read(), type=MergeRequest)
        segment = None
        if await is_merge_needed(files, storage_nodes, request):
            segment, blocks = await merge_segments(files, storage_nodes, request)
            await uploader.upload_file(segment.get_file(storage_nodes), blocks)
        return web.Response(body=msgspec.msgpack.encode(segment))

    return [web.post(_MERGE_PATH, handle_merge)]


async def request_merge(config: Config, address: str, request: MergeRequest) -> Segment | None:
    """Return the merged segment, synced on a majority but not committed, or None if no merge was needed."""
    timeout = _BASE_TIMEOUT + sum(segment.decoded_size for segment in request.inputs) / _MIN_BYTES_PER_SECOND
    try:
        async with (
            create_peer_session(config, timeout) as session,
            session.post(f"http://{address}{_MERGE_PATH}", data=msgspec.msgpack.encode(request)) as response,
        ):
            if not response.ok:
                raise UnavailableError(f"storage node {address} cannot merge: {await response.text()}")
            return msgspec.msgpack.decode(await response.read(), type=Segment | None)
    except (aiohttp.ClientError, OSError) as error:
        raise UnavailableError(f"storage node {address} cannot merge: {error!r}") from error
