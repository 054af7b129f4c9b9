"""Detects a storage disk that is full, fails or stalls, for the cluster's status."""

import asyncio
import os
import time
from pathlib import Path
from typing import NoReturn

from coengage.log.segment import WRITTEN_DIRECTORY
from coengage.transport.files.store import FileStore

_PROBE_INTERVAL = 2.5
_STALL_SECONDS = 10.0
_MIN_FREE_BYTES = 1 << 20  # Writes stop slightly above 0, because a segment is saved whole.


class DiskMonitor:
    def __init__(self, store: FileStore, data_directory: Path) -> None:
        self._store = store
        self._probe_path = data_directory / "disk-probe"
        self._fault: str | None = None
        self._probe_start: float | None = None

    def get_fault(self) -> str | None:
        if self._probe_start is not None and time.monotonic() - self._probe_start > _STALL_SECONDS:
            return f"disk has not finished a write for over {_STALL_SECONDS:g} s"
        return self._fault

    async def run(self) -> NoReturn:
        while True:
            self._probe_start = time.monotonic()
            self._fault = await asyncio.to_thread(self._probe_disk)
            self._probe_start = None
            await asyncio.sleep(_PROBE_INTERVAL)

    def _probe_disk(self) -> str | None:
        try:
            if self._store.get_free_bytes(WRITTEN_DIRECTORY) < _MIN_FREE_BYTES:
                return "disk is full"
            with self._probe_path.open("wb", buffering=0) as file:
                file.write(b"\0")
                os.fsync(file.fileno())
        except OSError as error:
            return f"disk is not writable: {error.strerror}"
        return None
