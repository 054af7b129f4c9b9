"""Listings of the segment files on the storage nodes."""

import asyncio
import contextlib
from collections.abc import Sequence

from coengage.core.errors import UnavailableError
from coengage.log.format.segment import MERGED_DIRECTORY, WRITTEN_DIRECTORY
from coengage.transport.files.client import FileClient

SECONDS_PER_SEGMENT = 1e-4  # Allowed for listing a file, or reading its descriptor.
_LISTING_TIMEOUT = 3.0


async def list_segment_files(
    files: FileClient, addresses: Sequence[str], segment_count: int
) -> dict[str, dict[str, int]]:
    """Return the file sizes by name of each node that answers, in the order of `addresses`. See UNKNOWN_SIZE."""
    prefixes = (f"{WRITTEN_DIRECTORY}/", f"{MERGED_DIRECTORY}/", "/")

    async def list_node(address: str) -> dict[str, int] | None:
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(_LISTING_TIMEOUT + SECONDS_PER_SEGMENT * segment_count):
                sizes = await files.list_files(address, include_unreadable=True)
            return {name: size for name, size in sizes.items() if name.startswith(prefixes)}
        return None

    results = zip(addresses, await asyncio.gather(*map(list_node, addresses)), strict=True)
    return {address: listing for address, listing in results if listing is not None}
