import asyncio
import json
import shutil
from pathlib import Path

import pytest

from coengage.core.errors import CorruptFileError, InvalidInputError, UnavailableError
from coengage.log.backup import restoration
from coengage.log.format.records import RecordType, remove_superseded
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.hash_key import get_hash_key
from coengage.log.read.cut import read_newest_offset
from coengage.log.read.reader import SegmentReader
from coengage.log.read.retractions import EventRange
from tests.support.backups import back_up, check_backup, empty_log, flip_bit, restore
from tests.support.cluster import run_cli
from tests.support.event_log import ALL_SLOTS, FUTURE_MS, open_log


async def read_events(log):
    return [row[:4] for row in await log.read_all_rows()]


def get_expected_events(log):
    return [row[:4] for row in log.get_expected_rows()]


async def read_records(log, record_type, *columns):
    segments = [segment for segment in (await read_catalog(log.etcd)).segments if segment.holds_records(record_type)]
    rows = await SegmentReader(log.files, log.addresses, ALL_SLOTS).read_rows(segments, record_type)
    rows = rows if record_type == RecordType.EVENT else remove_superseded(record_type, rows)
    return set(zip(*rows.select(columns).to_pydict().values(), strict=True))


def stop_after(part_count):
    def report_progress(finished_count, _):
        if finished_count == part_count:
            raise InterruptedError

    return report_progress


@pytest.fixture
async def manifest(log, tmp_path, monkeypatch):
    """The backup in `tmp_path` of the emptied `log`. It is restored in five parts."""
    monkeypatch.setattr(restoration, "_PART_BYTES", 1)
    for _ in range(3):
        await log.append_events(1000)
    await log.writer.append_hides(["hidden"])
    await log.delete_user("user-1")
    manifest = await back_up(log, tmp_path)
    await empty_log(log)
    return manifest


@pytest.mark.parametrize("part_bytes", [1, 1 << 30])
async def test_restore_keeps_retractions_and_the_records_in_their_ranges(log, tmp_path, monkeypatch, part_bytes):
    monkeypatch.setattr(restoration, "_PART_BYTES", part_bytes)
    offsets = [await log.append_events(100, backfill=index % 2 == 1) for index in range(6)]
    await log.writer.append_hides(["hidden"])
    await log.delete_user("user-1")
    await log.writer.append_retraction(EventRange(offsets[3]))
    await log.writer.append_retraction(EventRange(offsets[4], offsets[4]), is_undo=True)
    await log.compact_log()
    await log.writer.append_retraction(EventRange(0, offsets[2], backfill_only=True))
    await log.append_events(100)
    expected_events = [row[:4] for row in log.get_expected_rows() if row[4] not in offsets[1::2]]
    assert await read_events(log) == expected_events
    await back_up(log, tmp_path)
    await empty_log(log)
    await restore(log, tmp_path)
    assert await read_events(log) == expected_events
    assert await log.read_hides() == {"hidden": True}
    records = await read_records(log, RecordType.RETRACTION, "event_range")
    for (event_range,) in records:
        await log.writer.append_retraction(EventRange(**json.loads(event_range)), is_undo=True)
    assert await read_events(log) == get_expected_events(log)


@pytest.mark.parametrize("name", ["backup_v1", "backup_0_4_0"])
async def test_backups_of_earlier_releases_restore(log, name):
    """Commit a5152b3 and release 0.4.0 wrote these: merged, live, backfill and directive segments."""
    await restore(log, Path(__file__).with_name(name))
    await log.append_events(1, user_id="deleted", timestamp=1)  # A late retry.
    expected_events = [("imported", "d", "click"), ("live", "c", "purchase"), ("merged", "é", "click")]
    assert await read_events(log) == [(*event, 1_700_000_000_000) for event in expected_events]
    assert await read_records(log, RecordType.HIDE, "item_id", "is_hidden") == {("c", True)}
    assert await read_records(log, RecordType.DELETION, "user_id") == {("",)}


@pytest.mark.parametrize(("original", "damaged"), [("DELETE_USER", "DELETE_USES"), (",42,42]", ",42,52]")])
async def test_damaged_manifest_of_an_earlier_release_is_refused(log, tmp_path, original, damaged):
    path = shutil.copytree(Path(__file__).with_name("backup_v1"), tmp_path / "backup") / "coengage-backup.json"
    path.write_text(path.read_text().replace(original, damaged))
    with pytest.raises(CorruptFileError, match="is inconsistent"):
        await restore(log, path.parent)


async def test_restore_from_s3_into_a_new_cluster(log, shared_storage, storage_cluster, get_s3_url):
    async def run_command(name, storage, *options):
        config_path = storage.get_data_directory(0).parent / "config" / "storage-0.toml"
        url = get_s3_url("backups/log")
        result = await asyncio.to_thread(run_cli, name, url, "--config", config_path, "--json", *options)
        return result.stderr if result.returncode else json.loads(result.stdout)

    await log.append_events(1000)
    await log.writer.append_hides(["hidden", "visible"])
    await run_command("backup", shared_storage)
    await log.compact_log()
    await log.writer.append_hides(["visible"], is_hidden=False)
    await log.delete_user("user-1")
    offset = await log.append_events(1, user_id="user-1", timestamp=FUTURE_MS)
    expected_events = await read_events(log)
    assert [event[0] for event in expected_events].count("user-1") == 1
    assert (await run_command("backup", shared_storage))["offset"] >= offset
    assert "another cluster" in await run_command("backup", storage_cluster)
    assert (await run_command("backup", storage_cluster, "--verify"))["damaged_files"] == []
    assert (await run_command("restore", storage_cluster))["accepted"] == len(expected_events)
    assert "another cluster" in await run_command("backup", storage_cluster)
    async with open_log(storage_cluster.config) as new_log:
        assert await get_hash_key(new_log.etcd) == await get_hash_key(log.etcd)
        for query in (RecordType.HIDE, "item_id", "is_hidden"), (RecordType.DELETION, "user_hash", "acknowledged_at"):
            assert await read_records(new_log, *query) == await read_records(log, *query)
        query = RecordType.EVENT, "timestamp", "acknowledged_at"
        assert await read_records(new_log, *query) <= await read_records(log, *query)
        await new_log.append_events(1, user_id="user-1", timestamp=1)  # A late retry.
        await new_log.compact_log()
        assert await read_events(new_log) == expected_events


async def test_incomplete_restore_stops_writes_cuts_and_backups_until_it_is_resumed(log, tmp_path, manifest):
    operations = (
        lambda: log.append_events(1),
        lambda: log.append_events(1, backfill=True),
        lambda: log.delete_user("user-2"),
        lambda: log.writer.append_hides(["hidden"], is_hidden=False),
        log.read_all_rows,
        lambda: back_up(log, tmp_path),
    )
    for part_count in range(6):
        with pytest.raises(InterruptedError):
            await restore(log, tmp_path, stop_after(part_count))
        for run_operation in operations:
            with pytest.raises(UnavailableError, match=rf"a restore is incomplete \({part_count} of 5"):
                await run_operation()
        assert await read_newest_offset(log.etcd) == 0
    result = await restore(log, tmp_path)
    assert result == (len(log.get_expected_rows()), await read_newest_offset(log.etcd), {})
    await log.delete_user("user-2")
    assert await restore(log, tmp_path, force=True) == result
    assert await read_events(log) == get_expected_events(log)


async def test_concurrent_restores_and_maintenance_save_each_event_once(log, tmp_path, manifest):
    restores = asyncio.gather(*(restore(log, tmp_path) for _ in range(3)))
    while not (await asyncio.wait([restores], timeout=0.02))[0]:
        await log.compact_log()
        await log.collect_garbage()
    assert {result.event_count for result in await restores} == {len(log.get_expected_rows())}
    assert await read_events(log) == get_expected_events(log)


async def test_skip_damaged_restores_the_intact_blocks_and_counts_the_rest(log, tmp_path, manifest):
    hides, _, first_events, second_events, _ = (tmp_path / file.name for file in manifest.files)
    flip_bit(first_events)
    with pytest.raises(CorruptFileError, match=f"{first_events.name} .* --skip-damaged"):
        await restore(log, tmp_path)
    hides.unlink()
    second_events.unlink()
    with pytest.raises(InterruptedError):
        await restore(log, tmp_path, stop_after(3), skip_damaged=True)
    result = await restore(log, tmp_path, skip_damaged=True)
    events, expected_events = await read_events(log), get_expected_events(log)
    assert set(events) < set(expected_events) and 1800 < len(events) == result.event_count < 1980
    expected_losses = {"hide": 1, "event": len(expected_events) - len(events)}
    assert result.lost_counts == check_backup(tmp_path).lost_counts == expected_losses


async def test_force_replaces_only_an_incomplete_restore(log, tmp_path):
    for name in "first", "second":
        await log.append_events(10)
        await back_up(log, tmp_path / name)
    with pytest.raises(InvalidInputError, match="not empty"):
        await restore(log, tmp_path / "first", force=True)
    await empty_log(log)
    with pytest.raises(InterruptedError):
        await restore(log, tmp_path / "first", stop_after(3))
    with pytest.raises(InvalidInputError, match="another backup is incomplete"):
        await restore(log, tmp_path / "second")
    await restore(log, tmp_path / "second", force=True)
    assert await read_events(log) == get_expected_events(log)
