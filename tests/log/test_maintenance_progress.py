"""Merges and erasure advance, and their status is true, whatever happens to the leader or lies beside the segments."""

import shutil
from types import SimpleNamespace

import pytest

from coengage.cli.node_directories import check_merged_location, list_stray_paths
from coengage.cli.node_files import override_config
from coengage.config import parse_config
from coengage.core.directory_owner import DirectoryOwner
from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.core.files import describe_file
from coengage.core.identity import ClusterIdentity
from coengage.etcd.membership import read_members
from coengage.log.maintenance import compaction, garbage, leaderless, schedule
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.epoch import start_epoch
from coengage.log.metadata.status import read_log_status
from coengage.publication.commands import read_status
from coengage.roles.controller.schedule import FIRST_BUILD_MAX_DELAY, Schedule
from coengage.roles.server.app.health import ClusterState, list_problems
from coengage.roles.server.app.status import read_cluster_status
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.store import FileStore
from tests.support.damaged_log import run_fast_maintenance
from tests.support.event_log import run_in_background, start_maintenance
from tests.support.waiting import wait_until_async


async def wait_until_merged(log):
    async def is_merged():
        return all(segment.is_merged for segment in (await read_catalog(log.etcd)).segments)

    await wait_until_async(is_merged, "the merge")


async def wait_for_problem(log, text):
    """Return all problems."""

    async def find_problems():
        fields = await read_status(log.etcd), await read_members(log.etcd), await read_log_status(log.etcd)
        problems = list_problems(ClusterState(log.config, *fields))
        return any(text in problem.text for problem in problems) and problems

    return await wait_until_async(find_problems, f"the problem {text!r}")


async def test_first_pass_of_a_leader_merges_the_segments_that_are_a_minute_old(log, monkeypatch):
    async def read_later_time(clock):
        now = await read_time(clock)
        return now._replace(earliest_ms=now.earliest_ms + 1000 * 3600 * (schedule.MAX_UNMERGED_PASSES + 1))

    await log.append_events(10)
    read_time = ClusterClock.read_time
    monkeypatch.setattr(schedule, "PASS_INTERVAL", 3600)
    monkeypatch.setattr(ClusterClock, "read_time", read_later_time)
    async with start_maintenance(log):
        await wait_until_merged(log)


async def test_file_of_a_killed_writer_leaves_before_its_epoch_times_out(log, monkeypatch):
    monkeypatch.setattr(garbage, "UNCOMMITTED_FILE_TIMEOUT", 0, raising=False)
    file = describe_file((await start_epoch(log.etcd)).get_next_name("log"), [b"events"])
    await log.files.put(log.addresses[0], file, [b"events"], sync=False)
    await wait_until_async(log.has_only_committed_files, "the deletion by a series of new leaders")


async def test_file_of_a_killed_writer_is_deleted_although_each_leader_runs_two_passes(log, monkeypatch):
    file = describe_file((await start_epoch(log.etcd)).get_next_name("log"), [b"events"])
    await log.files.put(log.addresses[0], file, [b"events"], sync=False)
    for is_file_expected in True, False:
        collector = garbage.GarbageCollector(log.etcd, log.files, ())
        for now in 0, schedule.PASS_INTERVAL:
            monkeypatch.setattr(garbage, "time", SimpleNamespace(monotonic=lambda now=now: now))
            await collector.collect_garbage(await log.list_files())
        assert (file.name in (await log.list_files())[log.addresses[0]]) == is_file_expected


def test_first_build_is_due_by_the_age_of_the_log():
    build_schedule = Schedule(3600)
    build_schedule.observe_log(5, 1000, FIRST_BUILD_MAX_DELAY)
    assert build_schedule.get_build_reason(1000, None, False, False) == "first events"


async def test_storage_node_merges_while_no_controller_leads(log, monkeypatch):
    monkeypatch.setattr(leaderless, "_PASS_INTERVAL", 0.05)
    monkeypatch.setattr(leaderless, "MIN_UNMERGED_COUNT", 5)
    for _ in range(5):
        await log.append_events(10)
    config = override_config(log.config, node={"name": "storage-0"})
    async with run_in_background(leaderless.run_leaderless_merges(config, log.etcd, log.files, "/absent-leader")):
        await wait_until_merged(log)
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_pending_count_includes_the_deletions_since_the_last_pass(log, monkeypatch):
    async def read_served_log_status():
        return (await read_cluster_status(log)).log

    log.get_degradation_cause = lambda: None
    monkeypatch.setattr("coengage.roles.server.app.status._get_transport", lambda _: None)
    async with run_fast_maintenance(log, monkeypatch):
        await wait_until_async(lambda: read_log_status(log.etcd), "the status")
    await log.writer.append_deletions(["first", "second"])
    assert (await read_log_status(log.etcd)).erasure.pending_deletion_count == 2
    assert (await wait_until_async(read_served_log_status, "the status")).erasure is None  # No controller leads.


async def test_repeated_merge_failures_are_a_problem(log, monkeypatch):
    async def fail_merge(*_):
        raise UnavailableError("disk is full")

    monkeypatch.setattr(compaction, "request_merge", fail_merge)
    await log.append_events(10)
    async with run_fast_maintenance(log, monkeypatch):
        await wait_for_problem(log, "merges of the log are failing: disk is full")


async def test_unwritable_merged_directories_are_failing_but_stop_no_write(log, shared_storage):
    paths = [log.config.log.merged_directory / f"storage-{index}" for index in range(3)]
    for path in paths:
        path.rename(path.with_suffix(".saved"))
        path.touch()
    try:
        for path in paths:
            problems = await wait_for_problem(
                log, f"{path.name} is failing: log.merged_directory: disk is not writable"
            )
        assert not any("writes" in problem.stopped_operations for problem in problems)
    finally:
        for path in paths:
            path.unlink()
            shutil.copytree(path.with_suffix(".saved"), path, dirs_exist_ok=True)


async def test_stray_file_is_kept_and_reported_and_stops_no_deletion(log, shared_storage):
    await log.append_events(10)
    await wait_until_async(log.has_only_committed_files, "all copies")
    (path := shared_storage.get_data_directory(0) / "files/log/000000000001-notes.txt~").touch()
    try:
        await log.compact_log()
        await wait_until_async(log.has_only_committed_files, "the deletion of the replaced segment")
        assert list(path.parent.iterdir()) == [path]
        await wait_for_problem(log, str(path))
    finally:
        path.unlink()


def test_segments_in_an_old_merged_directory_are_refused_and_kept(tmp_path):
    old, new = tmp_path / "data/files/merged", tmp_path / "merged/storage"
    node = {"name": "storage", "data_directory": str(tmp_path / "data")}
    config = parse_config({"node": node, "log": {"merged_directory": str(new.parent)}})
    owners = {tmp_path / "data": DirectoryOwner(ClusterIdentity("id"), merged_directory=str(new))}
    (foreign := tmp_path / "data/foreign-1").mkdir(parents=True)
    for directory in old, new:
        directory.mkdir(parents=True)
        (directory / "segment").write_bytes(b"events")
    with pytest.raises(InvalidInputError, match="move the 1 segments"):
        check_merged_location(config, None)
    (new / "segment").unlink()
    assert FileStore(old.parent, 0, {"merged": new}).list_files() == {}
    assert list_stray_paths(owners) == (str(old), str(foreign))
    (old / "segment").rename(new / "segment")
    check_merged_location(config, None)
    assert list_stray_paths(owners) == (str(foreign),)
