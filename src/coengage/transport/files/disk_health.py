"""Detects a disk that is full, fails or stalls."""

import asyncio
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NoReturn

from coengage.core.files import lacks_inodes

_PROBES_PER_STALL_TIMEOUT = 4
_MIN_FREE_BYTES = 1 << 20  # Writes stop slightly above 0, because a segment is saved whole.


class DiskMonitor:
    def __init__(
        self,
        data_directory: Path,
        get_free_bytes: Callable[[], int],
        *,
        stall_timeout: float,
        sync: bool,
        probe_name: str = "disk-probe",
    ) -> None:
        self._get_free_bytes, self._stall_timeout, self._sync = get_free_bytes, stall_timeout, sync
        self._probe_path = data_directory / probe_name
        self._fault: str | None = None
        self._probe_start: float | None = None

    @property
    def is_stalled(self) -> bool:
        return self._probe_start is not None and time.monotonic() - self._probe_start > self._stall_timeout

    def get_fault(self) -> str | None:
        return f"disk has not finished a write for over {self._stall_timeout:g} s" if self.is_stalled else self._fault

    async def run(self) -> NoReturn:
        executor = ThreadPoolExecutor(1, "disk-probe")  # A wait for a shared thread would look like a stall.
        while True:
            self._probe_start = time.monotonic()
            self._fault = await asyncio.get_running_loop().run_in_executor(executor, self._probe_disk)
            self._probe_start = None
            await asyncio.sleep(self._stall_timeout / _PROBES_PER_STALL_TIMEOUT)

    def _probe_disk(self) -> str | None:
        try:
            free_bytes = self._get_free_bytes()
            if lacks_inodes(self._probe_path.parent):
                return "disk has no free inodes"
            if free_bytes < _MIN_FREE_BYTES:
                return "disk is full"
            with self._probe_path.open("wb", buffering=0) as file:
                file.write(b"\0")
                if self._sync:
                    os.fsync(file.fileno())
        except OSError as error:
            return f"disk is not writable: {error.strerror}"
        return None
