import asyncio
import json
import queue
import random
import shutil
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import msgspec
import pytest

from coengage.core.errors import CoengageError, CorruptFileError
from coengage.log.archive.location import Location
from coengage.log.backup import creation
from coengage.log.backup.manifest import read_backup
from coengage.log.metadata.catalog import SEGMENTS_PREFIX, read_catalog
from tests.support.backups import back_up, check_backup, flip_bit, read_backup_events
from tests.support.cluster import run_cli
from tests.support.waiting import wait_until_async


async def replace_segments(log):
    await log.compact_log()
    await wait_until_async(log.has_only_committed_files, "removal of the replaced segments")


async def test_backup_is_incremental_and_survives_compaction(log, tmp_path, monkeypatch):
    async def compact_after_reading(etcd):
        catalog = await read_catalog(etcd)
        await replace_segments(log)
        return catalog

    await log.append_events(1000)
    await log.compact_log()
    await log.append_events(10)
    merged_path, unmerged_path = (tmp_path / file.name for file in (await back_up(log, tmp_path)).files)
    (tmp_path / "notes.txt").write_text("unrelated")
    inode = merged_path.stat().st_ino
    await log.append_events(10)
    monkeypatch.setattr(creation, "read_catalog", compact_after_reading)
    await back_up(log, tmp_path)
    assert merged_path.stat().st_ino == inode and (tmp_path / "notes.txt").exists() and not unmerged_path.exists()
    assert read_backup_events(tmp_path) == log.get_expected_rows()


async def test_backup_holds_no_deleted_user(log, tmp_path):
    await log.append_events(1000)
    await log.append_events(5, user_id="private-user")
    await log.compact_log()
    await log.append_events(5, user_id="private-user")
    await back_up(log, tmp_path)
    (tmp_path / "tmp12345678.partial").write_text("private-user")  # As a killed backup leaves it.
    await log.append_events(5, user_id="private-user")
    await log.delete_user("private-user")
    await log.append_events(1, user_id="private-user", timestamp=1)  # A late retry.
    manifest = await back_up(log, tmp_path)
    assert read_backup_events(tmp_path) == log.get_expected_rows()
    assert not any(file.segment.first_user_id_offset for file in manifest.files)
    assert not [path for path in tmp_path.iterdir() if b"private-user" in path.read_bytes()]
    assert (await back_up(log, tmp_path)).files == manifest.files


@pytest.mark.parametrize("damage_file", [flip_bit, lambda path: path.write_bytes(b""), lambda path: path.unlink()])
async def test_next_backup_repairs_each_file(log, tmp_path, damage_file):
    await log.append_events(1000)
    await log.append_events(1, user_id="other-user")
    await log.delete_user("user-1")
    for index in range(3):
        name = (await back_up(log, tmp_path)).files[index].name
        damage_file(tmp_path / name)
        assert check_backup(tmp_path).damaged_names == [name]
    for pattern in "*.json", "*.coengage-manifest":
        await back_up(log, tmp_path)
        assert check_backup(tmp_path).damaged_names == []
        damage_file(*tmp_path.glob(pattern))
        assert read_backup_events(tmp_path) == log.get_expected_rows()


@pytest.mark.parametrize("is_merged", [False, True])
async def test_backup_replaces_one_of_release_0_4_0(log, tmp_path, is_merged):
    directory = shutil.copytree(Path(__file__).with_name("backup_0_4_0"), tmp_path / "backup")
    path = directory / "coengage-backup.json"
    for _ in range(20):  # The offsets of unmerged segments are revisions, which must exceed the merged offsets.
        await log.etcd.put("/log/test-padding", b"")
    for file in read_backup(Location(str(directory))).manifest.files:
        for address in log.addresses:
            content = (directory / file.name).read_bytes()
            await log.files.put(address, file.segment.get_file(log.addresses), [content], sync=True)
        await log.etcd.put(SEGMENTS_PREFIX + file.segment.name, msgspec.msgpack.encode(file.segment))
    fields = {"log_id": await log.etcd.read_cluster_id(), "segments": (await read_catalog(log.etcd)).segments}
    path.write_bytes(msgspec.json.encode(json.loads(path.read_text()) | fields))
    old_paths = set(directory.iterdir())
    await log.append_events(10)
    expected_rows = await log.read_all_rows()
    assert set(log.get_expected_rows()) < set(expected_rows)
    if is_merged:
        await log.compact_log()
    used_paths = {directory / file.name for file in (await back_up(log, directory)).files}
    assert read_backup_events(directory) == expected_rows
    assert (old_paths & set(directory.iterdir())) - used_paths == {path}
    assert old_paths.isdisjoint(used_paths) == is_merged


async def test_no_flipped_bit_changes_a_manifest(log, tmp_path):
    await log.append_events(3)
    manifest = await back_up(log, tmp_path)
    (tmp_path / "coengage-backup.json").unlink()
    (path,) = tmp_path.glob("*.coengage-manifest")
    content = path.read_bytes()
    for bit in range(8 * len(content)):
        path.write_bytes((int.from_bytes(content) ^ 1 << bit).to_bytes(len(content)))
        try:
            assert read_backup(Location(str(tmp_path))).manifest == manifest
        except CorruptFileError as error:
            assert "no intact manifest" in str(error)


async def test_verify_names_the_damage(log, tmp_path):
    assert "holds no backup" in run_cli("backup", tmp_path, "--verify").stderr
    await log.append_events(10)
    (file,) = (await back_up(log, tmp_path)).files
    assert run_cli("backup", tmp_path, "--verify").returncode == 0
    flip_bit(tmp_path / file.name)
    result = run_cli("backup", tmp_path, "--verify", "--json")
    report = json.loads(result.stdout)
    assert (result.returncode, report["damaged_files"], report["lost_records"]) == (1, [file.name], {"event": 10})


async def test_overlapping_and_killed_backups_leave_a_restorable_backup(log, tmp_path, monkeypatch):
    """Three backups at a time advance by single file operations, in random order, while the log changes."""
    arrivals, generator = queue.Queue(), random.Random(0)

    class SteppedLocation(Location):
        def __getattribute__(self, name):
            if name.endswith(("_file", "_files")):
                arrivals.put(permission := Future())
                permission.result(60)
            return super().__getattribute__(name)

    def run_backup():
        try:
            arrivals.put(asyncio.run(back_up(log, tmp_path)))
        except Exception as error:
            arrivals.put(error)

    await log.append_events(100)
    offsets, causes, paused_steps = [(await back_up(log, tmp_path)).offset], [], []
    monkeypatch.setattr(creation, "Location", SteppedLocation)
    monkeypatch.setattr(creation, "_CONCURRENT_COPIES", 1)  # Makes the schedule reproducible.
    with ThreadPoolExecutor(3) as executor:
        while (is_running := len(offsets + causes) < 30) or paused_steps:
            if generator.random() < 0.03:
                await log.append_events(10)
                await (replace_segments(log) if generator.random() < 0.5 else log.delete_user(f"user-{len(offsets)}"))
            if is_running and len(paused_steps) < 3 and generator.random() < 0.07 ** bool(paused_steps):
                executor.submit(run_backup)
            else:
                step = paused_steps.pop(0 if generator.random() < 0.1 else -1)
                step.set_exception(CoengageError("killed")) if generator.random() < 0.02 else step.set_result(None)
            outcome = await asyncio.to_thread(arrivals.get, timeout=60)
            if isinstance(outcome, Future):
                paused_steps.append(outcome)
            elif isinstance(outcome, Exception):
                causes.append(str(outcome).partition(" to ")[0])
            else:
                offsets.append(outcome.offset)
            verification = check_backup(tmp_path)
            assert verification.damaged_names == [] and verification.manifest.offset >= max(offsets)
    assert set(causes) == {"killed", "another backup"} and len(offsets) > 1


async def test_backups_that_always_overlap_erase_a_deleted_user(log, tmp_path, monkeypatch):
    paused_runs = asyncio.Queue()

    async def pause_backup(etcd):
        paused_runs.put_nowait(resumption := asyncio.Event())
        await resumption.wait()
        return await read_catalog(etcd)

    async def start_backup():
        return asyncio.create_task(back_up(log, tmp_path)), await paused_runs.get()

    await log.append_events(10, user_id="deleted")
    await log.append_events(5, user_id="kept")
    file, _ = (await back_up(log, tmp_path)).files
    abandoned_path = Path(shutil.copy(tmp_path / file.name, tmp_path / "tmp12345678.partial"))
    await log.delete_user("deleted")
    monkeypatch.setattr(creation, "read_catalog", pause_backup)
    task, resumption = await start_backup()
    for _ in range(4):
        next_run = await start_backup()
        resumption.set()
        with pytest.raises(CoengageError, match="another backup"):
            await task
        assert check_backup(tmp_path).damaged_names == []
        task, resumption = next_run
    remaining_paths = [path for path in (tmp_path / file.name, abandoned_path) if path.exists()]
    resumption.set()
    await task
    assert (remaining_paths, check_backup(tmp_path).damaged_names) == ([], [])
