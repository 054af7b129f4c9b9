"""A retraction must not empty a graph whose other events are still saved."""

import asyncio
import contextlib
from dataclasses import replace

import pytest

from coengage import Client
from coengage.core.errors import CoengageError
from coengage.core.manifest import RowTotals
from coengage.etcd.client import EtcdClient
from coengage.log.read.retractions import EventRange
from coengage.publication.progress import BuildError
from coengage.publication.store import SnapshotReader, encode_aggregates, read_aggregates
from coengage.roles.controller.published_window import infer_after_offset
from tests.controller.test_aggregates import Builder, append_day
from tests.controller.test_event_copies import create_config
from tests.controller.test_removal_builds import SMALL_CLUSTER, create_events, restart_controller
from tests.support.cluster import LocalCluster, send_unhedged_events
from tests.support.memory_log import MemoryCut, MemoryLog
from tests.support.publication_simulation import create_graph
from tests.support.waiting import wait_until


@pytest.fixture
def cluster(tmp_path):
    """Its graph has 2 events, which were older than the history window at their cut."""
    config = {"build": {"history_window": "32ms"}, "events": {"weights": {"click": 1, "impression": 0}}}
    with LocalCluster(tmp_path, config, **SMALL_CLUSTER) as cluster, Client(cluster.url) as client:
        client.send_events(create_events("ana"), backfill=True)
        wait_until(lambda: client.get_status()["version"], "the first version", 600)
        yield cluster


def test_retraction_of_most_rows_publishes_no_empty_graph_while_the_others_are_unreadable(tmp_path, monkeypatch):
    def read_newest_rows(cut, slots):
        segments = [segment for segment in cut.event_segments if segment.last_offset == offset]
        if segments != cut.event_segments and not cut.skip_damaged:
            raise BuildError("merge", "log.archive lacks a file")
        return read_rows(replace(cut, event_segments=segments), slots)

    builder, config = Builder(tmp_path, log := MemoryLog()), create_config(100_000)
    append_day(log, 0, event_count=2000)
    builder.update_aggregates(config, now_ms := append_day(log, 1, event_count=3000))
    offset, read_rows = log.offset, MemoryCut.read_rows
    log.retract_events(EventRange(offset, offset))
    monkeypatch.setattr(MemoryCut, "read_rows", read_newest_rows)
    with contextlib.suppress(BuildError):
        builder.update_aggregates(config, now_ms, is_overdue=True)
    assert builder.aggregates.event_count > 0


def test_retraction_of_all_events_in_the_window_keeps_the_served_events(cluster):
    with Client(cluster.url) as client:
        client.retract_events(first_offset=send_unhedged_events(client, create_events("wrong")))
        with contextlib.suppress(CoengageError):  # A build of an empty window may fail.
            client.build()
        assert client.get_similar_items("tent").items == ["item-of-ana"]


def test_window_with_only_unused_events_keeps_the_graph_and_publishes_a_deletion(cluster):
    with Client(cluster.url) as client:
        client.send_events(create_events("bo"))
        assert client.build()["event_count"] == 2
        client.send_events([{"user_id": user, "item_id": "ad", "event_type": "impression"} for user in ("cy", "di")])
        with pytest.raises(CoengageError, match=r"no event was saved .* without a positive weight"):
            client.build()
        client.delete_users(["cy"])
        assert client.build()["event_count"] == 3
        assert client.get_similar_items("tent").items == ["item-of-bo"]
        client.delete_users(["bo"])
        assert client.build()["event_count"] == 1


@pytest.mark.parametrize(
    ("earlier_offsets", "first_offset", "history_complete", "expected"),
    [([], 5, True, 4), ([8], 5, True, 8), ([2], 5, True, 4), ([8], 15, False, 8), ([8], None, True, 8)],
)
def test_inferred_window_has_the_offsets_that_the_graph_has_read(
    earlier_offsets, first_offset, history_complete, expected
):
    graphs = [replace(create_graph(str(offset), 1), log_offset=offset) for offset in [*earlier_offsets, 20]]
    rows_read = RowTotals(first_offset, 1, "") if first_offset else None
    graphs[-1] = replace(graphs[-1], rows_read=rows_read, history_complete=history_complete)
    assert infer_after_offset(graphs) == expected


async def clear_after_offset(config):
    async with EtcdClient(config) as etcd:
        await (reader := SnapshotReader(etcd, 60)).read_snapshot()
        graph = reader.snapshot.publication.current.graph
        stored = await read_aggregates(etcd, graph.build_id)
        stored = replace(stored, rule=replace(stored.rule, after_offset=None))
        await etcd.txn([], encode_aggregates(graph.build_id, stored), idempotent=True, timeout=60)


def test_retraction_after_an_upgrade_keeps_the_served_events(cluster):
    asyncio.run(clear_after_offset(cluster.config))
    with Client(cluster.url) as client:
        client.retract_events(first_offset=client.get_status()["log_offset"])  # Causes a reread, but covers no event.
        assert client.build()["event_count"] == 2


def test_retention_after_an_upgrade_keeps_only_the_newest_graphs_window(cluster):
    with Client(cluster.url) as client:
        client.send_events(create_events("bo"), backfill=True)
        assert client.build()["event_count"] == 2
        asyncio.run(clear_after_offset(cluster.config))
        restart_controller(cluster, log={"retention": "20s"}, serving={"pool_window": "20s"})
        wait_until(lambda: not cluster.run_command("export-user", "ana")["events"], "the effect of log.retention", 120)
        assert len(cluster.run_command("export-user", "bo")["events"]) == 2
