"""The log keeps every retraction, also one that a later one overrides."""

from coengage.core.slots import SLOT_COUNT
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read.reader import SegmentReader
from coengage.log.read.retractions import EventRange, read_retractions


async def test_retractions_of_one_range_are_all_listed_before_and_after_a_merge(log):
    expected = [
        (await log.writer.append_retraction(EventRange(1, 2), is_undo=is_undo), is_undo)
        for is_undo in [False, True] * 20
    ]
    reader = SegmentReader(log.files, log.config.cluster.storage_nodes, range(SLOT_COUNT))
    for is_merged in False, True:
        segments = (await read_catalog(log.etcd)).retraction_segments
        assert segments[0].is_merged == is_merged
        assert [(record.offset, record.is_undo) for record in await read_retractions(reader, segments)] == expected
        await log.compact_log()
