"""Damage to the revisions or version of a rewritten key, which no checksum covers."""

import dataclasses
import itertools
from types import SimpleNamespace

import pytest

from coengage.etcd.client import CompactedRevisionError, Compare, EtcdClient, KeyValue, Put, RangeResult
from coengage.roles.storage.etcd_hashes import Verdict, apply_revision_reports, judge_hashes
from coengage.roles.storage.etcd_revisions import find_superseded_members, has_damaged_mod_revision
from coengage.roles.storage.etcd_wal import encode_varint
from coengage.transport.addresses import ETCD_CHECK_PORT_OFFSET
from tests.cluster.test_etcd_database import alter_database, append_entries
from tests.support.cluster_storage import connect_to_member
from tests.support.waiting import wait_until

ITEM = KeyValue("/key", b"value", 5, 300, 3, 0)


def encode_item(item):
    """Return the start of the item's KeyValue message."""
    fields = (0x10, item.create_revision, 0x18, item.mod_revision, 0x20, item.version)
    return b"\x0a" + encode_varint(len(item.key)) + item.key.encode() + b"".join(map(encode_varint, fields))


def create_member(item):
    async def read_range(key, revision=1000, **_):
        if revision < 1000:
            raise CompactedRevisionError(f"{revision=}")
        return RangeResult(1000, [item], False)

    return SimpleNamespace(range=read_range)


async def test_member_that_diverged_after_a_damaged_mod_revision_is_replaced_without_a_third_vote(storage_cluster):
    cluster = storage_cluster
    cluster.kill_node(2)
    async with EtcdClient(cluster.config) as client:
        await append_entries(client, 1100)
        cluster.wait_for_exclusion([2])
        for key in ("/key", "/other", "/other", "/key"):
            await client.put(key, b"value", timeout=30)
        item = await client.get("/key", timeout=30)
        damaged_item = dataclasses.replace(item, mod_revision=item.mod_revision ^ 1)
        await alter_database(cluster, client, 1, encode_item(item), encode_item(damaged_item))
        async with EtcdClient(cluster.config, cluster.config.cluster.storage_nodes[:1], ETCD_CHECK_PORT_OFFSET) as etcd:
            is_unchanged = Compare("/key", "mod_revision", "==", item.mod_revision)
            assert (await etcd.txn([is_unchanged], [Put("/new", b"new")], idempotent=True, timeout=30)).succeeded
        cluster.restart_nodes(range(3))
        await client.put("/other", b"", timeout=60)
    wait_until(lambda: cluster.count_log_entries("readmitted", [1]), "the repair", 90)
    cluster.wait_until_ready()
    assert not cluster.count_log_entries("readmitted", [0])
    for index in range(3):
        async with connect_to_member(cluster, index) as member:
            assert await member.get("/key", timeout=60) == item
            assert (await member.get("/new", timeout=60)).value == b"new"


async def test_lease_grant_can_be_repeated(etcd, monkeypatch):
    async def call_twice(*arguments):
        await call(*arguments)
        return await call(*arguments)

    call = etcd.call
    with monkeypatch.context() as patch:
        patch.setattr(etcd, "call", call_twice)
        lease_id = await etcd.grant_lease(600)
    assert await etcd.renew_lease(lease_id)


async def test_lease_id_with_a_bit_of_the_most_similar_live_one_needs_no_operator(storage_cluster):
    cluster = storage_cluster
    cluster.kill_node(2)
    cluster.wait_for_exclusion([2])
    async with EtcdClient(cluster.config) as client:
        await client.put("/other", b"", timeout=60)
        pairs = itertools.combinations([await client.grant_lease(600) for _ in range(32)], 2)
        lease_id, other_id = min(pairs, key=lambda pair: (pair[0] ^ pair[1]).bit_count())
        difference = lease_id ^ other_id
        damaged_id = lease_id ^ (difference & -difference)
        await client.put("/key", b"leased value", lease=lease_id, timeout=30)
        old, new = (b"leased value\x30" + encode_varint(value) for value in (lease_id, damaged_id))
        await alter_database(cluster, client, 1, old, new)
        cluster.restart_nodes(range(3))
        await client.put("/other", b"", timeout=60)
        assert (await client.get("/key", timeout=60)).lease == lease_id


@pytest.mark.parametrize("bit_index", range(14))
async def test_flipped_mod_revision_counts_unless_it_is_in_a_free_page(tmp_path, bit_index):
    def write_database(*records):
        path.write_bytes(
            b"".join(revision.to_bytes(8) + b"_" + bytes(8) + encode_item(item) for revision, item in records)
        )

    path, damaged_item = tmp_path / "db", dataclasses.replace(ITEM, mod_revision=ITEM.mod_revision ^ 1 << bit_index)
    write_database((ITEM.mod_revision, ITEM), (ITEM.mod_revision, damaged_item))
    assert await has_damaged_mod_revision(create_member(damaged_item), path)
    assert not await has_damaged_mod_revision(create_member(ITEM), path)
    write_database((ITEM.mod_revision, ITEM), (damaged_item.mod_revision, ITEM))
    assert not await has_damaged_mod_revision(create_member(ITEM), path)


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, set()),
        ({"version": 2}, {1}),
        ({"version": 7}, {0}),
        ({"create_revision": 4}, {1}),
        ({"create_revision": 7}, {0}),
        ({"create_revision": 7, "version": 2}, {0, 1}),
        ({"version": 7, "mod_revision": 301}, set()),
        ({"version": 7, "value": b"other"}, set()),
        ({"version": 7, "lease": 1}, set()),
    ],
)
async def test_higher_counters_decide_only_between_otherwise_equal_databases(changes, expected):
    members = {0: create_member(ITEM), 1: create_member(dataclasses.replace(ITEM, **changes))}
    assert await find_superseded_members(members, 1000) == expected


@pytest.mark.parametrize(
    ("hashes", "own_index", "expected"),
    [
        ({0: 7}, 0, Verdict.INTACT),
        ({1: 8}, 1, Verdict.DAMAGED),
        ({0: 7, 1: 8, 2: 8}, 0, Verdict.INTACT),
        ({1: 8, 2: 8}, 1, Verdict.DAMAGED),
        ({1: 8, 2: 8}, 2, Verdict.DAMAGED),
        ({2: 8}, 2, Verdict.UNKNOWN),
        ({0: 7, 1: 7}, 1, Verdict.INTACT),
    ],
)
def test_verdict_if_member_1_reports_damage_and_member_2_is_a_copy(hashes, own_index, expected):
    state = SimpleNamespace(is_running=True)
    reports = {
        index: SimpleNamespace(state=state, has_damaged_revision=index == 1, is_unconfirmed_copy=index == 2)
        for index in range(3)
    }
    assert judge_hashes(*apply_revision_reports(hashes, reports, own_index), own_index, 2, [2]) is expected
