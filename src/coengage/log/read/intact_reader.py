"""Reads of the intact blocks of damaged segments."""

import contextlib
from collections.abc import Iterable, Sequence

from coengage.core.tasks import map_concurrently
from coengage.log.archive.store import CONCURRENT_REQUESTS
from coengage.log.format.segment import Block, Segment
from coengage.log.read.reader import SegmentReader
from coengage.transport.files.client import CopyError


class IntactBlockReader(SegmentReader):
    """Omits a block only if each of its holders answers that it has no intact copy. Other failures are raised."""

    async def list_members(self, segments: Iterable[Segment]) -> list[Segment]:
        members: list[Segment] = []
        for segment in segments:
            with contextlib.suppress(CopyError):
                members += await super().list_members([segment])
        return members

    async def _fetch_blocks(self, group: Sequence[Segment], is_bulk: bool) -> tuple[list[Block], list[memoryview]]:
        with contextlib.suppress(CopyError):
            return await super()._fetch_blocks(group, is_bulk)
        blocks = [block for segment in group for block in segment.find_blocks(self._slots)]
        contents = await map_concurrently(self._fetch_block, blocks, CONCURRENT_REQUESTS)
        intact = {block: content for block, content in zip(blocks, contents, strict=True) if content is not None}
        return list(intact), list(intact.values())

    async def _fetch_block(self, block: Block) -> memoryview | None:
        if block.segment.is_archived:
            with contextlib.suppress(CopyError):
                return (await self._fetch_runs([[block]], True))[0]
            return None
        for address in self._addresses:
            request = block.segment.get_file([address]), block.start, block.end
            with contextlib.suppress(CopyError):
                return (await self._files.read_ranges([request], lambda _, data: block.verify(data)))[0]
        return None
