"""The controller's request to a storage node for a merge."""

import asyncio

import aiohttp
import msgspec

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.log.maintenance.merge import MergeRequest
from coengage.log.segment import Segment
from coengage.transport.peer_session import create_peer_session

MERGE_PATH = "/v2/log/merges"
# A running merge sends heartbeats, so that the request times out quickly if the node is paused or has lost power.
MERGE_HEARTBEAT, _HEARTBEAT_TIMEOUT = b"\0", 4.0
_MERGE_TIMEOUT = 120.0


async def request_merge(config: Config, address: str, request: MergeRequest) -> Segment | None:
    """Return the merged segment, synced on a majority but not committed, or None if no merge was needed."""
    try:
        async with (
            asyncio.timeout(_MERGE_TIMEOUT),
            create_peer_session(config, _HEARTBEAT_TIMEOUT) as session,
            session.post(f"http://{address}{MERGE_PATH}", data=msgspec.msgpack.encode(request)) as response,
        ):
            response.raise_for_status()
            result = msgspec.msgpack.decode((await response.read()).lstrip(MERGE_HEARTBEAT), type=Segment | str | None)
    except (aiohttp.ClientError, OSError) as error:
        raise UnavailableError(f"storage node {address} cannot merge: {error!r}") from error
    if isinstance(result, str):
        raise UnavailableError(f"storage node {address} cannot merge: {result}")
    return result
