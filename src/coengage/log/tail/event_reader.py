"""Reads a subscription's events, so that a segment without an intact copy doesn't keep a server from starting."""

from collections.abc import Sequence

from coengage.core.errors import UnavailableError
from coengage.etcd.client import EtcdClient
from coengage.log.format.segment import Block, Segment
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read.intact_reader import IntactBlockReader
from coengage.log.read.reader import SegmentReader
from coengage.log.relay.channel import RangeContents
from coengage.transport.files.client import CopyError, FileClient


class TailEventReader(IntactBlockReader):
    """Omits the blocks that no storage node has intact. A read that meets a merge fails, and can be repeated."""

    def __init__(
        self,
        etcd: EtcdClient,
        files: FileClient,
        storage_nodes: Sequence[str],
        slots: range,
        prefetched: RangeContents,
        max_group_bytes: float,
    ) -> None:
        super().__init__(files, storage_nodes, slots, prefetched, max_group_bytes=max_group_bytes)
        self._etcd = etcd
        self.damaged_segments: set[Segment] = set()  # Those of the omitted blocks.

    async def _fetch_blocks(self, group: Sequence[Segment], is_bulk: bool) -> tuple[list[Block], list[memoryview]]:
        try:
            return await SegmentReader._fetch_blocks(self, group, is_bulk)
        except CopyError:
            await self._check_catalog(group)  # The usual cause, which makes the reads of single blocks unnecessary.
        blocks, contents = await super()._fetch_blocks(group, is_bulk)
        await self._check_catalog(group)
        omitted_blocks = {block for segment in group for block in segment.find_blocks(self._slots)} - set(blocks)
        self.damaged_segments |= {block.segment for block in omitted_blocks}
        return blocks, contents

    async def _check_catalog(self, group: Sequence[Segment]) -> None:
        names = {segment.name for segment in (await read_catalog(self._etcd)).segments}
        if replaced_names := [segment.name for segment in group if segment.name not in names]:
            raise UnavailableError(f"a merge has replaced segment {replaced_names[0]}")
