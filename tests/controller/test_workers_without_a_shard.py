"""Workers that reach only the servers of some shards."""

from unittest.mock import AsyncMock, Mock

import pytest

from coengage.build.executors import dask_scheduler
from coengage.etcd.membership import NodeInfo
from coengage.publication.records import PublicationState, VersionRecord
from coengage.publication.store import PUBLICATION_KEY, encode_record
from tests.support.publication_simulation import create_graph

ASSIGNMENTS = {"S": 0, "T": 0, "U": 1, "V": 1, "W": 2}


@pytest.mark.parametrize(
    ("unreachable_peers", "expected_workers"),
    [
        ({"a": "ST", "b": "ST", "c": ""}, "ab"),
        ({"a": "STW", "b": "STW", "c": "W"}, "ab"),
        ({"a": "ST", "b": "ST", "c": "UV", "d": "UV"}, "bd"),
        ({"a": "ST", "b": "UV", "c": ""}, ""),
        ({"a": "SU", "b": "SU", "c": ""}, ""),
    ],
)
async def test_two_workers_that_reach_no_replica_of_a_shard_are_not_both_used(
    etcd, monkeypatch, unreachable_peers, expected_workers
):
    async def list_nodes(_, role=None):
        return [] if role else [NodeInfo(name, "server", name, 0) for name in ASSIGNMENTS]

    monkeypatch.setattr(dask_scheduler, "list_nodes", list_nodes)
    current = VersionRecord(1, create_graph("graph", 3), ASSIGNMENTS)
    await etcd.put(PUBLICATION_KEY, encode_record(PublicationState(current)))
    scheduler = dask_scheduler.BuildScheduler(Mock(), None, etcd, None, has_failed_read=True)
    scheduler.shard_count = current.graph.shard_count
    scheduler.get_responsive_workers = lambda: unreachable_peers
    scheduler._probe_links = AsyncMock(return_value=unreachable_peers)
    await scheduler.wait_for_workers()
    assert scheduler.isolated_workers == set(expected_workers)
