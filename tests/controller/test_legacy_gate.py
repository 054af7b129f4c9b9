"""The quality gate's baseline after an upgrade from release 0.5.0, which also counted the nodes of unused types."""

import asyncio
from dataclasses import replace

import msgspec

from coengage import Client
from coengage.etcd.client import Compare, EtcdClient, Put
from coengage.publication.records import PublicationState
from coengage.publication.store import MARK_CHANGED, PUBLICATION_KEY, decode_record, encode_record
from tests.controller.test_removal_builds import SMALL_CLUSTER, restart_controller
from tests.support.cluster import LocalCluster
from tests.support.waiting import wait_until


async def store_legacy_summary(config, user_count):
    async with EtcdClient(config) as etcd:
        item = await etcd.get(PUBLICATION_KEY)
        state = decode_record(item.value, PublicationState)
        graph = replace(state.current.graph, event_weights={}, user_count=user_count)
        state = msgspec.structs.replace(state, current=msgspec.structs.replace(state.current, graph=graph))
        is_unchanged = Compare(PUBLICATION_KEY, "mod_revision", "==", item.mod_revision)
        puts = [Put(PUBLICATION_KEY, encode_record(state)), MARK_CHANGED]
        return (await etcd.txn([is_unchanged], puts, idempotent=True, timeout=60)).succeeded


def test_first_graph_after_an_upgrade_is_held_if_it_loses_most_users(tmp_path):
    def has_outcome():
        return (status := client.get_status())["build"]["hold"] or status["log_offset"] >= offset

    rare_users = [f"rare-{index}" for index in range(900)]
    events = [{"user_id": f"user-{index % 100}", "item_id": f"item-{index // 100}"} for index in range(55_000)]
    events += [{"user_id": user, "item_id": "item-0"} for user in rare_users]
    events += [
        {"user_id": f"viewer-{index}", "item_id": item, "event_type": "impression"}
        for index in range(3000)
        for item in ("ad", "banner")
    ]
    config = {"events": {"weights": {"click": 1, "impression": 0}}, "ranking": {"tune": False}}
    with LocalCluster(tmp_path, config, **SMALL_CLUSTER) as cluster, Client(cluster.url) as client:
        client.send_events(events, backfill=True)
        assert client.build()["event_count"] == len(events)
        wait_until(lambda: asyncio.run(store_legacy_summary(cluster.config, 4000)), "the changed summary")
        offset = client.delete_users(rare_users).offset
        restart_controller(cluster, build={"refresh_interval": "1s"})
        wait_until(has_outcome, "a held or published graph", 600)
        hold = client.get_status()["build"]["hold"]
        assert hold and hold["deviations"] == ["user_count went from 1,000 to 100"]
