"""Limits on ingest: the catalog must fit into etcd, and an import must not outrun compaction."""

import asyncio
import contextlib
import math
import time
from typing import NoReturn

from coengage.cluster.etcd import EtcdClient
from coengage.core.errors import UnavailableError
from coengage.log.compaction_plan import MAX_MERGED_BYTES
from coengage.log.status import read_log_status

MAX_UNMERGED_BYTES = 8 * MAX_MERGED_BYTES  # Enough to keep all merges busy.
REFUSAL_BYTES = 2 * MAX_UNMERGED_BYTES  # Many concurrent batches can outrun compaction despite the delay.
MAX_DELAY = 1.5  # Per batch, so that an import continues, slowly, while no controller leads.
# Their descriptors take 40% of etcd's quota, and their names fit into one request, which a cut's pin needs.
MAX_SEGMENT_COUNT = 200_000
_STATUS_INTERVAL, _IDLE_STATUS_INTERVAL = 0.25, 60.0


class Backpressure:
    def __init__(self, etcd: EtcdClient) -> None:
        self._etcd = etcd
        self._read_time = -math.inf
        self._unmerged_bytes = self._segment_count = 0

    async def run(self) -> NoReturn:
        while True:
            with contextlib.suppress(UnavailableError):
                await self._read_status()
            await asyncio.sleep(_IDLE_STATUS_INTERVAL)

    def check_segment_count(self) -> None:
        if self._segment_count >= MAX_SEGMENT_COUNT:
            raise UnavailableError(
                f"the log is full: segment_count={self._segment_count}; set build.history_window and log.retention"
            )

    async def wait_for_compaction(self) -> None:
        deadline = time.monotonic() + MAX_DELAY
        while True:
            if time.monotonic() - self._read_time >= _STATUS_INTERVAL:
                self._read_time = time.monotonic()
                await self._read_status()
            if self._unmerged_bytes <= MAX_UNMERGED_BYTES or time.monotonic() >= deadline:
                break
            await asyncio.sleep(_STATUS_INTERVAL)
        if self._unmerged_bytes > REFUSAL_BYTES:
            raise UnavailableError(f"backfill is paused: {self._unmerged_bytes} bytes are waiting for compaction")

    async def _read_status(self) -> None:
        if status := await read_log_status(self._etcd):
            self._unmerged_bytes, self._segment_count = status.unmerged_byte_count, status.segment_count
