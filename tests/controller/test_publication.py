"""The switch driver and the version reconcilers together, on real etcd."""

import asyncio
import errno
import os
import shutil
import time
from contextlib import closing
from dataclasses import replace
from unittest.mock import AsyncMock, Mock

import pytest
from structlog.testing import capture_logs

from coengage.cli.node_files import override_config
from coengage.core.errors import UnavailableError
from coengage.core.files import FileReference, describe_file
from coengage.etcd.client import Delete, EtcdClient, Put
from coengage.live.version_size import estimate_version_bytes
from coengage.publication import lease as version_lease
from coengage.publication import switch
from coengage.publication.commands import read_status
from coengage.publication.handover import SUCCESSOR_TIMEOUT
from coengage.publication.progress import BuildError
from coengage.publication.records import PublicationState, ServerReport, Snapshot
from coengage.publication.store import (
    MARK_CHANGED,
    PUBLICATION_KEY,
    REPORTS_PREFIX,
    SnapshotReader,
    encode_manifest,
    encode_record,
    read_manifest,
)
from coengage.roles.controller.build_runner import check_manifest
from coengage.roles.controller.leadership import LeadershipLostError, acquire_leadership
from coengage.roles.server.versions import files as version_files
from coengage.roles.server.versions import held_versions, shard_loader
from coengage.roles.server.versions import reconciler as version_reconciler
from coengage.roles.server.versions.disk_space import DiskSpace
from coengage.roles.server.versions.downloader import Downloader
from coengage.transport.addresses import bind_port
from coengage.transport.transfers.client import TransferClient
from coengage.transport.transfers.protocol import PORT_OFFSET
from tests.support.publication_cluster import PublicationCluster, cancel_task
from tests.support.serving_files import generate_graph, write_graph
from tests.support.waiting import wait_until, wait_until_async


@pytest.fixture
async def cluster(etcd_config, etcd, tmp_path, first_port, monkeypatch):
    timeouts = {
        switch: ["LEASE_WAIT_SECONDS", "EVICTION_TIMEOUT", "REASSIGNMENT_TIMEOUT", "REJECTION_TIMEOUT"],
        version_lease: ["LEASE_SECONDS"],
        held_versions: ["UNLOAD_DELAY"],
        version_reconciler: ["IDLE_POLL_INTERVAL"],
        version_files: ["MODIFICATION_CHECK_INTERVAL"],
    }
    for module, names in timeouts.items():
        for name in names:
            monkeypatch.setattr(module, name, getattr(module, name) / 4)
    monkeypatch.setattr("coengage.roles.controller.switch_driver.MEMBERSHIP_POLL_INTERVAL", 0)
    async with PublicationCluster(etcd_config, etcd, tmp_path, first_port) as cluster:
        yield cluster


async def wait_for(predicate, description):
    await asyncio.to_thread(wait_until, predicate, description)


async def wait_for_version(servers, version):
    await wait_for(lambda: all(server.shared.read().version == version for server in servers), f"{version=}")


def has_image(build_id):
    return any(f"coengage-{build_id}" in os.path.realpath(entry) for entry in os.scandir("/proc/self/fd"))


async def start_servers(cluster, names, **options):
    servers = [cluster.start_server(name) for name in names]
    await wait_for_version(servers, await cluster.publish_graph("first", **options))
    return servers


async def test_version_is_not_served_until_every_shard_is_ready(cluster):
    fast, slow = servers = await start_servers(cluster, "ab")
    slow.host.replay_allowed.clear()
    publication = asyncio.create_task(cluster.publish_graph("second"))
    await wait_for(lambda: any(route.ready for route in slow.host.routes.get(2, ())), "one ready shard")
    for server in servers * 10:
        assert await server.reconciler.confirm() and server.shared.read().version == 1
        await asyncio.sleep(0.05)
    slow.host.replay_allowed.set()
    assert await publication == 2
    for server in servers:
        assert await server.reconciler.confirm() and server.shared.read().version == 2
    assert fast.host.shards.keys() == {1, 2}
    await wait_for(lambda: fast.host.shards.keys() == {2}, "version 1 to be unloaded")


async def test_busy_server_keeps_its_lease_until_the_switch_time_or_a_confirmation(cluster, monkeypatch):
    monkeypatch.setattr(version_lease, "LEASE_SECONDS", 600)
    monkeypatch.setattr(switch, "LEASE_WAIT_SECONDS", 660)
    idle, busy = await start_servers(cluster, "ab")
    monkeypatch.setattr("coengage.roles.controller.switch_driver.SWITCH_DELAY", 600)
    monkeypatch.setattr(version_reconciler, "SWITCH_DELAY", 600)
    busy.pacer.is_busy = lambda: True
    idle.host.replay_allowed.clear()
    publication = asyncio.create_task(cluster.publish_graph("second"))
    await wait_for(lambda: any(route.ready for route in busy.host.routes.get(2, ())), "the busy server's report")
    await asyncio.sleep(0.5)
    idle.host.replay_allowed.set()
    await wait_for(lambda: not idle.shared.read().has_lease(), "the announcement")
    await asyncio.sleep(1)
    assert busy.shared.read().has_lease() and not publication.done()
    assert await busy.reconciler.confirm()
    assert await publication == 2


async def test_busy_server_keeps_no_third_image_when_a_load_precedes_an_unload(cluster, monkeypatch):
    (server,) = await start_servers(cluster, "a", shard_count=1)
    monkeypatch.setattr(held_versions, "UNLOAD_DELAY", 5)
    server.pacer.is_busy = lambda: True
    await cluster.publish_graph("second", shard_count=1)
    server.host.replay_allowed.clear()
    publication = asyncio.create_task(cluster.publish_graph("third", shard_count=1))
    await wait_for(lambda: has_image("third") and not has_image("first"), "the first image to close")
    await cancel_task(publication)


@pytest.mark.parametrize("is_unloaded", [False, True])
async def test_rollback_reuses_the_previous_image(cluster, monkeypatch, is_unloaded):
    servers = await start_servers(cluster, "ab")
    await cluster.publish_graph("second")
    monkeypatch.setattr(shard_loader, "create_image", Mock(side_effect=MemoryError))
    for version in (3, 4):
        if is_unloaded:
            await wait_for(lambda: all(len(server.host.shards) == 1 for server in servers), "the unload")
        await cluster.loop.publish_graph(cluster.loop.publication.previous.graph)
        await wait_for_version(servers, version)
    shard_loader.create_image.assert_not_called()


@pytest.mark.parametrize("cause", ["timeout", "prefetch", "load"])
async def test_standby_is_released(cluster, etcd, monkeypatch, cause):
    if cause == "timeout":
        cluster.config = override_config(cluster.config, serving={"standby_duration": "1s"})
    (server,) = await start_servers(cluster, "a", shard_count=1)
    await cluster.publish_graph(cause, shard_count=1)
    await cluster.publish_graph("current", shard_count=1)
    await wait_for(lambda: server.host.shards.keys() == {3}, "the unload")
    assert has_image(cause) or cause == "timeout"
    graph = await cluster.store_graph("next", shard_count=1)
    if cause == "prefetch":
        await etcd.txn([], encode_manifest(await read_manifest(etcd, "next"), is_partial=True))
    elif cause == "load":
        server.host.replay_allowed.clear()
        cluster.push_async_callback(cancel_task, asyncio.create_task(cluster.loop.publish_graph(graph)))
    await wait_for(lambda: not has_image(cause), "the image to close")


async def test_files_of_two_versions_are_kept(cluster):
    (server,) = await start_servers(cluster, "a", shard_count=1)
    for build_id in ("second", "third"):
        await cluster.publish_graph(build_id, shard_count=1)
    await wait_for(lambda: {path.name for path in server.directory.glob("*/")} == {"second", "third"}, "the cleanup")


async def test_swaps_and_a_rollback_succeed_on_a_disk_that_holds_one_version(cluster, etcd, monkeypatch):
    def read_free_bytes(directory):
        return disk_bytes - sum(path.stat().st_size for path in directory.glob("*/**/*") if path.is_file())

    async def download_file(file, path, **options):
        if file.size > read_free_bytes(server.directory):
            raise UnavailableError("no space left on device")
        await download(file, path, **options)

    await cluster.store_graph("sample", shard_count=1)
    manifest, download = await read_manifest(etcd, "sample"), cluster.files.download
    disk_bytes = 1.1 * sum(file.size for file in manifest.get_serving_files(0))
    monkeypatch.setattr(cluster.files, "download", download_file)
    monkeypatch.setattr(version_reconciler, "DiskSpace", lambda path, _: DiskSpace(path, 0, read_free_bytes))
    server = cluster.start_server("a", graph_bytes=estimate_version_bytes(manifest, 0))
    for build_id in ("first", "second"):
        await wait_for_version([server], await cluster.publish_graph(build_id, shard_count=1))
    await cluster.loop.publish_graph(cluster.loop.publication.previous.graph)
    await wait_for_version([server], 3)
    await cluster.store_graph("failing", shard_count=1)
    await etcd.txn([], puts := encode_manifest(await read_manifest(etcd, "failing"), is_partial=True))
    await wait_for((server.directory / "failing/common").exists, "the prefetch")
    await etcd.txn([], [Delete(put.key) for put in puts])
    paths = [server.directory / file.name for file in (await read_manifest(etcd, "first")).get_serving_files(0)]
    await wait_for(lambda: all(path.exists() for path in paths), "the current version's files to be restored")


async def test_running_builds_files_are_prefetched_and_removed_if_it_fails(cluster, etcd):
    server, _ = await start_servers(cluster, "ab")
    await cluster.store_graph("second")
    manifest = await read_manifest(etcd, "second")
    puts = encode_manifest(manifest, is_partial=True)
    await etcd.txn([], puts)
    expected = {server.directory / file.name for file in manifest.get_serving_files(server.host.shards[1])}
    await wait_for(lambda: all(path.exists() for path in expected), "the prefetch")
    assert await server.reconciler.confirm() and server.host.shards.keys() == {1}
    assert {path for path in (server.directory / "second").rglob("*") if path.is_file()} == expected
    await etcd.txn([], [Delete(put.key) for put in puts])
    await wait_for(lambda: not (server.directory / "second").exists(), "the cleanup")


async def test_disconnected_server_has_no_lease_after_a_commit(cluster, etcd_config):
    async def refuse_request(*arguments, **options):
        raise UnavailableError("partitioned")

    async with EtcdClient(etcd_config) as client:
        isolated = cluster.start_server("isolated", client)
        await start_servers(cluster, "a", shard_count=1)
        await wait_for(lambda: isolated.shared.read().has_lease(), "a lease")
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(client, "get", refuse_request)
            assert await cluster.publish_graph("second", shard_count=1) == 2
            state = isolated.shared.read()
            assert state.version == 1 and not state.has_lease() and not await isolated.reconciler.confirm()
        await wait_for_version([isolated], 2)
        await cancel_task(isolated.task)


async def test_download_is_paced_and_leaves_a_silent_worker(cluster, tmp_path):
    file = describe_file("large", [content := os.urandom(3_000_000)])
    (tmp_path / "worker/large").write_bytes(content)
    silent_port, pacer = next(cluster.ports), Mock(wait_for_bytes=AsyncMock())
    addresses = f"127.0.0.1:{silent_port}", cluster.worker_config.node.address
    with bind_port("127.0.0.1", silent_port + PORT_OFFSET), closing(TransferClient(cluster.config, 600)) as transfers:
        downloader = Downloader(cluster.files, transfers, pacer)
        await downloader.download_file(replace(file, addresses=addresses), tmp_path / "copy", addresses)
    assert (tmp_path / "copy").read_bytes() == content
    assert sum(call.args[0] for call in pacer.wait_for_bytes.await_args_list) == len(content)


async def test_full_disk_is_reported_as_the_servers_own(cluster, monkeypatch):
    full_disk = Mock(side_effect=OSError(errno.ENOSPC, os.strerror(errno.ENOSPC)))
    monkeypatch.setattr("coengage.transport.transfers.client.write_atomically", full_disk)
    cluster.start_server("a")
    with pytest.raises(BuildError, match=r"cannot write first/.*: No space left"):
        await cluster.publish_graph("first", shard_count=1)


async def test_server_retries_failed_downloads_until_one_succeeds(cluster, tmp_path):
    (server,) = await start_servers(cluster, "a", shard_count=1)
    await cancel_task(server.task)
    shutil.rmtree(server.directory)
    moved_directory = (tmp_path / "worker/first").rename(tmp_path / "moved")
    with capture_logs() as records:
        server = cluster.start_server("a")
        await wait_for(lambda: [record["event"] for record in records].count("cannot load version") >= 3, "3 attempts")
    moved_directory.rename(tmp_path / "worker/first")
    await wait_for_version([server], 1)


@pytest.mark.parametrize("fault", ["empty", "corrupt", "corrupt while running"])
async def test_server_restores_its_files_from_a_peer(cluster, tmp_path, fault):
    server, _ = await start_servers(cluster, "ab", shard_count=1)
    shutil.rmtree(tmp_path / "worker/first")
    path = server.directory / "first/common"
    expected = path.read_bytes()
    if fault != "corrupt while running":
        await cancel_task(server.task)
    if fault == "empty":
        shutil.rmtree(server.directory)
    else:
        path.write_bytes(bytes(len(expected)))
        (server.directory / "cut-times.json").write_bytes(b"\xff")
    if server.task.done():
        server = cluster.start_server("a")
    await wait_for(lambda: path.exists() and path.read_bytes() == expected, "the download")
    await wait_for_version([server], 1)


@pytest.mark.parametrize("fault", ["overwritten", "truncated", "deleted"])
async def test_damage_to_the_only_files_changes_no_served_byte(cluster, tmp_path, fault):
    def read_served_bytes():
        return [array.tobytes() for arrays in server.host.files[1].files for array in arrays.values()]

    (server,) = await start_servers(cluster, "a", shard_count=1)
    shutil.rmtree(tmp_path / "worker/first")
    path = server.directory / "first/common"
    expected_bytes, content = read_served_bytes(), path.read_bytes()
    if fault == "deleted":
        path.unlink()
    else:
        path.write_bytes(bytes(len(content) if fault == "overwritten" else 0))
    assert read_served_bytes() == expected_bytes
    await wait_for(lambda: path.exists() and path.read_bytes() == content, "the restored file")
    assert server.shared.read().version == 1


async def test_lost_shard_is_reported(cluster, tmp_path):
    server, _ = await start_servers(cluster, "ab")
    assert not cluster.loop.switch.is_shard_lost
    shutil.rmtree(tmp_path / "worker/first")
    await cancel_task(server.task)  # Its memory is a copy too.
    shutil.rmtree(server.directory / "first")
    server = cluster.start_server("a")
    await wait_for(lambda: cluster.loop.switch.is_shard_lost, "the lost shard")
    await wait_for_version([server], await cluster.publish_graph("second"))
    assert not cluster.loop.switch.is_shard_lost


async def test_remaining_servers_take_over_a_shard_without_servers(cluster):
    servers = await start_servers(cluster, "abcd")
    remaining = [server for server in servers if server.host.shards[1] == 0]
    for server in set(servers) - set(remaining):
        await cancel_task(server.task)
    await wait_for(lambda: {server.host.shards.get(1) for server in remaining} == {0, 1}, "the takeover")
    await wait_for_version(remaining, 1)
    assert cluster.loop.publication.last_version == 1


async def test_last_replica_stops_only_after_another_server_has_loaded_its_shard(cluster):
    first, last, spare = await start_servers(cluster, "abc")
    for server in first, spare:
        server.host.replay_allowed.clear()
    handover = asyncio.create_task(last.reconciler.hand_over_shard())
    await wait_for(lambda: 1 in (first.host.shards.get(1), spare.host.shards.get(1)), "the successor's load")
    assert not handover.done() and last.shared.read().version == 1
    for server in first, spare:
        server.host.replay_allowed.set()
    await handover
    assert {server.host.shards[server.shared.read().version] for server in (first, spare)} == {0, 1}
    await asyncio.wait_for(first.reconciler.hand_over_shard(), SUCCESSOR_TIMEOUT / 2)  # No server is left for that.


async def test_all_servers_restart_without_a_controller(cluster):
    for task in [*(server.task for server in await start_servers(cluster, "ab")), cluster.controller_task]:
        await cancel_task(task)
    await wait_for_version([cluster.start_server(name) for name in "ab"], 1)


async def test_malformed_graph_is_rejected(cluster):
    servers = await start_servers(cluster, "ab")
    with pytest.raises(BuildError, match="malformed"):
        await cluster.publish_graph("bad", edit_manifest=lambda manifest: manifest.model_copy(update={"item_count": 7}))
    for server in servers:
        assert await server.reconciler.confirm() and server.host.shards.keys() == {1}
    assert await cluster.publish_graph("good") == 3


async def test_graph_with_a_wrong_checksum_is_rejected(cluster, tmp_path):
    await start_servers(cluster, "ab")
    graph = await cluster.store_graph("bad")
    path = tmp_path / "worker/bad/common"
    path.write_bytes(path.read_bytes()[::-1])
    with pytest.raises(BuildError, match="checksum"):
        await cluster.loop.publish_graph(graph)
    assert cluster.loop.publication.current.version == 1


def test_manifest_counts_must_fit_the_cut(tmp_path):
    manifest = write_graph(generate_graph(0, 20, 30), tmp_path, event_count=100)
    check_manifest(manifest, row_count=100, shard_count=1)
    with pytest.raises(BuildError, match="row_count=99"):
        check_manifest(manifest, row_count=99, shard_count=1)
    with pytest.raises(BuildError, match="shard_count=1"):
        check_manifest(manifest, row_count=100, shard_count=2)


async def test_too_few_servers_are_reported(cluster):
    await start_servers(cluster, "ab")
    with pytest.raises(BuildError, match="server_count=2, shard_count=3"):
        await cluster.publish_graph("second", shard_count=3)


@pytest.mark.parametrize("keeps_disk", [True, False])
async def test_age_survives_a_restart_with_the_clock_set_back(cluster, monkeypatch, keeps_disk):
    (server,) = await start_servers(cluster, "a", shard_count=1, age=30_000)
    await cancel_task(cluster.controller_task)
    age, read_unix_time = server.shared.read().get_age(), time.time
    monkeypatch.setattr(cluster.clock_service, "report_time", lambda: (read_unix_time(), 0))
    monkeypatch.setattr(time, "time", lambda: read_unix_time() - 86_400)
    assert server.shared.read().get_age() >= age - 0.01
    await cancel_task(server.task)
    if not keeps_disk:
        shutil.rmtree(server.directory)
    await asyncio.sleep(1)
    await wait_for_version([server := cluster.start_server("a")], 1)
    assert (age + 0.99 if keeps_disk else 30_001) <= server.shared.read().get_age() < 30_100


async def test_controller_with_its_clock_ahead_does_not_age_the_graph(cluster, monkeypatch):
    graph, read_unix_time = await cluster.store_graph("first", shard_count=1), time.time
    monkeypatch.setattr(cluster.clock_service, "report_time", lambda: (read_unix_time(), 0))
    monkeypatch.setattr(time, "time", lambda: read_unix_time() + 86_400)
    cluster.start_server("a")
    await cluster.loop.publish_graph(graph)
    assert cluster.loop.publication.ages["first"] < 100


async def test_confirmations_during_a_switch_skip_the_reports(cluster, etcd_config, monkeypatch):
    monkeypatch.setattr(version_reconciler, "SWITCH_REPORT_INTERVAL", 600)
    async with EtcdClient(etcd_config) as client:
        server = cluster.start_server("a", client)
        await wait_for_version([server], await cluster.publish_graph("first", shard_count=1))
        with monkeypatch.context() as patch:
            patch.setattr(cluster.loop.switch, "_have_leases_ended", lambda version: False)
            publication = asyncio.create_task(cluster.publish_graph("second", shard_count=1))

            async def has_acknowledged():
                return (await read_status(cluster.etcd)).servers[0].acknowledged_version == 2

            await wait_until_async(has_acknowledged, "the acknowledgement")
            patch.setattr(client, "txn", Mock(wraps=client.txn))
            for _ in range(3):
                assert await server.reconciler.confirm()
                assert server.shared.read().version == 1 and not server.shared.read().has_lease()
            assert client.txn.called and REPORTS_PREFIX not in str(client.txn.call_args_list)
        assert await publication == 2 and await server.reconciler.confirm() and server.shared.read().version == 2
        await cancel_task(server.task)


async def test_read_of_the_publication_returns_no_evicted_report(etcd):
    reader, report_key = SnapshotReader(etcd, timeout=30), REPORTS_PREFIX + "instance"
    await etcd.txn([], [Put(report_key, encode_record(ServerReport("a", ""))), MARK_CHANGED])
    reports = (await reader.read_snapshot()).reports
    for eviction_count in (0, 1):
        publication = PublicationState(last_version=1, eviction_count=eviction_count)
        writes = [Put(PUBLICATION_KEY, encode_record(publication)), *[Delete(report_key)] * eviction_count]
        revision = (await etcd.txn([], writes)).revision
        assert await reader.read_publication() == Snapshot(publication, revision, {} if eviction_count else reports)
    assert reports


async def test_deposed_leader_cannot_write(etcd):
    async with acquire_leadership(etcd, "old") as old:
        await etcd.revoke_lease(old.lease)
        async with acquire_leadership(etcd, "new") as new:
            assert await new.write([Put("/key", b"new")]) and not await old.write([Put("/key", b"old")])
            assert (await etcd.get("/key")).value == b"new"
            with pytest.raises(LeadershipLostError):
                await old.renew_lease()


async def test_manifest_larger_than_an_etcd_value_round_trips(etcd, tmp_path):
    manifest = write_graph(generate_graph(0, 20, 30), tmp_path)
    manifest.export_files.extend(FileReference(os.urandom(100).hex(), 1, "0") for _ in range(20_000))
    puts = encode_manifest(manifest)
    assert sum(len(put.value) for put in puts) > 2_000_000 > 4 * max(len(put.value) for put in puts)
    for put in puts:
        await etcd.txn([], [put])
    assert await read_manifest(etcd, manifest.build_id) == manifest
