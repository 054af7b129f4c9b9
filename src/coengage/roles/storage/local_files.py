"""A storage node's file client, which reaches the node's own disk without HTTP."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence

from coengage.config import Config
from coengage.core.errors import CorruptFileError
from coengage.core.files import FileReference
from coengage.core.rows import Buffer
from coengage.transport.files.client import FileClient
from coengage.transport.files.store import FileStore


class StorageFileClient(FileClient):
    def __init__(self, config: Config, store: FileStore) -> None:
        super().__init__(config)
        self._store = store
        self.check_own_copy: Callable[[], Awaitable[None]] | None = None  # Follows each `put` to the own disk.

    async def put(self, address: str, file: FileReference, chunks: Sequence[Buffer], *, sync: bool) -> None:
        if address != self._own_address:
            return await super().put(address, file, chunks, sync=sync)
        await asyncio.to_thread(self._store.write, file.name, chunks, sync=sync)
        return await self.check_own_copy() if self.check_own_copy else None

    async def read_ranges(
        self,
        requests: Sequence[tuple[FileReference, int, int]],
        verify: Callable[[int, memoryview], None] | None = None,
        is_bulk: bool = False,
    ) -> list[memoryview]:
        results: dict[int, memoryview] = {}

        def read_own_copies() -> None:
            for index, (file, start, end) in enumerate(requests):
                with contextlib.suppress(OSError, CorruptFileError):
                    data = memoryview(self._store.read_range(file.name, start, end))
                    if verify:
                        verify(index, data)
                    results[index] = data

        await asyncio.to_thread(read_own_copies)
        if len(results) == len(requests):
            return list(results.values())
        return await super().read_ranges(requests, verify, is_bulk)
