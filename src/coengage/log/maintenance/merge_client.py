"""The controller's requests to the storage nodes for merges and verifications."""

import asyncio
import random
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

import structlog

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.log.format.segment import Segment
from coengage.log.maintenance.compaction_plan import MAX_OLD_SEGMENT_BYTES
from coengage.log.maintenance.merge import MergeRequest
from coengage.transport.long_requests import send_long_request

MERGE_PATH = "/v2/log/merges"
VERIFICATION_PATH = "/v2/log/verifications"
_MERGE_TIMEOUT = 120.0
_MERGES_PER_NODE = 2

logger = structlog.get_logger(__name__)


async def distribute_runs(
    pending_runs: deque[list[Segment]],
    addresses: Sequence[str],
    merge_run: Callable[[str, list[Segment]], Awaitable[None]],
) -> UnavailableError | None:
    """Merge and remove `pending_runs`, until none is left or every node has failed. Return the last failure."""
    last_error = None

    async def use_node(address: str) -> None:
        nonlocal last_error
        while pending_runs:
            run = pending_runs.popleft()
            try:
                await merge_run(address, run)
            except UnavailableError as error:
                logger.warning("segment merge failed", address=address, error=str(error))
                pending_runs.append(run)
                last_error = error
                return

    # The first node runs the relay, so it gets one run at a time, and only when the others are busy.
    other_addresses = addresses[1:]
    ordered_addresses = [*random.sample(other_addresses, len(other_addresses)) * _MERGES_PER_NODE, *addresses[:1]]
    await asyncio.gather(*map(use_node, ordered_addresses))
    return last_error


async def request_merge(config: Config, address: str, request: MergeRequest) -> Segment | None:
    """Return the merged segment, durable but not committed, or None if no merge was needed."""
    return await _send_request(config, address, "merge", MERGE_PATH, request, request.read_size, Segment | None)


async def request_verification(config: Config, address: str, segments: list[Segment]) -> list[str]:
    """Have a node read `segments` from its own disk or the archive. Return the names of the missing or damaged ones."""
    size = sum(segment.decoded_size for segment in segments if not segment.is_bundle)
    return await _send_request(config, address, "verify segments", VERIFICATION_PATH, segments, size, list[str])


async def _send_request(
    config: Config, address: str, action: str, path: str, request: object, read_size: int, result_type: Any
) -> Any:
    error_prefix = f"storage node {address} cannot {action}"
    timeout = _MERGE_TIMEOUT * max(read_size / MAX_OLD_SEGMENT_BYTES, 1)
    return await send_long_request(config, address, path, request, result_type, error_prefix, timeout)
