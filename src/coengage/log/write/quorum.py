"""Uploads that return once a majority of the storage nodes has synced the file."""

import asyncio
from collections import Counter
from collections.abc import Sequence

from coengage.config.storage_nodes import compute_majority
from coengage.core.errors import UnavailableError
from coengage.core.files import FileReference
from coengage.core.rows import Buffer
from coengage.core.tasks import cancel_tasks
from coengage.transport.files.client import FileClient

_BASE_TIMEOUT = 3.0
_MIN_BYTES_PER_SECOND = 5e6
# A node with this many unfinished uploads or bytes is skipped. Repair copies what it lacks.
_MAX_BACKLOG_COUNT = 32
_MAX_BACKLOG_BYTES = 256 << 20


class QuorumUploader:
    def __init__(self, files: FileClient, min_bytes_per_second: float = _MIN_BYTES_PER_SECOND) -> None:
        self._min_bytes_per_second = min_bytes_per_second
        self.files = files
        self._uploads: set[asyncio.Task[str | None]] = set()
        self._backlog_counts: Counter[str] = Counter()
        self._backlog_bytes: Counter[str] = Counter()

    async def upload_file(self, file: FileReference, chunks: Sequence[Buffer]) -> None:
        """Send the file to all of `file.addresses`. The uploads outside the majority continue in the background."""
        uploads = [asyncio.create_task(self._upload_copy(address, file, chunks)) for address in file.addresses]
        for upload in uploads:
            self._uploads.add(upload)
            upload.add_done_callback(self._uploads.discard)
        majority = compute_majority(len(uploads))
        timeout = _BASE_TIMEOUT + file.size / self._min_bytes_per_second
        copy_count, failures = 0, []
        try:
            for completion in asyncio.as_completed(uploads, timeout=timeout):
                if failure := await completion:
                    failures.append(failure)
                elif (copy_count := copy_count + 1) == majority:
                    return
                if len(failures) > len(uploads) - majority:
                    break
        except TimeoutError:
            failures.append(f"timeout after {timeout:.1f} s")
        raise UnavailableError(f"no majority of the {len(uploads)} storage nodes saved the data: {'; '.join(failures)}")

    async def close(self) -> None:
        await cancel_tasks(*self._uploads)

    async def _upload_copy(self, address: str, file: FileReference, chunks: Sequence[Buffer]) -> str | None:
        """Return the cause of a failure, or None."""
        if self._backlog_counts[address] >= _MAX_BACKLOG_COUNT or self._backlog_bytes[address] >= _MAX_BACKLOG_BYTES:
            return f"storage node {address} has {self._backlog_counts[address]} unfinished uploads"
        self._backlog_counts[address] += 1
        self._backlog_bytes[address] += file.size
        try:
            await self.files.put(address, file, chunks, sync=True)
        except UnavailableError as error:
            return str(error)
        finally:
            self._backlog_counts[address] -= 1
            self._backlog_bytes[address] -= file.size
        return None
