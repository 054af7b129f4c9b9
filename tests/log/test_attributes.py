"""Attribute records in the log, against a dict of what was acknowledged."""

import asyncio
import random

import msgspec
import pytest

from coengage.core.clock import read_clock
from coengage.core.errors import InvalidEventError, InvalidInputError, UnavailableError
from coengage.core.results import Item
from coengage.events.attributes import MAX_ATTRIBUTE_COUNT
from coengage.events.item_decoding import decode_items
from coengage.events.item_validation import create_attribute_rows
from coengage.log.backup import restoration
from coengage.log.maintenance import compaction_plan
from coengage.log.metadata.attribute_names import mark_names_idle, read_names, release_idle_names
from coengage.log.metadata.catalog import read_catalog
from coengage.log.read import reader as reader_module
from coengage.log.read.cut import read_newest_offset
from coengage.log.read.item_reader import read_hidden_items, read_item
from coengage.log.tail.attributes import AttributeTail
from coengage.log.write.origin import WriteOrigin
from coengage.log.write.quorum import QuorumUploader
from coengage.log.write.writer import LogWriter
from tests.support.backups import back_up, empty_log, restore


def upsert_items(writer, items, **options):
    return writer.append_attributes(create_attribute_rows(decode_items(msgspec.json.encode(items), "")), **options)


async def upsert_random_items(log, expected_values, generator, row_count):
    items = []
    for _ in range(row_count):
        item_id, names = f"é{generator.randrange(1500)}", generator.sample(["a", "b", "c"], generator.randint(1, 3))
        attributes = {name: generator.sample("uvwxyz", generator.randrange(3)) for name in names}
        expected_values |= {(item_id, name): values for name, values in attributes.items()}
        items.append({"item_id": item_id} | attributes)
    await upsert_items(log.writer, items)


class Replica:
    def __init__(self, log, offset=0, values=()):
        """A version has the `values` up to `offset`."""
        self._log, self._tail, self._values = log, AttributeTail(log.reader, offset), dict(values)

    async def read_values(self, is_interrupted=False):
        async def apply_rows(rows):
            self._values |= {(row["item_id"], row["attribute"]): row["values"] for row in rows.to_pylist()}
            if is_interrupted:
                raise UnavailableError("injected failure")

        await self._tail.apply_records(await read_catalog(self._log.etcd), apply_rows, is_bulk=False)
        return self._values


async def test_tails_and_replays_see_the_last_values_and_merges_bound_the_log(log, monkeypatch):
    monkeypatch.setattr(compaction_plan, "MAX_MERGED_BYTES", 50_000)
    monkeypatch.setattr(compaction_plan, "MAX_OLD_SEGMENT_BYTES", 80_000)  # Less than the records in force.
    monkeypatch.setattr(reader_module, "_GROUP_BYTES", 20_000)
    expected_values, generator, replica = {}, random.Random(0), Replica(log)
    for _ in range(20):
        version = Replica(log, (await read_catalog(log.etcd)).revision, expected_values)
        await upsert_random_items(log, expected_values, generator, 5)
        assert await replica.read_values() == expected_values
        await upsert_random_items(log, expected_values, generator, 800)
        for _ in range(2):
            await log.compact_log()
        assert await Replica(log).read_values() == await version.read_values() == expected_values
    assert await replica.read_values() == expected_values
    catalog = None
    while catalog != (catalog := (await read_catalog(log.etcd)).segments):
        await log.compact_log()
    assert len(catalog) > 1 and sum(segment.row_count for segment in catalog) < 3 * len(expected_values)
    assert await read_newest_offset(log.etcd) == 0  # Attributes start no build.


@pytest.mark.parametrize("compaction_count", [0, 2])
async def test_interrupted_replay_ends_with_the_last_values(log, monkeypatch, compaction_count):
    monkeypatch.setattr(reader_module, "_GROUP_BYTES", 20_000)
    expected_values, generator, replica = {}, random.Random(0), Replica(log)
    for _ in range(2):
        for _ in range(3):
            await upsert_random_items(log, expected_values, generator, 800)
        with pytest.raises(UnavailableError):
            await replica.read_values(is_interrupted=True)
    for _ in range(compaction_count):
        await log.compact_log()
    assert await replica.read_values() == expected_values


@pytest.mark.parametrize("part_bytes", [1, 1 << 30])
async def test_restore_keeps_the_last_values_and_the_names(log, tmp_path, monkeypatch, part_bytes):
    monkeypatch.setattr(restoration, "_PART_BYTES", part_bytes)
    expected_values, generator = {}, random.Random(0)
    await log.append_events(100)
    await log.delete_user("user-1")
    for row_count in (2000, 3, 700, 700):
        await upsert_random_items(log, expected_values, generator, row_count)
        if row_count == 3:
            await log.compact_log()
        await back_up(log, tmp_path)
    await empty_log(log)
    assert (await restore(log, tmp_path)).event_count == len(log.get_expected_rows())
    assert await Replica(log).read_values() == expected_values
    with pytest.raises(InvalidInputError, match="at most 32 attribute names"):
        await upsert_items(log.writer, [{"item_id": 1} | {f"n{index}": 1 for index in range(MAX_ATTRIBUTE_COUNT - 2)}])


async def test_backup_that_meets_a_sweep_loses_no_attribute(log, tmp_path, monkeypatch):
    monkeypatch.setattr(compaction_plan, "MAX_OLD_SEGMENT_BYTES", 1)
    await upsert_items(log.writer, [{"item_id": "i", "a": "old"}])
    await log.compact_log()
    get_file = type(log.files).get

    async def get_after_sweep(*arguments, **options):
        monkeypatch.setattr(type(log.files), "get", get_file)
        await upsert_items(log.writer, [{"item_id": "i", "a": "a longer value"}])
        for _ in range(2):
            await log.compact_log()
        while not await log.has_only_committed_files():
            await asyncio.sleep(0.05)
        return await get_file(*arguments, **options)

    monkeypatch.setattr(type(log.files), "get", get_after_sweep)
    await back_up(log, tmp_path)
    await empty_log(log)
    await restore(log, tmp_path)
    assert await Replica(log).read_values() == {("i", "a"): ["a longer value"]}


async def test_concurrent_writers_share_the_limit_of_names(log):
    async with LogWriter(log.config, log.etcd, log.files) as other_writer:
        writes = [
            upsert_items(writer, [{"item_id": 1} | {f"{prefix}{index}": 1 for index in range(20)}])
            for prefix, writer in (("a", log.writer), ("b", other_writer))
        ]
        results = await asyncio.gather(*writes, return_exceptions=True)
    assert set(map(type, results)) == {int, InvalidEventError}
    assert len(await Replica(log).read_values()) == 20


def create_wide_item(prefix, name_count=MAX_ATTRIBUTE_COUNT, value=1):
    return [{"item_id": 1} | {f"{prefix}{index}": value for index in range(name_count)}]


async def test_failed_upsert_and_removal_use_no_name(log, monkeypatch):
    async def fail_upload(*_):
        raise UnavailableError("injected failure")

    with monkeypatch.context() as patch, pytest.raises(UnavailableError):
        patch.setattr(QuorumUploader, "upload_file", fail_upload)
        await upsert_items(log.writer, create_wide_item("failed"))
    await upsert_items(log.writer, create_wide_item("removed", value=None))
    await upsert_items(log.writer, create_wide_item("saved"))


async def test_batch_with_too_many_names_fails_no_other_batch_of_its_commit(log):
    writes = [upsert_items(log.writer, create_wide_item(*arguments)) for arguments in (("a", 20), ("b", 20), ("c", 12))]
    assert list(map(type, await asyncio.gather(*writes, return_exceptions=True))) == [int, InvalidEventError, int]


async def test_build_releases_only_names_without_values_at_its_cut_and_since(log):
    await upsert_items(log.writer, [{"item_id": 1, "kept": 1, "removed": 1, "returning": 1}])
    await mark_names_idle(log.etcd, "build")
    await upsert_items(log.writer, [{"item_id": 1, "removed": None, "returning": 2, "new": 1}])
    await release_idle_names(log.etcd, "earlier-build", [])
    await release_idle_names(log.etcd, "build", ["kept"])
    assert (await read_names(log.etcd)).value.names == {"kept", "returning", "new"}
    await upsert_items(log.writer, [{"item_id": 1, "removed": 1}])  # This writer has cached the earlier names.
    assert "removed" in (await read_names(log.etcd)).value.names


async def test_stalled_upsert_does_not_replace_a_later_one(log):
    await upsert_items(log.writer, [{"item_id": "i", "a": "new"}])
    with pytest.raises(UnavailableError, match="a later change"):
        await upsert_items(log.writer, [{"item_id": "i", "a": "old"}], origin=WriteOrigin(read_clock() - 1))
    await upsert_items(log.writer, [{"item_id": "j", "a": "old"}], origin=WriteOrigin(read_clock() - 1))
    await log.writer.append_hides(["i"], origin=WriteOrigin(read_clock() - 1))
    assert await Replica(log).read_values() == {("i", "a"): ["new"], ("j", "a"): ["old"]}


async def test_slow_commits_refuse_no_upsert_that_arrived_in_order(log, monkeypatch):
    upload_file, is_uploading = QuorumUploader.upload_file, asyncio.Event()

    async def upload_slowly(*arguments):
        is_uploading.set()
        await asyncio.sleep(0.5)
        await upload_file(*arguments)

    monkeypatch.setattr(QuorumUploader, "upload_file", upload_slowly)
    first_write = asyncio.create_task(upsert_items(log.writer, [{"item_id": "i", "a": "old"}]))
    await is_uploading.wait()
    assert await upsert_items(log.writer, [{"item_id": "i", "a": "new"}]) > await first_write


async def test_items_and_hidden_items_are_read_back(log):
    source = log.config, log.etcd, log.files
    await upsert_items(log.writer, [{"item_id": "i", "a": "x", "b": ["y", "z"], "c": 1}, {"item_id": "bare"}])
    await log.writer.append_hides(["z", "i", "é", "a"])
    await log.compact_log()
    await upsert_items(log.writer, [{"item_id": "i", "a": None, "c": 3}, {"item_id": "i", "c": 2}])
    await log.writer.append_hides(["a"], is_hidden=False)
    assert await read_item(*source, "i") == Item("i", {"b": ["y", "z"], "c": ["2"]}, registered=True, hidden=True)
    assert await read_item(*source, "bare") == Item("bare", {}, registered=True, hidden=False)
    assert await read_item(*source, "a") == Item("a", {}, registered=False, hidden=False)
    assert (await read_hidden_items(*source, "")).to_pylist() == ["i", "z", "é"]
    assert (await read_hidden_items(*source, "i")).to_pylist() == ["z", "é"]
