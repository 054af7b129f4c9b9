"""A build task must read the log in groups that fit into `build.task_memory`."""

import asyncio

import pytest

from coengage.cli.node_files import override_config
from coengage.log.read.cut import open_cut
from tests.support.event_log import ALL_SLOTS

TASK_MEMORY, ROW_COUNT = 1 << 20, 8000
XFAIL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="damage-12: a segment is decoded whole")


@pytest.mark.parametrize("segment_count", [20, pytest.param(1, marks=XFAIL)])
async def test_each_decoded_table_fits_into_task_memory(log, segment_count):
    for _ in range(segment_count):
        await log.append_events(ROW_COUNT // segment_count, user_id="u" * 250)
    config = override_config(log.config, build={"task_memory": TASK_MEMORY})
    async with open_cut(config, log.etcd, log.leader_condition, 0) as cut:
        tables = await asyncio.to_thread(list, cut.read_rows(ALL_SLOTS))
    assert sum(map(len, tables)) == ROW_COUNT and max(table.nbytes for table in tables) <= TASK_MEMORY
