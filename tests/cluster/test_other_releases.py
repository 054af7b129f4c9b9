"""Nodes of another release beside this one. The tests make the same requests as those releases."""

import multiprocessing
from typing import Literal

import msgspec
import pytest

from coengage.cli import joining
from coengage.cli.node_files import override_config
from coengage.core.directory_owner import exclude_earlier_releases, is_locked_by_other_process, lock_directory
from coengage.core.errors import CoengageError, UnavailableError
from coengage.etcd.checksums import add_checksum
from coengage.etcd.client import EtcdClient
from coengage.etcd.cluster_record import CLUSTER_FORMAT_VERSION, CLUSTER_ID_KEY, CLUSTER_RECORD_KEY
from tests.cluster.test_etcd_values import store_bytes
from tests.cluster.test_joining import member, restore_process_membership  # noqa: F401
from tests.support.cluster_storage import StorageCluster


class Version1Record(msgspec.Struct):
    format_version: Literal[1]


@pytest.fixture
def set_format_version(member):  # noqa: F811
    async def set_version(format_version):
        record = msgspec.json.decode((await member.get(CLUSTER_RECORD_KEY)).value)
        await member.put(CLUSTER_RECORD_KEY, msgspec.json.encode(record | {"format_version": format_version}))
        return member

    return set_version


@pytest.mark.parametrize(
    ("version", "message"), [(1, "earlier release"), (CLUSTER_FORMAT_VERSION + 1, "later release")]
)
async def test_client_writes_nothing_to_a_cluster_of_another_release(set_format_version, etcd_config, version, message):
    etcd = await set_format_version(version)
    async with EtcdClient(etcd_config) as client:
        with pytest.raises(CoengageError, match=message):
            await client.put("/key", b"")
    assert await etcd.get("/key") is None


async def test_upgrade_fences_release_0_5_0_and_keeps_a_sole_members_values_of_0_4_0(set_format_version, etcd_config):
    etcd = await set_format_version(1)
    await store_bytes(etcd, "/key", b"without a checksum")
    old_id = await etcd.get(CLUSTER_ID_KEY)
    await joining._wait_for_record(etcd, etcd_config, proposed_origin="")
    new_id = await etcd.get(CLUSTER_ID_KEY)
    assert new_id.value == old_id.value and new_id.mod_revision > old_id.mod_revision
    with pytest.raises(msgspec.ValidationError):
        msgspec.json.decode((await etcd.get(CLUSTER_RECORD_KEY)).value, type=Version1Record)
    async with EtcdClient(etcd_config) as client:
        assert (await client.get("/key")).value == b"without a checksum"


async def test_sole_member_returns_a_report_of_release_0_4_0(etcd):
    await store_bytes(etcd, key := "/publication/reports/1", value := b'[1,{"name":"server-1"}]')
    assert (await etcd.get(key)).value == value


async def test_minority_of_storage_nodes_does_not_upgrade_the_cluster(etcd_config, first_port):
    addresses = [f"127.0.0.1:{first_port + 4 * index}" for index in range(3)]
    config = override_config(etcd_config, cluster={"storage_nodes": addresses}, node={"port": first_port})
    assert not await joining._has_majority_with_own_release(config)


async def test_storage_nodes_read_values_of_release_0_4_0_and_keep_it_from_their_directories(tmp_path):
    values = [b"", b"17", b'[1,{"name":"server-1"}]', b"\x78\x9c\x03"]
    with StorageCluster(tmp_path) as cluster:
        async with EtcdClient(cluster.config) as etcd:
            await etcd.read_cluster_id(60)
            for index, value in enumerate(values):
                await etcd.call("kv/put", {"key": b"/a/%d" % index, "value": value}, "idempotent_write", 60)
            assert [item.value for item in (await etcd.range("/a/", prefix=True, timeout=60)).items] == values
            damaged = {"key": b"/b", "value": b"A" + add_checksum(b"/b", b"value")[1:]}
            await etcd.call("kv/put", damaged, "idempotent_write", 60)
            with pytest.raises(UnavailableError):
                await etcd.get("/b", timeout=2)
    for index in range(3):
        with pytest.raises(IsADirectoryError):
            (cluster.get_data_directory(index) / "lock").open("a")


def test_directory_stays_locked_when_it_excludes_earlier_releases(tmp_path):
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        with lock_directory(tmp_path):
            exclude_earlier_releases(tmp_path)
            assert pool.apply(is_locked_by_other_process, [tmp_path])
        assert not pool.apply(is_locked_by_other_process, [tmp_path])
