import asyncio
import json
from pathlib import Path

import pyarrow as pa
import pytest

from coengage.core.errors import CorruptFileError, InvalidInputError
from coengage.log import backup
from coengage.log.backup import _combine_small_tables, back_up_log, restore_log
from coengage.log.catalog import read_catalog
from tests.support.cluster import run_cli
from tests.support.event_log import open_log
from tests.support.waiting import wait_until_async


def ignore_progress(*_):
    pass


async def run_command(name, location, storage):
    config_path = storage.get_data_directory(0).parent / "config" / "storage-0.toml"
    return await asyncio.to_thread(run_cli, name, location, "--config", config_path, "--json")


async def test_restore_of_version_1_segments(log):
    """Commit a5152b3 wrote this backup: merged, live, backfill and directive segments, and a deleted user's event."""
    await restore_log(log.config, str(Path(__file__).with_name("backup_v1")), ignore_progress, force=False)
    rows = await log.read_all_rows()
    expected_events = [("imported", "d", "click"), ("live", "c", "purchase"), ("merged", "é", "click")]
    assert sorted(row[:4] for row in rows) == [(*event, 1_700_000_000_000) for event in expected_events]
    assert await log.read_hides() == {"c": True}


async def test_restore_from_s3_into_a_new_cluster(log, shared_storage, storage_cluster, get_s3_url):
    await log.append_events(1000)
    await log.writer.append_hides(["hidden", "visible"])
    await log.compact_log()
    await log.writer.append_hides(["visible"], is_hidden=False)
    await log.delete_user("user-1")
    offset = await log.append_events(3, user_id="user-1")
    expected_events = [row[:4] for row in log.get_expected_rows()]
    url = get_s3_url("backups/log")
    result = await run_command("backup", url, shared_storage)
    assert json.loads(result.stdout or result.stderr)["offset"] >= offset
    assert "another cluster" in (await run_command("backup", url, storage_cluster)).stderr
    result = await run_command("restore", url, storage_cluster)
    assert json.loads(result.stdout or result.stderr)["accepted"] == len(expected_events)
    async with open_log(storage_cluster.config) as new_log:
        assert [row[:4] for row in await new_log.read_all_rows()] == expected_events
        assert await new_log.read_hides() == {"hidden": True}


async def test_backup_is_incremental_and_survives_compaction(log, tmp_path, monkeypatch):
    async def compact_after_reading(etcd):
        catalog = await read_catalog(etcd)
        await log.compact_log()
        await wait_until_async(log.has_only_committed_files, "removal of the replaced segments")
        return catalog

    await log.append_events(1000)
    await log.compact_log()
    await log.append_events(10)
    await back_up_log(log.config, str(tmp_path), ignore_progress)
    (tmp_path / "notes.txt").write_text("unrelated")
    (first_path,) = tmp_path.glob("merged-*")
    inode = first_path.stat().st_ino
    await log.append_events(10)
    monkeypatch.setattr(backup, "read_catalog", compact_after_reading)
    await back_up_log(log.config, str(tmp_path), ignore_progress)
    assert first_path.stat().st_ino == inode and (tmp_path / "notes.txt").exists()
    assert not list(tmp_path.glob("log-*"))
    await log.etcd.delete("/log/segments/", prefix=True)
    await restore_log(log.config, str(tmp_path), ignore_progress, force=True)
    assert [row[:4] for row in await log.read_all_rows()] == [row[:4] for row in log.get_expected_rows()]


async def test_restore_refuses_a_missing_or_corrupt_backup_and_a_used_log(log, tmp_path):
    with pytest.raises(InvalidInputError, match="holds no backup"):
        await restore_log(log.config, str(tmp_path), ignore_progress, force=False)
    await log.append_events(10)
    await back_up_log(log.config, str(tmp_path), ignore_progress)
    with pytest.raises(InvalidInputError, match="not empty"):
        await restore_log(log.config, str(tmp_path), ignore_progress, force=False)
    (path,) = tmp_path.glob("log-*")
    path.write_bytes(path.read_bytes().replace(b"user", b"USER"))
    with pytest.raises(CorruptFileError, match="checksum"):
        await restore_log(log.config, str(tmp_path), ignore_progress, force=True)


@pytest.mark.parametrize(("row_counts", "expected"), [([0], []), ([2] * 600, [1200]), ([1, 60_000, 0, 3], [60_001, 3])])
def test_small_segments_share_a_commit(row_counts, expected):
    tables = (pa.table({"user_id": pa.nulls(row_count)}) for row_count in row_counts)
    assert list(map(len, _combine_small_tables(tables))) == expected
