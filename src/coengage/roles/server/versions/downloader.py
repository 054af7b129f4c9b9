"""Downloads serving files from the workers' transfer ports, which keeps their bytes out of the event loop.

Other servers are read through their file services. A transfer port maps its files, so a failing disk could end it.
"""

import asyncio
import math
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path

from coengage.core.files import FileReference
from coengage.roles.server.runtime.pacing import Pacer
from coengage.transport.files.client import FileClient
from coengage.transport.hedging import Progress
from coengage.transport.long_requests import run_with_heartbeats
from coengage.transport.transfers.client import Meter, TransferClient

_PACING_TIMEOUT = 60.0  # Ends a thread whose event loop has stopped.


class Downloader:
    def __init__(self, files: FileClient, transfers: TransferClient, pacer: Pacer) -> None:
        self._files, self._transfers, self._pacer = files, transfers, pacer

    async def download_file(self, file: FileReference, path: Path, addresses: Sequence[str]) -> None:
        """Try `addresses` in order. Those in `file.addresses` are workers."""
        routes = {address: partial(self._download_from_worker, address, file, path) for address in file.addresses}
        await self._files.download(replace(file, addresses=tuple(addresses)), path, sync=True, other_routes=routes)

    async def _download_from_worker(self, address: str, file: FileReference, path: Path, progress: Progress) -> None:
        loop, meter = asyncio.get_running_loop(), Meter()

        def pace_blocks(blocks: Iterable[memoryview]) -> Iterator[memoryview]:
            for block in blocks:
                progress.finish()  # Neither this wait nor the disk is a reason to hedge.
                asyncio.run_coroutine_threadsafe(self._pacer.wait_for_bytes(len(block)), loop).result(_PACING_TIMEOUT)
                yield block
                progress.record()
            progress.finish()

        async def record_progress() -> None:
            if meter.take_new_bytes() and progress.updated_at < math.inf:  # A slow link takes long for a whole block.
                progress.record()

        download = self._transfers.download_file(address, meter, file, path, sync=True, track_blocks=pace_blocks)
        await run_with_heartbeats(download, record_progress)
