"""The archive on S3 and in a directory, with real storage nodes."""

import pyarrow as pa
import pytest

from coengage.cli.node_files import override_config
from coengage.core.errors import UnavailableError
from coengage.core.slots import compute_slot
from coengage.log.archive import archiver
from coengage.log.archive.bundle import read_index
from coengage.log.archive.location import Location
from coengage.log.archive.state import ArchiveState
from coengage.log.backup import creation, restoration
from coengage.log.metadata.catalog import BUNDLES_PREFIX, read_catalog
from coengage.log.metadata.epoch import CommitRejectedError
from coengage.log.read.cut import open_cut
from coengage.log.read.user_events import read_user_events
from coengage.roles.server.app import user_routes
from tests.support.archived_log import ALL_OFFSETS, open_empty_log
from tests.support.backups import back_up, restore
from tests.support.event_log import FUTURE_MS, LEADER_KEY, convert_to_tuples, read_cut
from tests.support.waiting import wait_until_async


@pytest.fixture(scope="module", params=["s3", "directory"])
def archive_url(request, s3_server, tmp_path_factory):
    return s3_server.get_url("archive") if request.param == "s3" else str(tmp_path_factory.mktemp("archive") / "new")


async def test_covered_events_move_with_their_descriptors_and_totals(log, monkeypatch):
    monkeypatch.setattr(archiver, "MAX_MERGED_BYTES", 1)
    offsets = [await log.append_merged_events(row_count) for row_count in (3000, 100, 1000)]
    live_offset = await log.append_merged_events(10, backfill=False)
    await log.writer.append_hides(["hidden"])
    totals = [segment.committed_rows for segment in (await read_catalog(log.etcd)).event_segments]
    assert await log.maintain_archive(retained_offset=0) is None
    assert await log.list_archived_names() == set()
    assert await log.maintain_archive(retained_offset=offsets[2] - 1) is None
    [bundle] = (await read_catalog(log.etcd)).bundles
    assert (bundle.first_offset, bundle.last_offset, bundle.row_count) == (offsets[0], offsets[1], 3100)
    assert bundle.committed_rows == (3100, (totals[0].checksum + totals[1].checksum) % 2**64)
    await log.maintain_archive()
    assert [segment.last_offset for segment in (await read_catalog(log.etcd)).event_segments] == [live_offset]
    await wait_until_async(log.has_only_committed_files, "removal of the local copies")
    await log.check_archived_files()
    async with open_cut(log.config, log.etcd, log.leader_condition, 0) as cut:
        for slots in range(256), range(20, 21), range(100, 177):
            assert await read_cut(cut, slots) == log.get_expected_rows(slots)
    assert await log.read_hides() == {"hidden": True}


async def test_erasure_reaches_the_archive_and_waits_for_a_build(log, monkeypatch):
    async def is_purged():
        await log.compact_log(ALL_OFFSETS)
        await log.maintain_archive(retained_offset=0)
        segments = (await read_catalog(log.etcd)).history_segments
        return sum(segment.row_count for segment in segments) == len(log.get_expected_rows())

    monkeypatch.setattr(archiver, "MAX_MERGED_BYTES", 1)
    await log.append_merged_events(100, user_id="user-1")  # This segment becomes empty.
    await log.append_merged_events(100, user_id="user-2")
    bundles = [await log.add_bundle(2000), await log.add_bundle(1000, user_id="user-2")]
    await log.append_merged_events(5, user_id="user-1", backfill=False)
    async with open_cut(log.config, log.etcd, log.leader_condition, 0) as cut:
        expected_rows = log.get_expected_rows()
        await log.delete_user("user-1")
        await log.append_events(1, user_id="user-1", timestamp=FUTURE_MS)
        await wait_until_async(is_purged, "the purge")
        assert await read_cut(cut) == expected_rows
    for _ in range(2):
        await log.compact_log(ALL_OFFSETS)
    await wait_until_async(log.has_only_committed_files, "removal of the replaced local files")
    assert await log.count_pending_deletions() == 1  # The archive still has the files that the cut pinned.
    await log.finish_erasure()
    assert "user-1" not in await log.check_archived_files()
    purged, unaffected = (await read_catalog(log.etcd)).bundles
    assert (purged.committed_rows, unaffected) == (bundles[0].committed_rows, bundles[1])
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_live_events_stay_on_the_storage_nodes_for_the_seen_duration(log):
    await log.append_merged_events(10, backfill=False)
    serving, events = {"pool_window": "1ms"}, {"weights": {"click": 1, "view": 0}, "seen_durations": {"view": "1d"}}
    assert await log.maintain_archive(config=override_config(log.config, serving=serving, events=events)) is None
    assert (await read_catalog(log.etcd)).bundles == ()

    async def is_archived():
        await log.maintain_archive(config=override_config(log.config, serving=serving))
        return (await read_catalog(log.etcd)).bundles

    await wait_until_async(is_archived, "the move without seen_durations")


async def test_retention_deletes_only_covered_bundles(log):
    first, second = await log.add_bundle(100), await log.add_bundle(100)
    durations = {"build": {"history_window": "1ms"}, "serving": {"pool_window": "1ms"}}
    await log.maintain_archive(config=override_config(log.config, log={"retention": "1h"}, **durations))
    assert (await read_catalog(log.etcd)).bundles == (first, second)

    async def is_expired():
        await log.maintain_archive(
            first.last_offset, override_config(log.config, log={"retention": "1ms"}, **durations)
        )
        return (await read_catalog(log.etcd)).bundles == (second,)

    await wait_until_async(is_expired, "the retention")
    await log.check_archived_files()


async def test_user_events_come_from_every_tier_without_deleted_ones(log):
    async def read_events(after_offset):
        tables = read_user_events(log.config, log.etcd, log.files, "user-1", after_offset)
        return convert_to_tuples(pa.concat_tables([events async for events, _ in tables]))

    offset = await log.append_merged_events(3000)
    await log.add_bundle(3000)
    await log.append_merged_events(3000)
    await log.append_events(20, user_id="user-1")
    slots = range(compute_slot(b"user-1"), compute_slot(b"user-1") + 1)
    for _ in range(2):
        for after_offset in 0, offset:
            rows, expected_rows = (
                await read_events(after_offset),
                log.get_expected_rows(slots, after_offset=after_offset),
            )
            assert sorted(rows) == [row for row in expected_rows if row[0] == "user-1"] != []
            assert rows == sorted(rows, key=lambda row: row[4])
        await log.delete_user("user-1")
        await log.append_events(20, user_id="user-1")


async def test_pages_of_user_events_survive_a_merge_into_the_archive(log, monkeypatch):
    monkeypatch.setattr(user_routes, "_PAGE_EVENT_COUNT", 1)
    await log.append_merged_events(5, user_id="user-1")
    await log.append_events(7, user_id="user-1", backfill=True)
    offset, pages = 0, []
    while offset is not None:
        pages.append(await user_routes.export_user(log, user_routes.UserEventsQuery("user-1", offset)))
        offset = pages[-1].next_offset
        await log.compact_log()
        await log.maintain_archive()
    assert [len(page.events) for page in pages] == [5, 7, 0]
    item_ids = sorted(event.item_id for page in pages for event in page.events)
    assert item_ids == [row[1] for row in log.get_expected_rows()]


async def test_backup_has_its_own_copies_and_a_restore_is_archived_meanwhile(log, tmp_path, monkeypatch):
    async def archive_after_reading(etcd):
        monkeypatch.setattr(creation, "read_catalog", read_catalog)
        catalog = await read_catalog(etcd)
        await log.maintain_archive()
        await wait_until_async(log.has_only_committed_files, "removal of the local copies")
        return catalog

    def interrupt_restore(finished_count, part_count):
        if finished_count == part_count - 1:
            raise InterruptedError

    monkeypatch.setattr(restoration, "_PART_BYTES", 1)
    await log.add_bundle(2000)
    await log.append_merged_events(1000)
    monkeypatch.setattr(creation, "read_catalog", archive_after_reading)
    await back_up(log, tmp_path / "first")
    await log.append_events(500)
    await log.delete_user("user-1")
    await back_up(log, tmp_path / "second")
    async with open_empty_log(log.config) as restored:
        for name in "first", "second":
            with pytest.raises(InterruptedError):
                await restore(restored, tmp_path / name, interrupt_restore, force=True)
            assert await restored.maintain_archive(retained_offset=0) is None
            catalog = await read_catalog(restored.etcd)
            assert (len(catalog.bundles), catalog.event_segments) == (1, [])
        await restore(restored, tmp_path / "second")
        assert "user-1" not in await restored.check_archived_files()
        assert [row[:4] for row in await restored.read_all_rows()] == [row[:4] for row in log.get_expected_rows()]


async def test_foreign_and_nonempty_locations_are_left_alone(log):
    await log.append_merged_events(10)
    await log.archive.write_file("bundle-1/file", b"content")
    assert "is not empty" in await log.maintain_archive()
    await log.archive.write_owner("another")
    assert "belongs to cluster another" in await log.maintain_archive()
    assert await log.list_archived_names() == {"bundle-1/file"}
    assert (await read_catalog(log.etcd)).bundles == ()


async def test_location_that_differs_between_nodes_or_from_the_bundles_is_refused(log, tmp_path):
    def create_config(location):
        return override_config(log.config, log={"archive": location and str(location)})

    await log.append_merged_events(10)
    assert "no valid owner.json" in await log.maintain_archive(config=create_config(tmp_path / "unshared"))
    await log.maintain_archive(retained_offset=0)
    assert "does not see" in await log.maintain_archive(config=create_config(tmp_path / "unshared"))
    assert (await read_catalog(log.etcd)).bundles == ()
    await log.add_bundle(10)
    assert "lacks a file" in await log.maintain_archive(config=create_config(tmp_path / "unmounted"))
    assert "lacks log.archive" in await log.maintain_archive(config=create_config(None))
    assert not (tmp_path / "unmounted").exists()
    await log.archive.write_file("owner.json", b"damaged")
    await log.add_bundle(10)
    await log.check_archived_files()


async def test_write_that_reads_back_differently_fails(log, monkeypatch):
    write_file = Location.write_file
    await log.maintain_archive()
    await log.append_merged_events(10)
    monkeypatch.setattr(Location, "write_file", lambda self, name, content: write_file(self, name, content[::-1]))
    assert "fails its checksum" in await log.maintain_archive()
    assert (await read_catalog(log.etcd)).bundles == ()
    await log.check_archived_files()


async def test_damage_is_reported_and_never_read(log, tmp_path):
    [segment] = await read_index(log.archive, (await log.add_bundle(100)).name)
    content = await log.archive.read_file(segment.name)
    for damaged_content in content[::-1], content[:-1]:
        await log.archive.write_file(segment.name, damaged_content)
        with pytest.raises(UnavailableError, match="checksum"):
            await log.read_all_rows()
        with pytest.raises(UnavailableError, match="checksum"):
            await back_up(log, tmp_path)
    await log.append_merged_events(100)
    assert "missing or truncated" in await log.maintain_archive()
    assert len((await read_catalog(log.etcd)).bundles) == 2
    await log.archive.write_file(segment.name, content)
    assert await log.maintain_archive() is None


async def test_delayed_commit_is_rejected_once_its_files_are_collected(log, monkeypatch):
    async def delay_commit(*arguments):
        delayed_calls.append(arguments)
        raise UnavailableError("timeout")

    delayed_calls = []
    await log.append_merged_events(10)
    with monkeypatch.context() as patch:
        patch.setattr(ArchiveState, "commit_bundle", delay_commit)
        await log.maintain_archive()
    assert await log.list_archived_names() == set()
    with pytest.raises(CommitRejectedError):
        await ArchiveState.commit_bundle(*delayed_calls[0])


async def test_move_of_a_segment_that_an_erasure_has_replaced_is_rejected(log):
    await log.append_merged_events(10, user_id="user-1")
    stale_catalog = await read_catalog(log.etcd)
    await log.delete_user("user-1")
    await log.compact_log()
    leader = archiver.Archiver(log.config, log.etcd, log.leader_condition, log.clock)
    await leader.maintain_archive(stale_catalog, log.addresses, ALL_OFFSETS)
    assert (await log.check_archived_files(), leader.last_error) == (set(), None)


async def test_cut_keeps_a_bundle_that_is_replaced_before_its_name_is_pinned(log, monkeypatch):
    async def erase_after_reading(etcd):
        catalog = await read_catalog(etcd)
        await log.maintain_archive()
        assert catalog.bundles[0] not in (await read_catalog(etcd)).bundles
        return catalog

    await log.prepare_move_and_erasure()
    monkeypatch.setattr("coengage.log.read.cut.read_catalog", erase_after_reading)
    assert await log.read_all_rows() == log.get_expected_rows()


async def test_former_leader_neither_archives_nor_deletes(log):
    await log.maintain_archive()
    await log.append_merged_events(10)
    await log.etcd.put(LEADER_KEY, b"successor")
    await log.archive.write_file("bundle-1/upload", b"of the successor")
    await log.maintain_archive()
    assert await log.list_archived_names() == {"bundle-1/upload"}
    assert (await read_catalog(log.etcd)).bundles == ()


async def test_catalog_that_is_older_than_the_archive_deletes_no_only_copy(log):
    """This is the state after `coengage recover` has continued from an old disk."""
    await log.add_bundle(2000)
    [old_item] = (await log.etcd.range(BUNDLES_PREFIX, prefix=True)).items
    await log.delete_user("user-1")
    await log.finish_erasure()
    expected_rows = log.get_expected_rows()
    await log.add_bundle(1000)
    names = await log.list_archived_names()
    assert old_item.key.removeprefix(BUNDLES_PREFIX) not in names
    await log.etcd.delete(BUNDLES_PREFIX, prefix=True)
    await log.etcd.put(old_item.key, old_item.value)
    await log.maintain_archive()
    assert "is not part of the log" in await log.maintain_archive()
    assert await log.list_archived_names() == names
    assert await log.read_all_rows() == expected_rows
