"""A stripe of long rows is decoded in parts."""

import pyarrow as pa

from coengage.log.metadata.catalog import read_catalog
from coengage.log.read import reader


async def test_large_stripe_is_split_by_its_decoded_size(log, monkeypatch):
    for _ in range(3):
        await log.writer.append_events(log.generate_events(90_000))
    await log.compact_log()
    (segment,) = (await read_catalog(log.etcd)).event_segments
    assert segment.block_width == 1
    expected_rows = await log.reader.read_rows([segment])
    monkeypatch.setattr(reader, "_GROUP_BYTES", 1)
    monkeypatch.setattr(reader, "_PART_BYTES", segment.decoded_size // 64, raising=False)
    small_reader = reader.SegmentReader(log.files, log.config.cluster.storage_nodes, range(256))
    parts = [part async for part in small_reader.read_groups([segment])]
    assert len(parts) > 32
    assert [group for group, _ in parts] == [[]] * (len(parts) - 1) + [[segment]]
    assert pa.concat_tables(rows for _, rows in parts).equals(expected_rows)
