"""Damage to the files of running etcd members."""

import asyncio
import contextlib
import os
import re

import pytest

from coengage.core.errors import UnavailableError
from coengage.etcd.client import EtcdClient
from coengage.roles.storage.etcd_disk import EtcdDisk
from coengage.roles.storage.etcd_hashes import Verdict, judge_hashes
from tests.support.cluster_storage import StorageCluster, connect_to_member, read_values
from tests.support.waiting import wait_until


async def append_entries(client, entry_count):
    """etcd takes a snapshot every 1,000 entries."""
    for _ in range(entry_count // 10):
        await asyncio.gather(*(client.put(f"/filler/{index}", b"", timeout=30) for index in range(10)))


async def alter_database(cluster, client, index, old, new):
    """Replace bytes in a running member's database file, which a physical compaction flushes first."""
    revision = await client.put("/flush", b"", timeout=30)
    async with connect_to_member(cluster, index) as member:
        await member.call("kv/compaction", {"revision": revision, "physical": True}, "write")
    with (cluster.get_data_directory(index) / "etcd/member/snap/db").open("r+b") as file:
        offsets = [match.start() for match in re.finditer(re.escape(old), file.read())]
        assert offsets
        for offset in offsets:
            os.pwrite(file.fileno(), new, offset)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with StorageCluster(tmp_path_factory.mktemp("storage")) as cluster:
        yield cluster


@pytest.fixture
async def client(cluster):
    async with EtcdClient(cluster.config) as client:
        await client.put("/key", b"new value", timeout=30)
        yield client


@contextlib.contextmanager
def expect_replacement(cluster, index):
    """Require that only the member at `index` is replaced."""
    own_count, total_count = cluster.count_log_entries("readmitted", [index]), cluster.count_log_entries("readmitted")
    yield
    wait_until(lambda: cluster.count_log_entries("readmitted", [index]) > own_count, "the repair", 90)
    cluster.wait_until_ready()
    assert cluster.count_log_entries("readmitted") == total_count + 1


async def test_damaged_value_is_never_returned_and_is_repaired(cluster, client):
    with expect_replacement(cluster, 0):
        await alter_database(cluster, client, 0, b"new value", b"bad value")
        async with connect_to_member(cluster, 0) as member:
            with contextlib.suppress(UnavailableError):
                assert (await member.get("/key", timeout=0.5)).value == b"new value"
        assert (await client.get("/key", timeout=30)).value == b"new value"
    assert await read_values(cluster, range(3)) == [b"new value"] * 3


async def test_hash_comparison_finds_damage_that_no_checksum_covers(cluster, client):
    await client.call("kv/put", {"key": b"/unchecked", "value": b"plain value"}, "idempotent_write")
    with expect_replacement(cluster, 1):
        await alter_database(cluster, client, 1, b"plain value", b"wrong value")
    async with connect_to_member(cluster, 1) as member:
        assert (await member.get("/unchecked", timeout=30)).value == b"plain value"


@pytest.mark.parametrize(
    ("hashes", "damaged_indexes", "expected"),
    [
        ({0: 7, 1: 7}, set(), Verdict.INTACT),
        ({0: 7}, set(), Verdict.UNKNOWN),
        ({0: 7, 1: 7, 2: 8}, set(), Verdict.INTACT),
        ({0: 8, 1: 7, 2: 7}, set(), Verdict.DAMAGED),
        ({0: 8, 1: 7}, set(), Verdict.DISPUTED),
        ({0: 8, 1: 7}, {0}, Verdict.DAMAGED),
        ({0: 8, 1: 7}, {0, 1}, Verdict.DISPUTED),
        ({0: 7, 1: 8, 2: 8}, {1, 2}, Verdict.INTACT),
    ],
)
def test_verdict_on_the_own_database(hashes, damaged_indexes, expected):
    assert judge_hashes(hashes, damaged_indexes, own_index=0, majority=2) is expected


def flip_bit(path):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 100)[0] ^ 1]), 100)


@pytest.mark.parametrize(
    ("index", "pattern", "damage_file"),
    [(0, "wal/*.wal", flip_bit), (1, "wal/*.wal", os.unlink), (2, "snap/db", os.unlink), (0, "snap/*.snap", flip_bit)],
)
async def test_member_that_could_not_restart_is_replaced(cluster, client, index, pattern, damage_file):
    if pattern.endswith(".snap"):
        await append_entries(client, 1100)
    with expect_replacement(cluster, index):
        for path in cluster.get_data_directory(index).glob(f"etcd/member/{pattern}"):
            damage_file(path)
    assert await read_values(cluster, range(3)) == [b"new value"] * 3


async def test_damaged_member_and_a_half_excluded_node_do_not_wait_for_each_other(cluster, client):
    cluster.pause_node(2)
    try:
        for path in cluster.get_data_directory(1).glob("etcd/member/wal/*.wal"):
            path.unlink()
        wait_until(lambda: EtcdDisk(cluster.nodes[0].config).record.removal, "the start of the exclusion", 90)
        await client.put("/key", b"last value", timeout=30)
    finally:
        cluster.resume_node(2)
    wait_until(lambda: not EtcdDisk(cluster.nodes[0].config).record.removal, "the end of the exclusion", 90)
    cluster.wait_until_ready()
    assert await read_values(cluster, range(3)) == [b"last value"] * 3
