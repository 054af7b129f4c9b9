"""A graph that fits only without the current one is loaded by one replica at a time."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from coengage.core.resources import MemoryShortageError
from coengage.etcd.client import Put
from coengage.log.metadata.catalog import NEWEST_RETRACTION_KEY
from coengage.publication import switch
from coengage.publication.progress import BuildError
from coengage.publication.records import PublicationState, ServerReport, ShardLoadState, Snapshot, VersionRecord
from coengage.roles.server.versions import held_versions
from coengage.roles.server.versions.held_versions import HeldVersions, _HeldVersion
from coengage.roles.server.versions.version_loader import VersionLoader
from tests.controller.test_publication import cluster, start_servers, wait_for, wait_for_version  # noqa: F401
from tests.support.publication_cluster import cancel_task
from tests.support.publication_simulation import create_graph

# ruff: noqa: F811


def limit_to_one_version(server, unload_cost, oversized_build_id=None):
    host, load_version = server.host, server.host.load

    async def load_if_empty(version, manifest, *arguments):
        is_refused = bool(host.shards) or manifest.build_id == oversized_build_id
        await load_version(version, manifest, *arguments)
        if is_refused:
            raise MemoryShortageError(f"{version=} does not fit")

    host.load, host.record_refusal, host.estimate_unload_cost = load_if_empty, Mock(), lambda *_: unload_cost


async def start_limited_servers(cluster, monkeypatch, oversized_build_id=None):
    monkeypatch.setattr(switch, "REJECTION_TIMEOUT", 100)
    monkeypatch.setattr(switch, "EVICTION_TIMEOUT", 100)
    monkeypatch.setattr(switch, "LOAD_ERROR_TIMEOUT", 0)
    servers = await start_servers(cluster, "ab", shard_count=1)
    for server, unload_cost in zip(servers, (None, 0), strict=True):
        limit_to_one_version(server, unload_cost, oversized_build_id)
    return servers


async def test_one_replica_serves_while_the_other_replaces_its_version(cluster, monkeypatch):
    serving, unloading = servers = await start_limited_servers(cluster, monkeypatch)
    for build_id in ("second", "third"):
        version = serving.shared.read().version
        unloading.host.replay_allowed.clear()
        publication = asyncio.create_task(cluster.publish_graph(build_id, shard_count=1))
        await wait_for(lambda version=version: list(unloading.host.shards) == [version + 1], "only the next version")
        assert serving.shared.read().version == version and not serving.shared.read().lacks_memory
        assert unloading.shared.read().version == 0 and unloading.shared.read().lacks_memory
        assert unloading.host.routes[version][0].ready and unloading.reconciler.is_current_version_displaced()
        unloading.host.replay_allowed.set()
        await wait_for_version(servers, await publication)


async def test_replica_reloads_the_current_version_after_a_rejection(cluster, monkeypatch):
    serving, unloading = servers = await start_limited_servers(cluster, monkeypatch, "second")
    version = serving.shared.read().version
    publication = asyncio.create_task(cluster.publish_graph("second", shard_count=1))
    await wait_for(lambda: version not in unloading.host.shards, "the unload")
    monkeypatch.setattr(switch, "REJECTION_TIMEOUT", 0)
    with pytest.raises(BuildError, match="does not fit"):
        await publication
    assert serving.shared.read().version == version
    await wait_for_version(servers, version)


async def test_pending_version_waits_for_a_refused_current_one(cluster, monkeypatch):
    monkeypatch.setattr(switch, "LOAD_ERROR_TIMEOUT", 0)
    monkeypatch.setattr(switch, "STRAGGLER_TIMEOUT", 1000)
    monkeypatch.setattr(switch, "EVICTION_TIMEOUT", 1000)
    monkeypatch.setattr("coengage.roles.server.versions.held_versions._CURRENT_LOAD_TIMEOUT", 1000)
    large, small = servers = await start_servers(cluster, "ab", shard_count=1)
    limit_to_one_version(small, None)
    small.host.replay_allowed.clear()
    version = await cluster.publish_graph("second", shard_count=1)
    await wait_for(lambda: list(small.host.shards) == [version], "the replay of the current version")
    load_shard = small.reconciler._loader.load_shard = Mock(wraps=small.reconciler._loader.load_shard)
    publication = asyncio.create_task(cluster.publish_graph("third", shard_count=1))
    await wait_for(lambda: any(route.ready for route in small.host.routes.get(version + 1, ())), "the other's load")
    assert version + 1 in large.host.shards and not load_shard.called
    small.host.replay_allowed.set()
    await wait_for_version(servers, await publication)


def create_load_states(current_phase="ready", pending_phase="loading", error="does not fit", unload_cost=0):
    return {1: ShardLoadState(0, current_phase), 2: ShardLoadState(0, pending_phase, error, unload_cost=unload_cost)}


@pytest.mark.parametrize(
    ("peer_options", "expected_names"),
    [
        ({}, ("b",)),
        ({"unload_cost": 2}, ("a",)),
        ({"unload_cost": None}, ("a",)),
        ({"current_phase": "mapped"}, ()),
        ({"error": None, "unload_cost": None}, ()),
        (None, ()),
    ],
)
def test_controller_selects_one_server_with_a_ready_replica(peer_options, expected_names):
    reports = {"a": ServerReport("a", "", create_load_states(unload_cost=1))}
    if peer_options is not None:
        reports["b"] = ServerReport("b", "", create_load_states(**peer_options))
    current, pending = (
        VersionRecord(version, create_graph(f"build-{version}", 1), dict.fromkeys(reports, 0)) for version in (1, 2)
    )
    publication, machine = PublicationState(current, pending=pending), switch.SwitchStateMachine()
    for _ in range(2):
        change = machine.decide_change(
            Snapshot(publication, 1, reports), reports, switch.Proposal("id", pending.graph), 0
        )
        publication = change.publication if change else publication
        assert publication.unloading_servers == expected_names


@pytest.mark.parametrize("margin_mib", [128, 288])
@pytest.mark.parametrize(("required_mib", "expected_cost"), [(550, 2), (551, None)])
def test_server_offers_an_unload_only_if_the_next_image_would_fit(margin_mib, required_mib, expected_cost):
    def create_manifest(size_mib):
        return Mock(get_serving_files=lambda _: [SimpleNamespace(size=size_mib << 20)])

    resources = Mock(memory=Mock(available_bytes=200 << 20), activities=Mock(senders={(1, 0): Mock(transports=[1, 2])}))
    host = VersionLoader(None, None, None, resources, Mock(get_total_size=lambda: 500 << 20))
    host.versions[1] = Mock(manifest=create_manifest(300), shard=0)
    account = Mock(get_shared_bytes=lambda: 500 << 20, get_event_bytes=lambda: 50 << 20)
    account.compute_loading_margin.return_value = margin_mib << 20
    host.get_feed = lambda _: Mock(account=account)
    assert host.estimate_unload_cost(1, create_manifest(required_mib - margin_mib), 0) == expected_cost


@pytest.mark.parametrize(("retraction_bound", "expected_cost"), [(10, None), (11, 3)])
def test_server_offers_an_unload_for_its_current_graph_only_after_a_retraction(retraction_bound, expected_cost):
    versions = HeldVersions("a", None, Mock(estimate_unload_cost=lambda *_: 3), None, None, None, None)
    current = _HeldVersion(1, create_graph("build", 1), ShardLoadState(0, "ready"), [], 10)
    refused = _HeldVersion(
        2, current.graph, ShardLoadState(0), [], retraction_bound, manifest=Mock(), lacks_memory=True
    )
    versions._get_current_version = lambda: current
    assert versions._estimate_unload_cost(refused) == expected_cost


async def test_unload_is_cancelled_if_the_other_replica_leaves_within_its_delay(cluster, monkeypatch):
    monkeypatch.setattr(held_versions, "UNLOAD_DELAY", 1000)
    serving, unloading = await start_limited_servers(cluster, monkeypatch)
    version = serving.shared.read().version
    publication = asyncio.create_task(cluster.publish_graph("second", shard_count=1))
    await wait_for(unloading.reconciler.is_current_version_displaced, "the start of UNLOAD_DELAY")
    await serving.reconciler.leave()
    await wait_for(lambda: unloading.shared.read().version == version, "the current version")
    assert not unloading.shared.read().lacks_memory

    # The pending version's attempts must not wait for the cancelled unload.
    monkeypatch.setattr(switch, "REJECTION_TIMEOUT", 0)
    with pytest.raises(BuildError, match="does not fit"):
        await publication
    assert unloading.shared.read().version == version


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="memory6-4: the last ready replica leaves at once")
async def test_shard_has_a_ready_replica_after_the_other_one_leaves(cluster, monkeypatch):
    serving, unloading = await start_limited_servers(cluster, monkeypatch)
    unloading.host.replay_allowed.clear()
    publication = asyncio.create_task(cluster.publish_graph("second", shard_count=1))
    cluster.push_async_callback(cancel_task, publication)
    await wait_for(lambda: list(unloading.host.shards) == [2], "only the next version")
    await serving.reconciler.leave()
    assert unloading.shared.read().version


@pytest.mark.parametrize(
    "names",
    [
        "ab",
        pytest.param(
            "a", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="weakened-1: a shard's only server")
        ),
    ],
)
async def test_retraction_is_replayed_with_memory_for_one_version(cluster, monkeypatch, names):
    servers = await start_servers(cluster, names, shard_count=1)
    if len(servers) > 1:
        monkeypatch.setattr(switch, "REJECTION_TIMEOUT", 100)
        monkeypatch.setattr(switch, "EVICTION_TIMEOUT", 100)
    for server in servers:
        limit_to_one_version(server, 0)
    await cluster.etcd.txn([], [Put(NEWEST_RETRACTION_KEY, b"")])

    def is_settled():
        publication = cluster.loop.publication
        return publication.current.version > 1 or publication.last_version > 2

    await wait_for(is_settled, "the publication or the rejection of the replay")
    assert cluster.loop.publication.current.version > 1
    await wait_for_version(servers, cluster.loop.publication.current.version)
