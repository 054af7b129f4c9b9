"""Delays a log cut on nearly full disks: it pins the inputs of merges, which then use space and free none."""

import asyncio
import contextlib
import math
import statistics
import time
from collections.abc import Sequence

import structlog

from coengage.config import Config
from coengage.config.storage_nodes import compute_majority
from coengage.core.errors import UnavailableError
from coengage.core.tasks import cancel_tasks
from coengage.etcd.client import Compare, Delete, EtcdClient
from coengage.log.format.segment import MERGED_DIRECTORY, WRITTEN_DIRECTORY
from coengage.log.maintenance.compaction_plan import MAX_MERGED_BYTES
from coengage.log.metadata.catalog import PIN_KEY
from coengage.transport.files.client import FileClient

STALL_TIMEOUT = 30.0  # The cut proceeds if merges free nothing for this long.
_MAX_DELAY = 600.0
_POLL_INTERVAL = 0.5
_MERGED_SIZE_RATIO = 0.5  # With a margin: compression typically leaves a third.

logger = structlog.get_logger(__name__)


async def wait_for_merge_space(config: Config, etcd: EtcdClient, leader_condition: Compare) -> None:
    """Wait until a majority of the storage nodes has space for both its unmerged segments and their merged copies."""
    deadline = stall_deadline = time.monotonic() + _MAX_DELAY
    min_missing_bytes = math.inf
    async with FileClient(config) as files:
        while time.monotonic() < min(deadline, stall_deadline):
            missing_bytes = await _read_majority_missing_bytes(files, config.cluster.storage_nodes)
            if not missing_bytes:
                return
            if missing_bytes < min_missing_bytes:
                logger.warning("the build waits for merges to free disk space", missing_bytes=missing_bytes)
                min_missing_bytes, stall_deadline = missing_bytes, time.monotonic() + STALL_TIMEOUT
            if pin := await etcd.get(PIN_KEY):  # Of an interrupted build.
                is_unchanged = Compare(PIN_KEY, "mod_revision", "==", pin.mod_revision)
                await etcd.txn([leader_condition, is_unchanged], [Delete(PIN_KEY)], idempotent=True)
            await asyncio.sleep(_POLL_INTERVAL)


async def read_min_free_bytes(config: Config, addresses: Sequence[str]) -> float:
    """Return the least space for segments on any disk of the nodes that answer."""
    byte_counts = [math.inf]
    async with FileClient(config) as files:
        for address in addresses:
            with contextlib.suppress(UnavailableError):
                for directory in WRITTEN_DIRECTORY, MERGED_DIRECTORY:
                    byte_counts.append(await files.read_free_bytes(address, directory))
    return min(byte_counts)


async def _read_majority_missing_bytes(files: FileClient, addresses: Sequence[str]) -> int:
    """Return the median over `addresses`. A paused node delays that only if another lacks space."""
    tasks = [asyncio.create_task(_read_missing_bytes(files, address)) for address in addresses]
    byte_counts = []
    try:
        for completion in asyncio.as_completed(tasks):
            byte_counts.append(await completion)
            if byte_counts.count(0) >= compute_majority(len(tasks)):
                break
    finally:
        await cancel_tasks(*tasks)
    return statistics.median_high([count for count in byte_counts if count is not None] or [0])


async def _read_missing_bytes(files: FileClient, address: str) -> int | None:
    with contextlib.suppress(UnavailableError):
        unmerged_bytes = sum((await files.list_files(address, f"{WRITTEN_DIRECTORY}/")).values())
        if unmerged_bytes <= MAX_MERGED_BYTES:  # Less than a full run is not merged at once.
            return 0
        free_bytes = await files.read_free_bytes(address, WRITTEN_DIRECTORY)
        return max(int(_MERGED_SIZE_RATIO * unmerged_bytes) - free_bytes, 0)
    return None
