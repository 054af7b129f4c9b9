"""Keeps the workers' disks free for the running build."""

import asyncio
import contextlib

from coengage.build.executors.dask_scheduler import BuildScheduler
from coengage.core.errors import UnavailableError
from coengage.roles.controller.worker_cleanup import WorkerCleanup

DISK_CHECK_INTERVAL = 5.0  # Longer than the interval of the heartbeats that report the workers' free space.


class WorkerDisks:
    def __init__(self, scheduler: BuildScheduler, cleanup: WorkerCleanup) -> None:
        self._scheduler, self._cleanup = scheduler, cleanup
        self._running_ids: tuple[str, ...] = ()
        self._clean_workers: set[str] = set()

    async def prepare_build(self, *running_ids: str, has_failed: bool = False) -> None:
        """Delete the files of interrupted builds before a build writes the directories `running_ids`."""
        self._running_ids, self._clean_workers = running_ids, set()
        self._scheduler.has_failed_read |= has_failed  # The servers may have failed to read the workers' files.
        await self._scheduler.wait_for_workers()
        self._scheduler.discard_other_builds(*running_ids)
        free_bytes = self._scheduler.get_metric("free_disk_bytes")
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(DISK_CHECK_INTERVAL):
                await self._cleanup.delete_unused_manifests()
                await self._cleanup.delete_unused_files(free_bytes, self._running_ids)
                if has_failed:  # A full disk can fail a build before its first disk check.
                    await self._cleanup.evict_export_files(free_bytes)
                self._clean_workers = set(free_bytes)

    async def monitor_build(self) -> None:
        """Clean the workers that return during the build, and free space on those with little of it."""
        while True:
            await asyncio.sleep(DISK_CHECK_INTERVAL)
            free_bytes = self._scheduler.get_metric("free_disk_bytes")
            self._clean_workers &= free_bytes.keys()
            with contextlib.suppress(UnavailableError):
                await self._cleanup.evict_export_files({worker: free_bytes[worker] for worker in self._clean_workers})
                if new_workers := free_bytes.keys() - self._clean_workers:
                    self._scheduler.discard_other_builds(*self._running_ids)
                    await self._cleanup.delete_unused_files(free_bytes, self._running_ids)
                    self._clean_workers |= new_workers
