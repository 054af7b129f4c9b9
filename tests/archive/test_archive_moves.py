"""When a bundle is committed, and when its directory is known to be clean."""

import asyncio
import itertools
import shutil
import signal
import threading

import msgspec
import pytest

from coengage.cli.node_files import override_config
from coengage.config import parse_config
from coengage.core.errors import UnavailableError
from coengage.log.archive import archiver, store
from coengage.log.archive.location import Location
from coengage.log.archive.state import read_archive_state
from coengage.log.archive.store import CONCURRENT_REQUESTS, Archive
from coengage.log.maintenance.merge_client import request_merge
from coengage.log.metadata.catalog import read_catalog
from coengage.transport.files.client import FileClient
from tests.support.archived_log import open_empty_log
from tests.support.cluster_storage import StorageCluster
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def archive_url(tmp_path_factory):
    return str(tmp_path_factory.mktemp("archive"))


async def test_directory_that_one_storage_node_shares_with_the_controller_gets_no_events(tmp_path):
    class ClusterWithoutMount(StorageCluster):
        def start_node(self, index):
            if index == 1:
                node = self.nodes[1]
                self.nodes[1] = type(node)("storage", override_config(node.config, log=unshared), tmp_path)
            super().start_node(index)

    unshared = {"archive": str(tmp_path / "unshared")}
    with ClusterWithoutMount(tmp_path, config={"log": {"archive": str(tmp_path / "shared")}}) as cluster:
        async with open_empty_log(override_config(cluster.config, log=unshared)) as log:
            await log.append_merged_events(100)
            with pytest.MonkeyPatch.context() as patch:  # Any node may get the merge, and only this one completes it.
                patch.setattr(
                    archiver,
                    "request_merge",
                    lambda config, _, request: request_merge(config, log.addresses[1], request),
                )
                error = await log.maintain_archive()
            catalog = await log.collect_garbage()
            assert (catalog.bundles, len(catalog.event_segments)) == ((), 1)
            assert "no majority of the storage nodes can read" in error
            cluster.kill_node(1)
            for directory in cluster.get_data_directory(1), tmp_path / "unshared":
                shutil.rmtree(directory)
            cluster.start_node(1)
            cluster.wait_until_ready()
            assert await log.read_all_rows() == log.get_expected_rows()


async def test_small_bundle_moves_once_a_disk_is_full_or_its_events_are_old(log, monkeypatch):
    async def read_free_bytes(*_):
        return 0

    await log.add_bundle(5000)
    for change in (FileClient, "read_free_bytes", read_free_bytes), (archiver, "MAX_BUNDLE_SPAN_MS", -1000):
        offset = await log.append_merged_events(10)
        await log.maintain_archive()
        assert (await read_catalog(log.etcd)).bundles[-1].last_offset < offset
        with monkeypatch.context() as patch:
            patch.setattr(*change)
            assert await log.maintain_archive() is None
        assert (await read_catalog(log.etcd)).bundles[-1].last_offset == offset


async def test_abandoned_request_uploads_nothing(log, monkeypatch):
    async def record_request(config, address, request):
        requests.append(request)
        return await request_merge(config, address, request)

    requests = []
    monkeypatch.setattr(archiver, "request_merge", record_request)
    await log.add_bundle(100)
    with pytest.raises(UnavailableError, match="abandoned"):
        await request_merge(
            log.config, log.addresses[0], msgspec.structs.replace(requests[0], name=requests[0].name + "0")
        )
    await log.check_archived_files()


async def test_upload_that_a_paused_node_completes_later_is_deleted(log, storage):
    async def maintain_archive(addresses):
        await leader.maintain_archive(catalog := await read_catalog(log.etcd), addresses, catalog.revision)

    leader = archiver.Archiver(log.config, log.etcd, log.leader_condition, log.clock)
    await log.append_merged_events(100)
    storage.nodes[2].process.send_signal(signal.SIGSTOP)  # Its etcd member keeps running.
    try:
        await maintain_archive(log.addresses[:2])
        [directory] = await log.archive.list_directories()
        assert (await read_catalog(log.etcd)).bundles
        await log.archive.write_file(f"{directory}/000000000001-late", b"events")
    finally:
        storage.resume_node(2)
    await maintain_archive(log.addresses)
    await log.check_archived_files()
    assert not (await read_archive_state(log.etcd)).dirty_directories


async def test_every_call_to_a_stalled_archive_times_out_and_its_write_stays_listed(tmp_path, monkeypatch):
    archive, is_resumed = Archive(parse_config({"log": {"archive": str(tmp_path)}})), threading.Event()
    monkeypatch.setattr(store, "CALL_TIMEOUT", 0.1)
    monkeypatch.setattr(store, "MIN_BYTES_PER_SECOND", 1e12)
    for name in "read_range", "write_file", "list_entries", "delete_file", "delete_directory":
        monkeypatch.setattr(Location, name, lambda *_: is_resumed.wait(60))
    functions = archive.read_file, archive.list_files, archive.delete_file, archive.delete_directory
    calls = [function("name") for function in itertools.islice(itertools.cycle(functions), 2 * CONCURRENT_REQUESTS)]
    try:
        errors = await asyncio.gather(archive.write_file("upload", b""), *calls, return_exceptions=True)
        assert all(isinstance(error, UnavailableError) and "has not answered" in str(error) for error in errors)
        assert archive.running_writes.names == ["upload"]
    finally:
        is_resumed.set()
    wait_until(lambda: not archive.running_writes.names, "the end of the write")
