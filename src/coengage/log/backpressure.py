"""Backpressure that keeps an import from outrunning compaction. Unmerged events take almost 4 times the disk."""

import asyncio
import math
import time

from coengage.cluster.etcd import EtcdClient
from coengage.core.errors import UnavailableError
from coengage.log.compaction_plan import MAX_MERGED_BYTES
from coengage.log.status import read_log_status

MAX_UNMERGED_BYTES = 8 * MAX_MERGED_BYTES  # Enough to keep all merges busy.
REFUSAL_BYTES = 2 * MAX_UNMERGED_BYTES  # Many concurrent batches can outrun compaction despite the delay.
MAX_DELAY = 1.5  # Per batch, so that an import continues, slowly, while no controller leads.
_STATUS_INTERVAL = 0.25


class Backpressure:
    def __init__(self, etcd: EtcdClient) -> None:
        self._etcd = etcd
        self._read_time = -math.inf
        self._unmerged_bytes = 0

    async def wait_for_compaction(self) -> None:
        deadline = time.monotonic() + MAX_DELAY
        while True:
            if time.monotonic() - self._read_time >= _STATUS_INTERVAL:
                self._read_time = time.monotonic()
                status = await read_log_status(self._etcd)
                self._unmerged_bytes = status.unmerged_byte_count if status else 0
            if self._unmerged_bytes <= MAX_UNMERGED_BYTES or time.monotonic() >= deadline:
                break
            await asyncio.sleep(_STATUS_INTERVAL)
        if self._unmerged_bytes > REFUSAL_BYTES:
            raise UnavailableError(f"backfill is paused: {self._unmerged_bytes} bytes are waiting for compaction")
