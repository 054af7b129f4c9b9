"""Imports on workers, on a log that has other events, deletions and retractions."""

import asyncio
import contextlib
import itertools
import os
import pickle
import threading

import pyarrow as pa
import pytest

from coengage.core.errors import InvalidInputError
from coengage.core.write_ids import generate_write_id
from coengage.events.checksum import CHECKSUM_MODULUS, hash_events
from coengage.events.read_options import ReadOptions
from coengage.events.tables import ReadReport, read_event_table, read_source
from coengage.log.archive.bundle import expand_bundles
from coengage.log.archive.import_marks import read_import_marks
from coengage.log.archive.location import Location
from coengage.log.backup.creation import back_up_log
from coengage.log.backup.restoration import BackupReader, restore_log
from coengage.log.imports import importer as importer_module
from coengage.log.imports import service, worker_pool
from coengage.log.imports.access import check_paths
from coengage.log.imports.importer import plan_bundles
from coengage.log.imports.inputs import list_import_files, list_stored_inputs, open_import_file
from coengage.log.imports.jobs import ImportOptions, ImportRequest, JobInput, cancel_job
from coengage.log.imports.messages import ListedFile
from coengage.log.metadata.catalog import read_catalog
from coengage.log.metadata.recovery import give_up_segments
from coengage.log.read import reader
from coengage.log.read.cut import open_cut
from coengage.log.read.retractions import EventRange
from coengage.log.read.user_events import read_user_events
from coengage.log.write.origin import WriteOrigin
from coengage.log.write.user_scan import UserScan
from coengage.roles.controller import aggregate_update
from tests.support.archived_log import intercept_steps
from tests.support.cluster_storage import StorageCluster
from tests.support.damaged_log import run_fast_maintenance, wait_for_damaged_names
from tests.support.event_log import FUTURE_MS, open_log
from tests.support.importing_log import open_importer, pause_calls
from tests.support.s3 import run_s3_server
from tests.support.waiting import wait_until_async

SEGMENT_ROW_COUNT = 5000


@pytest.fixture
async def importer(log, tmp_path):
    async with open_importer(log, tmp_path) as importer:
        yield importer


@contextlib.asynccontextmanager
async def pause_before_commit(importer, monkeypatch, *tables):
    """Import `tables`. The block runs after the workers have written them, and before their commit."""
    import_id = await importer.start_import(*map(importer.write_file, tables))
    async with importer.run_leader():
        async with pause_calls(monkeypatch, importer_module, "check_visibility") as is_waiting:
            await asyncio.wait_for(is_waiting.wait(), 60)
            yield import_id
        status = await importer.wait_for_status(import_id)
    for events in tables if status.state == "finished" else ():
        importer.log.record_events(events, status.offset, backfill=True)


async def test_bundle_has_the_offset_of_its_commit_and_the_totals_of_its_files(log, importer, monkeypatch):
    tables = [log.generate_events(SEGMENT_ROW_COUNT) for _ in range(3)]
    async with pause_before_commit(importer, monkeypatch, *tables):
        await importer.maintain_archive()  # Its sweep must leave the uncommitted files.
        earlier_offset = await log.append_events(10)
    [bundle] = (await read_catalog(log.etcd)).bundles
    assert earlier_offset < bundle.first_offset == bundle.last_offset
    assert len(await expand_bundles(log.archive, [bundle])) == len(tables)
    checksum = sum(int(hash_events(events).sum()) for events in tables) % CHECKSUM_MODULUS
    assert bundle.committed_rows == (3 * SEGMENT_ROW_COUNT, checksum)
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_readers_of_a_build_share_a_bundle_and_read_each_row_once(log, importer, monkeypatch):
    monkeypatch.setattr(aggregate_update, "_SHARE_FACTOR", 3000)
    await log.append_events(10)
    await importer.import_events(*(log.generate_events(SEGMENT_ROW_COUNT) for _ in range(7)))
    await importer.import_events(log.generate_events(10))
    async with open_cut(log.config, log.etcd, log.leader_condition, 0) as cut:
        readers = aggregate_update._create_readers(cut)
        tables = [await asyncio.to_thread(pa.concat_tables, read_rows(range(256))) for read_rows in readers]
        expected = await asyncio.to_thread(pa.concat_tables, cut.read_rows(range(256)))
    assert sorted(map(len, tables)) == [10, 10, *(count * SEGMENT_ROW_COUNT for count in (2, 2, 3))]
    assert sorted(hash_events(pa.concat_tables(tables))) == sorted(hash_events(expected))


def test_downloaded_file_is_read_without_further_requests(tmp_path):
    (path := tmp_path / "events.csv").write_text("user_id,item_id\nana,tent\n")
    [source] = list_stored_inputs([str(path)], ReadOptions())
    source = open_import_file(ListedFile(b"", source.size, b"", pickle.dumps(source)), may_download=True)
    path.unlink()
    [events] = read_source(source, ReadOptions(), None, 0, ReadReport())
    assert events["item_id"].to_pylist() == ["tent"]


def test_worker_reads_all_files_with_one_client_of_its_own_environment(tmp_path, monkeypatch):
    with run_s3_server(tmp_path) as server:
        for name in "ab":
            Location(server.get_url("lake")).write_file(f"{name}.csv", f"user_id,item_id\nana,{name}\n".encode())
        with monkeypatch.context() as patch:
            patch.setenv("AWS_ENDPOINT_URL", f"http://{server.address.replace('127.0.0.1', 'localhost')}")
            files = list_import_files(JobInput(ImportRequest(["s3://bucket/lake"], ImportOptions(), ""), ("click",)))
        first, second = (open_import_file(file, may_download=True) for file in files)
    assert first.filesystem is second.filesystem and b"localhost" not in pickle.dumps(first.filesystem)
    assert (first.sample[-2:], second.sample[-2:]) == (b"a\n", b"b\n")


async def test_large_file_becomes_several_segments_with_its_values(log, importer):
    path, row_count = importer.directory / "events.csv", 600_000
    path.write_text(
        "user_id,item_id,value\n" + "".join(f"{row},item-{row},{row % 3 or ''}\n" for row in range(row_count))
    )
    assert (await importer.run_import(value_column="value")).accepted == row_count
    segments = await expand_bundles(log.archive, (await read_catalog(log.etcd)).bundles)
    assert len(segments) > 1
    rows = await reader.SegmentReader(log.files, log.addresses, range(256), archive=log.archive).read_rows(segments)
    expected = read_event_table(path, ReadOptions(value_column="value")).select(["user_id", "item_id", "value"])
    assert rows.select(expected.column_names).sort_by("user_id") == expected.sort_by("user_id")


async def test_merges_bundles_and_erasure_keep_the_offset_ranges_disjoint(log, importer):
    for _ in range(2):
        await log.append_events(10, user_id="deleted", backfill=True)
        await log.append_events(100, backfill=True)
        tables = log.generate_events(SEGMENT_ROW_COUNT), log.generate_events(10, "deleted")
        await importer.import_events(*tables)
    await log.append_merged_events(100)
    assert len((await read_catalog(log.etcd)).event_segments) == 3
    await log.delete_user("deleted")
    await log.finish_erasure()
    for _ in range(3):
        await importer.maintain_archive()
    segments = (await read_catalog(log.etcd)).history_segments
    assert [segment.is_imported for segment in segments] == [False, True, False, True, False]
    assert all(first.last_offset < second.first_offset for first, second in itertools.pairwise(segments))
    assert "deleted" not in await log.check_archived_files()
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_erasure_pass_alternates_between_local_segments_and_imported_bundles(log, importer):
    for _ in range(2):
        await log.append_merged_events(10, user_id="deleted", backfill=False)  # Live events stay on the storage nodes.
        await importer.import_events(log.generate_events(100), log.generate_events(10, "deleted"))
    await log.delete_user("deleted")
    await log.finish_erasure()
    catalog = await read_catalog(log.etcd)
    assert [segment.row_count for segment in catalog.history_segments] == [0, 100, 0, 100]
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_workers_omit_deleted_events_but_count_them(log, importer):
    await log.delete_user("deleted")
    old, new = (log.generate_events(10, "deleted", timestamp=timestamp) for timestamp in (10**12, FUTURE_MS))
    await importer.import_events(old, new)
    [bundle] = (await read_catalog(log.etcd)).bundles
    assert (bundle.row_count, bundle.committed_rows.row_count) == (10, 20)
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_deletion_before_the_commit_stays_pending_until_the_bundle_is_purged(log, importer, monkeypatch):
    tables = log.generate_events(SEGMENT_ROW_COUNT), log.generate_events(10, "deleted", timestamp=10**12)
    async with pause_before_commit(importer, monkeypatch, *tables):
        await log.delete_user("deleted")
        for _ in range(4):  # A whole pass, which can't see the bundle.
            await log.compact_log(1 << 60)
            await importer.maintain_archive()
        assert await log.count_pending_deletions() == 1
    assert await log.read_all_rows() == log.get_expected_rows()
    assert await log.count_pending_deletions() == 1
    await log.finish_erasure()
    assert "deleted" not in await log.check_archived_files()
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_deletion_lists_the_future_events_of_a_bundle_that_is_committed_after_its_scan(
    log, importer, monkeypatch
):
    async def scan_and_import(*arguments):
        result = await find_events(*arguments)
        if not (await read_catalog(log.etcd)).bundles:
            await importer.run_import(importer.write_file(events))
        return result

    events, find_events = log.generate_events(10, "deleted", timestamp=FUTURE_MS), UserScan.find_events
    monkeypatch.setattr(UserScan, "find_events", scan_and_import)
    write_id = generate_write_id((await log.clock.read_time()).latest_ms + 30_000)  # Otherwise the import would wait.
    await log.writer.append_deletions(["deleted"], origin=WriteOrigin(write_id=write_id))
    assert (await importer.run_import(importer.write_file(events))).accepted == len(events)
    assert await log.read_all_rows() == []


async def test_repeated_file_is_saved_again_only_if_it_has_changed_or_was_retracted(log, importer):
    async def import_directory():
        status = await importer.run_import(importer.directory, first_path)
        return status.accepted, status.repeated_file_count

    offset = await importer.import_events(log.generate_events(10))
    [first_path] = importer.directory.iterdir()
    assert (await importer.run_import()).offset == offset
    second_path = importer.write_file(log.generate_events(20))
    assert await import_directory() == (20, 1)
    assert await import_directory() == (0, 2)
    os.utime(second_path, (1, 1))
    assert await import_directory() == (20, 1)
    await log.writer.append_retraction(EventRange(last_offset=offset, backfill_only=True), is_undo=False)
    assert len(await log.read_all_rows()) == 40
    assert await import_directory() == (10, 1)
    assert len(await log.read_all_rows()) == 50


async def test_repeated_import_restores_a_segment_that_was_given_up(log, importer, monkeypatch):
    offset = await importer.import_events(*(log.generate_events(SEGMENT_ROW_COUNT) for _ in range(2)))
    segment, _ = await expand_bundles(log.archive, (await read_catalog(log.etcd)).bundles)
    await log.archive.delete_file(segment.name)
    async with run_fast_maintenance(log, monkeypatch):
        await wait_for_damaged_names(log, [segment.name])
        await give_up_segments(log.etcd, log.files, log.addresses, [segment.name])
        await wait_for_damaged_names(log, [])
    assert [row[4] for row in await log.read_all_rows()] == [offset] * SEGMENT_ROW_COUNT
    assert (await importer.run_import()).accepted == 2 * SEGMENT_ROW_COUNT
    assert {row[:4] for row in await log.read_all_rows()} == {row[:4] for row in log.get_expected_rows()}


@pytest.mark.parametrize("step_count", range(1, 24, 2))
async def test_new_leader_saves_each_file_once(log, importer, monkeypatch, step_count):
    async def count_step():
        nonlocal step_count
        if (step_count := step_count - 1) == 0:
            is_reached.set()
            await asyncio.sleep(0.01)

    monkeypatch.setattr(importer_module, "_MIN_TASK_BYTES", 1)
    tables, is_reached = [log.generate_events(100) for _ in range(2)], asyncio.Event()
    import_id = await importer.start_import(*map(importer.write_file, tables))
    with monkeypatch.context() as patch:
        intercept_steps(patch, count_step)
        async with importer.run_leader():
            await asyncio.wait_for(is_reached.wait(), 60)
    async with importer.run_leader():
        status = await importer.wait_for_status(import_id)
    assert (status.state, status.accepted, status.repeated_file_count) == ("finished", 200, 0)
    expected = sorted(tuple(event.values()) for event in pa.concat_tables(tables).to_pylist())
    assert [row[:4] for row in await log.read_all_rows()] == expected
    await log.delete_user("unknown")
    await log.finish_erasure()  # It waits for the abandoned uploads.
    await log.check_archived_files()


async def test_cancelled_import_commits_nothing_and_leaves_no_file(log, importer, monkeypatch):
    async def is_clean():
        await importer.maintain_archive()
        return not await log.list_archived_names() and not await read_import_marks(log.etcd)

    async with pause_before_commit(importer, monkeypatch, log.generate_events(10)) as import_id:
        assert (await cancel_job(log.etcd, import_id)).error == "the import was cancelled"
        assert await log.list_archived_names()
    await wait_until_async(is_clean, "the removal of the files")
    assert await log.read_all_rows() == []


async def test_stalled_task_is_repeated(log, importer, monkeypatch):
    def stall_first_read(*arguments):
        monkeypatch.undo()
        has_finished.wait()
        yield from ()

    has_finished = threading.Event()
    monkeypatch.setattr(worker_pool, "TASK_TIMEOUT", 2)
    monkeypatch.setattr(service, "read_import_files", stall_first_read)
    try:
        await importer.import_events(log.generate_events(10))
    finally:
        has_finished.set()
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_import_waits_for_the_archive(log, importer):
    import_id = await importer.start_import(importer.write_file(log.generate_events(10)))
    await log.archive.delete_file("owner.json")
    async with importer.run_leader():
        status = await importer.wait_for_status(import_id, lambda status: status.error)
        assert status.state == "running" and "owner.json" in status.error
        await importer.maintain_archive()
        assert (await importer.wait_for_status(import_id)).accepted == 10


@pytest.mark.parametrize(
    "content",
    [b"user_id,item_id,event_type\n1,2,click\n3,4,swipe\n", b"a,b\n1,2\n", b"PAR1 truncated", b"\x1f\x8b damaged"],
)
async def test_invalid_file_gets_the_error_of_an_ordinary_import(log, importer, content):
    (importer.directory / "events.csv").write_bytes(content)
    with pytest.raises(InvalidInputError) as error:
        read_event_table(importer.directory, event_types=list(log.config.events.weights))
    status = await importer.run_import()
    assert (status.state, status.error, status.accepted) == ("failed", str(error.value), 0)


async def test_status_has_the_columns_and_the_skipped_rows(importer):
    (importer.directory / "events.csv").write_text("who,item_id\n1,2\n,3\n")
    status = await importer.run_import(user_column="who", skip_invalid_rows=True)
    assert (status.accepted, [*status.skipped_causes.values()]) == (1, [1])
    assert status.columns == [{"user_id": "who", "item_id": "item_id"}]


async def test_repeated_import_saves_the_skipped_rows_of_an_added_event_type(log, importer):
    (importer.directory / "events.csv").write_text("user_id,item_id,event_type\n1,2,click\n3,4,swipe\n")
    assert (await importer.run_import(skip_invalid_rows=True)).accepted == 1
    assert (await importer.run_import(skip_invalid_rows=True)).repeated_file_count == 1
    assert (await importer.run_import(skip_invalid_rows=True, event_types=("click", "swipe"))).accepted == 2


@pytest.mark.parametrize("name", ["secret.csv", "absent.csv"])
async def test_caller_learns_nothing_about_a_file_that_it_cannot_read(importer, monkeypatch, name):
    monkeypatch.setattr(worker_pool, "RETRY_DELAYS", (0.01,))
    (importer.directory / "secret.csv").write_text("user_id,item_id\nkey,value\n")
    status = await importer.run_import(importer.directory / name, access_digest="")
    assert (status.state, status.total_bytes, status.columns) == ("failed", 0, [])
    assert "it does not see the same files as the command" in status.error


async def test_file_that_is_replaced_after_the_listing_is_not_read(log, importer, monkeypatch):
    monkeypatch.setattr(worker_pool, "RETRY_DELAYS", (0.01,))
    import_id = await importer.start_import(path := importer.write_file(log.generate_events(10)))
    async with importer.run_leader():
        async with pause_calls(monkeypatch, importer_module, "create_import_mark") as is_waiting:
            await asyncio.wait_for(is_waiting.wait(), 60)
            importer.write_file(log.generate_events(10)).replace(path)
        status = await importer.wait_for_status(import_id)
    assert status.accepted == 0 and "is not the file that the command has read" in status.error


def test_paths_name_no_keys_and_no_other_endpoint():
    query = "?scheme=http&endpoint_override=127.0.0.1:1"
    for paths in ["/lake"], ["s3://lake/day=?/*"], [f"s3://lake{query}"]:
        check_paths(paths, f"s3://archive{query}")
    mixed_urls = ["s3://lake", f"s3://lake{query}"]
    for paths in ["lake"], ["/lake", "s3://lake"], ["s3://key:secret@lake"], [f"s3://lake{query}0"], mixed_urls:
        with pytest.raises(InvalidInputError):
            check_paths(paths, f"s3://archive{query}")


async def test_export_can_resume_only_after_a_whole_bundle(log, importer, monkeypatch):
    monkeypatch.setattr(reader, "_GROUP_BYTES", 1)
    offset = await importer.import_events(*(log.generate_events(SEGMENT_ROW_COUNT, "user") for _ in range(2)))
    pages = [(len(events), end) async for events, end in read_user_events(log.config, log.etcd, log.files, "user")]
    assert pages == [(SEGMENT_ROW_COUNT, 0), (SEGMENT_ROW_COUNT, offset)]


async def test_restored_backup_has_the_imported_events(log, importer, tmp_path):
    destination = str(tmp_path / "backup")
    await log.append_events(10)
    retracted_offset = await importer.import_events(log.generate_events(10))
    await importer.import_events(log.generate_events(SEGMENT_ROW_COUNT), log.generate_events(10, "deleted"))
    await back_up_log(log.config, destination, lambda *_: None)
    await log.delete_user("deleted")
    await log.writer.append_retraction(EventRange(retracted_offset, retracted_offset), is_undo=False)
    await back_up_log(log.config, destination, lambda *_: None)
    with contextlib.ExitStack() as stack:
        storage = await asyncio.to_thread(stack.enter_context, StorageCluster(tmp_path / "restored", node_count=1))
        await restore_log(storage.config, BackupReader(destination), lambda *_: None)
        async with open_log(storage.config) as restored:
            rows = await restored.read_all_rows()
    assert [row[:4] for row in rows] == [row[:4] for row in log.get_expected_rows() if row[4] != retracted_offset]


@pytest.mark.parametrize("sizes", [[0], [100] * 5000, [14 << 20] * 10_000, [1, 5 << 30, 1, 5 << 30]])
def test_plan_has_each_file_once_in_bounded_bundles(sizes):
    files = [ListedFile(str(index).encode(), size, b"", b"") for index, size in enumerate(sizes)]
    bundles = plan_bundles(files, thread_count=8)
    assert [file for tasks in bundles for task in tasks for file in task] == files
    for bundle_sizes in ([file.size for task in tasks for file in task] for tasks in bundles):
        assert len(bundle_sizes) <= 16_384 and sum(bundle_sizes) - max(bundle_sizes) < 3 << 30
