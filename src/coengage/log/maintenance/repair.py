"""Restoration of one storage node's missing and corrupt copies."""

import asyncio
import contextlib
import random
import time
from collections.abc import Mapping, Sequence

import structlog

from coengage.core.errors import UnavailableError
from coengage.log.segment import MERGED_DIRECTORY, WRITTEN_DIRECTORY, Segment
from coengage.transport.files.client import FileClient

SECONDS_PER_SEGMENT = 1e-4  # Allowed for listing a file, or reading its descriptor.
_LISTING_TIMEOUT = 3.0
_CONCURRENT_COPIES = 4
_MAX_FAILURE_COUNT = 8  # Per pass. A few segments without an intact copy must not block the others.
_PASS_SECONDS = 30.0  # After this time, the listing is outdated.
_MIN_SCRUB_RATE = 2e6  # Bytes per second.
_MAX_SCRUB_PERIOD = 86_400.0  # The rate rises so that every copy is verified within this time.

logger = structlog.get_logger(__name__)


async def list_segment_files(
    files: FileClient, addresses: Sequence[str], segment_count: int
) -> dict[str, dict[str, int]]:
    """Return the file sizes by name of each node that answers, in the order of `addresses`."""
    prefixes = (f"{WRITTEN_DIRECTORY}/", f"{MERGED_DIRECTORY}/")

    async def list_node(address: str) -> dict[str, int] | None:
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(_LISTING_TIMEOUT + SECONDS_PER_SEGMENT * segment_count):
                sizes = await files.list_files(address)
            return {name: size for name, size in sizes.items() if name.startswith(prefixes)}
        return None

    results = zip(addresses, await asyncio.gather(*map(list_node, addresses)), strict=True)
    return {address: listing for address, listing in results if listing is not None}


def find_missing_segments(segments: Sequence[Segment], listing: Mapping[str, int]) -> list[Segment]:
    return [segment for segment in segments if listing.get(segment.name) != segment.size]


class NodeRepairer:
    def __init__(self, files: FileClient, storage_nodes: Sequence[str], address: str) -> None:
        self._files, self._address = files, address
        self._peers = [peer for peer in storage_nodes if peer != address]
        self._verification_times: dict[str, float] = {}
        self._next_scrub_time = 0.0

    async def repair_copies(self, segments: Sequence[Segment], listing: Mapping[str, int]) -> None:
        """Copy the `segments` that `listing` lacks, then verify those that were verified least recently."""
        await self._copy_segments(find_missing_segments(segments, listing))
        try:
            # Unmerged segments are verified, and soon replaced, by their merge.
            await self._scrub_segments([segment for segment in segments if segment.is_merged])
        except UnavailableError as error:
            logger.warning("cannot verify segments", address=self._address, error=str(error))

    async def _copy_segments(self, segments: Sequence[Segment]) -> None:
        pending_segments = random.sample(segments, len(segments))
        deadline = time.monotonic() + _PASS_SECONDS
        failures: list[str] = []

        async def copy_pending() -> None:
            while pending_segments and len(failures) < _MAX_FAILURE_COUNT and time.monotonic() < deadline:
                peers = random.sample(self._peers, len(self._peers))
                try:
                    await self._files.replicate(self._address, pending_segments.pop().get_file(peers))
                except UnavailableError as error:
                    failures.append(str(error))

        await asyncio.gather(*(copy_pending() for _ in range(_CONCURRENT_COPIES)))
        if copy_count := len(segments) - len(pending_segments) - len(failures):
            logger.info("restored segments", address=self._address, copy_count=copy_count)
        if failures:
            logger.warning("cannot restore segments", address=self._address, error=failures[0])

    async def _scrub_segments(self, segments: Sequence[Segment]) -> None:
        now = time.monotonic()
        # The order is random, so that a series of short leaderships doesn't verify only the oldest segments.
        times = {
            segment.name: self._verification_times.get(segment.name) or now - random.random() for segment in segments
        }
        self._verification_times = times
        rate = max(_MIN_SCRUB_RATE, sum(segment.size for segment in segments) / _MAX_SCRUB_PERIOD)
        self._next_scrub_time = max(self._next_scrub_time, now - _PASS_SECONDS)
        for segment in sorted(segments, key=lambda segment: times[segment.name]):
            if self._next_scrub_time > now:
                return
            self._next_scrub_time += segment.size / rate
            times[segment.name] = time.monotonic()
            if not await self._files.verify(self._address, segment.get_file(())):
                await self._copy_segments([segment])
