"""Garbage collection and the erasure status need a listing with every file."""

import errno
import os
from unittest.mock import AsyncMock, Mock

from coengage.log.maintenance.erasure_monitor import ErasureMonitor
from coengage.log.maintenance.garbage import GarbageCollector
from coengage.log.maintenance.listing import list_segment_files
from coengage.log.metadata.catalog import read_catalog
from coengage.roles.controller import graph_file_monitor
from coengage.roles.storage import recovery
from coengage.transport.files.store import FileStore
from tests.support.waiting import wait_until_async


async def test_replaced_segment_whose_stat_fails_is_deleted_before_the_erasure_is_reported(log, shared_storage):
    async def count_pending_deletions():
        monitor = ErasureMonitor(log.config, log.etcd, log.files, log.leader_condition)
        listings = await list_segment_files(log.files, log.addresses, 0)
        return (await monitor.measure_erasure(await read_catalog(log.etcd), listings)).pending_deletion_count

    async def is_erased():
        listings = await list_segment_files(log.files, log.addresses, 0)
        await GarbageCollector(log.etcd, log.files, ()).collect_garbage(listings)
        return await count_pending_deletions() == 0

    await log.append_events(10, user_id="user")
    await log.delete_user("user")
    for _ in range(4):
        await log.compact_log(1 << 60)
    await wait_until_async(log.has_only_committed_files, "removal of the replaced segments")
    path = shared_storage.get_data_directory(0) / "files/log/000000000001-0000000000000000"
    path.parent.mkdir(exist_ok=True)
    path.symlink_to(path.name)
    assert await count_pending_deletions() == 1
    assert f"log/{path.name}" not in await log.files.list_files(log.addresses[0])  # It is no copy of a segment.
    await wait_until_async(is_erased, "the erasure")
    assert not path.is_symlink()


def list_with_unreadable_directory(root, monkeypatch, name):
    def scan_directory(path):
        if str(path) == str(root / name):
            raise OSError(errno.EIO, "Input/output error", str(path))
        return scandir(path)

    store, scandir = FileStore(root, 0, {}), os.scandir
    store.write(f"{name}/file", [b"events"], sync=False)
    with monkeypatch.context() as patch:
        patch.setattr(os, "scandir", scan_directory)
        return store.list_files()


async def test_unreadable_directory_may_hold_any_segment(log, tmp_path, monkeypatch):
    await log.append_events(10)
    await log.compact_log()
    listings = dict.fromkeys(log.addresses, list_with_unreadable_directory(tmp_path, monkeypatch, "merged"))
    catalog = await GarbageCollector(log.etcd, log.files, ()).collect_garbage(listings)
    assert ErasureMonitor(log.config, log.etcd, log.files, log.leader_condition)._has_replaced_files(catalog, listings)
    monkeypatch.setattr(recovery, "list_segment_files", AsyncMock(return_value=listings))
    await recovery.prepare_recovery(log.config, log.etcd, log.addresses, 1)
    assert (await read_catalog(log.etcd)).segments == catalog.segments


async def test_unreadable_directory_may_hold_an_old_graph(tmp_path, monkeypatch):
    files = Mock(list_files=AsyncMock(return_value=list_with_unreadable_directory(tmp_path, monkeypatch, "old")))
    members = Mock(live=[Mock(role="worker")], down=[], departed=[])
    monkeypatch.setattr(graph_file_monitor, "read_members", AsyncMock(return_value=members))
    monitor = graph_file_monitor.GraphFileMonitor(None, files, lambda: [Mock(log_offset=2, build_id="new")])
    assert await monitor.has_graphs_before(1)


def test_unreadable_lost_and_found_directory_is_not_listed(tmp_path, monkeypatch):
    assert list_with_unreadable_directory(tmp_path, monkeypatch, "lost+found") == {}


def test_link_that_appears_while_a_node_runs_is_unreadable_and_not_followed(tmp_path):
    (volume := tmp_path / "volume").mkdir()
    (volume / "unrelated").touch()
    store = FileStore(tmp_path / "files", 0, {})
    (tmp_path / "files/merged").symlink_to(volume)
    assert list(store.list_files()) == ["merged/"]
