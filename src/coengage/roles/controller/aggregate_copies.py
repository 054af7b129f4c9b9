"""Finds which parts of the stored aggregates the workers still have."""

import asyncio
import contextlib
from collections.abc import Collection
from dataclasses import replace

import structlog

from coengage.core.aggregates import AggregatePart, StoredAggregates
from coengage.core.errors import UnavailableError
from coengage.core.files import FileReference
from coengage.core.tasks import map_concurrently
from coengage.transport.files.client import FileClient

_CHECKS_PER_WORKER = 4

logger = structlog.get_logger(__name__)


async def locate_parts(
    aggregates: StoredAggregates, client: FileClient, workers: Collection[str], *, verify: bool
) -> StoredAggregates:
    """Keep the copies that `workers` list, with `verify` only intact ones. A part without a copy rereads the log."""

    async def list_files(worker: str) -> Collection[str]:
        with contextlib.suppress(UnavailableError):
            return await client.list_files(worker, aggregates.files[0].name.partition("/")[0] + "/")
        return ()

    async def has_copy(worker: str, file: FileReference) -> bool:
        with contextlib.suppress(UnavailableError):
            return file.name in listings.get(worker, ()) and (not verify or await client.verify(worker, file))
        return False

    async def locate_part(part: AggregatePart) -> AggregatePart:
        file = part.file
        if file and (addresses := [worker for worker in file.addresses if await has_copy(worker, file)]):
            return replace(part, file=replace(file, addresses=tuple(addresses)))
        return replace(part, file=None, unread_offset=aggregates.log_offset)

    listings = dict(zip(workers, await asyncio.gather(*map(list_files, workers)), strict=True))
    parts = await map_concurrently(locate_part, aggregates.parts, _CHECKS_PER_WORKER * len(workers) + 1)
    if lost_count := sum(part.file is None for part in parts):
        logger.warning("aggregates lost", lost_count=lost_count, part_count=len(parts))
    return replace(aggregates, parts=tuple(parts))
