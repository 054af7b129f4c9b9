"""Garbage collection and the erasure status need a listing with every segment file."""

from unittest.mock import AsyncMock, Mock

import pytest

from coengage.log.maintenance.listing import list_segment_files
from coengage.log.segment import WRITTEN_DIRECTORY
from coengage.transport.files.store import FileStore


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="trends2-1: a listing omits files whose stat fails")
async def test_a_listing_includes_a_file_whose_stat_fails(tmp_path):
    store, name = FileStore(tmp_path, 0, {}), f"{WRITTEN_DIRECTORY}/unreadable"
    store.get_path(WRITTEN_DIRECTORY).mkdir()
    store.get_path(name).symlink_to("unreadable")
    files = Mock(list_files=AsyncMock(side_effect=lambda address: store.list_files()))
    assert name in (await list_segment_files(files, ["storage"], 0))["storage"]
