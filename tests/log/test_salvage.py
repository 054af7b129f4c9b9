"""Commits that the cluster lacks, because it continued from an old disk while their only holder was absent."""

import asyncio
import contextlib
import itertools
import os
import random

import pyarrow as pa
import pytest

from coengage.core.errors import UnavailableError
from coengage.etcd.shared_keys import PUBLICATION_KEY, SALVAGED_PUBLICATIONS_PREFIX
from coengage.events.schema import Action
from coengage.events.validation import normalize_events
from coengage.log.catalog import SEGMENTS_PREFIX, read_catalog
from coengage.log.directives import decode_directives
from coengage.log.reader import SegmentReader, Window
from coengage.log.write.quorum import QuorumUploader
from coengage.roles.storage.salvage import History, Salvage
from tests.support.cluster_storage import StorageCluster, restore_old_disk, save_disk
from tests.support.event_log import ALL_SLOTS, open_log
from tests.support.waiting import wait_until_async


class Workload:
    """Random writes, and the state that they give when applied in their order."""

    def __init__(self, seed):
        self._generator, self._timestamps = random.Random(seed), itertools.count(10**12)
        self._events, self._hidden_ids = set(), set()

    async def send_writes(self, log, round_count=6):
        for _ in range(round_count):
            await self.delete_user(log, str(self._generator.randrange(16)))
            item_id, is_hidden = str(self._generator.randrange(8)), self._generator.random() < 0.5
            await log.writer.append_directives(Action.HIDE_ITEM if is_hidden else Action.UNHIDE_ITEM, [item_id])
            (self._hidden_ids.add if is_hidden else self._hidden_ids.discard)(item_id)
            rows = [(str(user_index), "item", "click", next(self._timestamps)) for user_index in range(16)]
            table = pa.table(list(zip(*rows, strict=True)), ["user_id", "item_id", "event_type", "timestamp"])
            await log.writer.append_events(normalize_events(table, None, 0))
            self._events.update(rows)

    async def delete_user(self, log, user_id):
        await log.writer.append_directives(Action.DELETE_USER, [user_id])
        self._events = {event for event in self._events if event[0] != user_id}

    async def is_saved(self, log):
        segments = (await read_catalog(log.etcd)).directive_segments
        directives = decode_directives(await SegmentReader(log.files, log.addresses, ALL_SLOTS).read_rows(segments))
        hidden_ids = {row["id"] for row in directives.to_pylist() if row["action"] == Action.HIDE_ITEM}
        return ({row[:4] for row in await log.read_all_rows()}, hidden_ids) == (self._events, self._hidden_ids)


async def record_history(log, shared_offset):
    history = History(1, shared_offset, await read_catalog(log.etcd), None)
    await asyncio.sleep(0.3)  # Exceeds the error of acknowledgement times. A real fork takes at least 5 s.
    return history


async def remove_commits(log, after_offset):
    for segment in Window(after_offset).select_segments((await read_catalog(log.etcd)).segments):
        await log.etcd.delete(SEGMENTS_PREFIX + segment.name)


@contextlib.asynccontextmanager
async def open_salvage(log, history):
    uploader = QuorumUploader(log.files)
    yield Salvage(log.config, log.etcd, log.files, uploader, history)
    await uploader.close()


async def salvage_history(log, history):
    async with open_salvage(log, history) as salvage:
        await salvage.append_missing_rows()
    return salvage.row_count


@pytest.mark.parametrize(("seed", "order"), [(0, (1, 1)), (1, (0, 1)), (2, (1, 0))])
async def test_repeated_and_partial_histories_keep_the_order_of_writes(log, monkeypatch, seed, order):
    monkeypatch.setattr("coengage.roles.storage.salvage._ROWS_PER_COMMIT", 10)
    workload, histories = Workload(seed), []
    await workload.send_writes(log)
    fork_offset = (await read_catalog(log.etcd)).revision
    for _ in range(2):
        await workload.send_writes(log)
        histories.append(await record_history(log, fork_offset - 9))
    await remove_commits(log, fork_offset)
    await workload.send_writes(log)
    assert not await workload.is_saved(log)
    for index in order:
        await log.compact_log()
        await salvage_history(log, histories[index])
    assert await workload.is_saved(log)
    await log.compact_log()
    assert await workload.is_saved(log)


async def test_history_without_lost_commits_appends_nothing(log):
    workload = Workload(0)
    await workload.send_writes(log)
    history = await record_history(log, 0)
    await workload.send_writes(log)
    await log.compact_log()
    assert await salvage_history(log, history) == 0


async def test_deletion_during_a_salvage_is_not_undone(log, monkeypatch):
    workload = Workload(0)
    await workload.send_writes(log)
    history = await record_history(log, 0)
    await remove_commits(log, 0)
    async with open_salvage(log, history) as salvage:
        with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="later deletion"):
            patch.setattr(salvage, "_read_saved_commits", lambda _: workload.delete_user(log, "1"))
            await salvage.append_missing_rows()
        await salvage.append_missing_rows()
    assert await workload.is_saved(log)


async def test_history_replaces_the_segments_that_it_has_merged_and_deleted(log):
    workload = Workload(0)
    await workload.send_writes(log)
    descriptors = (await log.etcd.range(SEGMENTS_PREFIX, prefix=True)).items
    await log.compact_log()
    await wait_until_async(log.has_only_committed_files, "garbage collection")
    merged_catalog = await read_catalog(log.etcd)
    await remove_commits(log, 0)
    for item in descriptors:
        revision = await log.etcd.put(item.key, item.value)
    await salvage_history(log, History(1, 0, merged_catalog._replace(revision=revision), None))
    assert await workload.is_saved(log)


@pytest.mark.parametrize("restarts_again", [False, True])
async def test_returning_node_restores_what_a_quorum_of_old_disks_lacks(tmp_path, monkeypatch, restarts_again):
    (tmp_path / "sitecustomize.py").write_text(
        "from coengage.cluster import etcd_admission\n"
        "etcd_admission.RESTART_GRACE_SECONDS = etcd_admission.REPORT_GRACE_SECONDS = 0\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    workload = Workload(0)
    with StorageCluster(tmp_path) as cluster:
        async with open_log(cluster.config) as log:
            await workload.send_writes(log)
        save_disk(cluster, 0)
        cluster.kill_node(2)
        cluster.kill_node(0)  # Its restart records a fork that only the lost side knows.
        cluster.start_node(0)
        cluster.wait_until_ready()
        async with open_log(cluster.config) as log:
            await log.etcd.put(PUBLICATION_KEY, b"publication")
            await workload.send_writes(log)
            cluster.kill_node(1)
            cluster.kill_node(0)
        restore_old_disk(cluster.get_data_directory(0))
        cluster.start_node(0)
        cluster.start_node(2)
        cluster.wait_until_ready()
        async with open_log(cluster.config) as log:
            await workload.send_writes(log, 3)
            assert not await workload.is_saved(log)
        for index in (0, 2) if restarts_again else ():
            cluster.kill_node(index)
            cluster.start_node(index)
        cluster.start_node(1)
        if restarts_again:
            cluster.wait_until_ready()
        async with open_log(cluster.config) as log:

            async def collect_garbage_until_salvaged():
                with contextlib.suppress(UnavailableError):
                    await log.collect_garbage()
                return "salvaged the commits" in cluster.nodes[1].log_path.read_text()

            await wait_until_async(collect_garbage_until_salvaged, "the salvage")
            cluster.kill_node(1)
            cluster.wait_until_ready()
            assert await workload.is_saved(log)
            publications = await log.etcd.range(SALVAGED_PUBLICATIONS_PREFIX, prefix=True)
            assert [item.value for item in publications.items] == [b"publication"]
