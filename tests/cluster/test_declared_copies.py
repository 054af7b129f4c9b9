"""A storage node starts only at its recorded path and machine, and no node follows a symbolic link."""

import json
import shutil

import msgspec
import pytest

from coengage.cli.joining import run_member
from coengage.config import parse_config
from coengage.core.directory_owner import read_owner
from coengage.core.errors import CoengageError, InvalidInputError
from coengage.core.files import compute_checksum
from coengage.etcd.client import EtcdClient
from coengage.log.metadata.recovery import request_recovery
from coengage.transport.files.client import FileClient
from tests.cluster.test_identity import read_log, read_refusal, restart_node, wait_for_owners, write_merged_log
from tests.support.cluster_copies import check_refusal, read_files, run_declare, run_storage
from tests.support.cluster_storage import StorageCluster, read_values
from tests.support.waiting import wait_until


def read_cluster_id(directory):
    return read_owner(directory / "storage-0").identity.cluster_id


def write_files_of_0_5_1(directory):
    """Replace a storage node's owner file by one of format version 1, beside the paths.json of that release."""
    owner = msgspec.to_builtins(read_owner(directory))
    owner = {key: owner[key] for key in ("identity", "storage_nodes", "storage_index", "merged_directory")}
    body = json.dumps(owner | {"format_version": 1})
    (directory / "owner.json").write_text(f'{{"owner":{body},"checksum":"{compute_checksum([body.encode()])}"}}')
    (directory / "paths.json").write_text(json.dumps({"data_directories": [str(directory)], "format_version": 1}))


@pytest.fixture(scope="module")
def stopped_directory(tmp_path_factory):
    with run_storage(directory := tmp_path_factory.mktemp("stopped")):
        pass
    return directory


@pytest.mark.parametrize("has_owner", [True, False])  # Release 0.4.0 wrote none.
@pytest.mark.parametrize("link_name", ["", "etcd", "etcd/member", "etcd/member/wal", "files"])
def test_link_is_refused_before_its_target_changes(stopped_directory, tmp_path, link_name, has_owner):
    directory = shutil.copytree(stopped_directory, tmp_path / "copy")
    run_declare("move", directory)
    if not has_owner:
        (directory / "storage-0/owner.json").unlink()
    link = directory / "storage-0" / link_name
    link.symlink_to(link.rename(tmp_path / "volume"))
    expected_files = read_files(tmp_path / "volume")
    check_refusal(directory, f"{link} is a symbolic link")
    assert read_files(tmp_path / "volume") == expected_files


@pytest.mark.parametrize(
    ("role", "link_name"),
    [("storage", "data/etcd/member/wal"), ("storage", "merged/node/segment"), ("worker", "data/files")],
)
async def test_node_without_a_supervisor_refuses_a_link(tmp_path, role, link_name):
    (link := tmp_path / link_name).parent.mkdir(parents=True)
    link.symlink_to(tmp_path / "unmounted")
    values = {"node": {"data_directory": tmp_path / "data"}, "log": {"merged_directory": tmp_path / "merged"}}
    with pytest.raises(InvalidInputError, match=f"{link} is a symbolic link"):
        await run_member(parse_config(values), role, None)


async def test_directory_of_0_5_1_opens_once_its_links_are_replaced_by_their_targets(tmp_path):
    with run_storage(directory := tmp_path / "data") as cluster:
        rows, cluster_id = await write_merged_log(cluster.config), read_cluster_id(directory)
    write_files_of_0_5_1(directory / "storage-0")
    links = [directory / "storage-0/etcd/member/wal", directory / "storage-0/files"]
    for link in links:
        link.symlink_to(link.rename(tmp_path / link.name))
    (links[1] / "claim").write_bytes(b"claim")
    for link in links:
        check_refusal(directory, "is a symbolic link")
        target = link.resolve()
        link.unlink()
        target.rename(link)
    (alias := tmp_path / "alias").symlink_to(directory)  # It has the same real path.
    for path in directory, alias:
        with run_storage(path) as cluster:
            assert (await read_log(cluster), read_cluster_id(path)) == (rows, cluster_id)


async def test_copy_of_0_5_1_is_separated_only_from_an_original_that_exists(tmp_path):
    with run_storage(original := tmp_path / "original") as cluster:
        rows, cluster_id = await write_merged_log(cluster.config), read_cluster_id(original)
    write_files_of_0_5_1(original / "storage-0")
    check_refusal(shutil.copytree(original, tmp_path / "first"), "declare copy", log={"archive": str(tmp_path / "a")})
    with run_storage(copy := shutil.copytree(original, tmp_path / "second")) as cluster:
        assert await read_log(cluster) == rows
        assert read_cluster_id(copy) != cluster_id
    with run_storage(moved := original.rename(tmp_path / "moved")) as cluster:
        assert (await read_log(cluster), read_cluster_id(moved)) == (rows, cluster_id)


async def test_copy_needs_its_own_merged_directory(tmp_path):
    shared, own = ({"merged_directory": str(tmp_path / name)} for name in ("shared", "own"))
    with run_storage(tmp_path / "original", log=shared) as cluster:
        rows = await write_merged_log(cluster.config)
    expected_files, copy = read_files(tmp_path / "shared"), shutil.copytree(tmp_path / "original", tmp_path / "copy")
    check_refusal(copy, "coengage declare copy", log=shared)
    run_declare("copy", copy)
    check_refusal(copy, "its own copy of log.merged_directory", log=shared)
    shutil.copytree(tmp_path / "shared", tmp_path / "own", ignore=shutil.ignore_patterns("owner.json"))
    with run_storage(copy, log=own) as cluster:
        assert await read_log(cluster) == rows
    assert read_files(tmp_path / "shared") == expected_files


async def test_separately_declared_nodes_form_one_cluster_and_keep_their_exclusions(tmp_path):
    with run_storage(tmp_path / "original", 3) as original:
        original.kill_node(2)
        original.wait_for_exclusion([2])
        async with EtcdClient(original.config) as etcd:
            await etcd.put("/key", b"value", timeout=60)
        with pytest.raises(CoengageError, match="in use by another"):
            run_declare("copy", tmp_path / "original")
    copy = shutil.copytree(tmp_path / "original", tmp_path / "copy")
    with pytest.raises(InvalidInputError, match="the same --name"):
        run_declare("copy", copy / "storage-0")
    for index, name in (0, "mistake"), (0, "staging"), (1, "staging"), (2, "staging"):
        run_declare("copy", copy / f"storage-{index}", "--name", name)
    with run_storage(copy, 3) as cluster:
        assert await read_values(cluster, range(3)) == [b"value"] * 3
        async with EtcdClient(cluster.config) as etcd:
            assert {owner.identity.cluster_id for owner in wait_for_owners(cluster)} == {await etcd.read_cluster_id(60)}
    assert read_cluster_id(copy) != read_cluster_id(tmp_path / "original")
    assert not list(copy.glob("*/foreign-*"))


async def test_empty_nodes_that_recover_from_one_copied_disk_get_the_new_id(storage_cluster):
    cluster, original_id = storage_cluster, wait_for_owners(storage_cluster)[0].identity.cluster_id
    for index in range(3):
        cluster.kill_node(index)
    run_declare("copy", cluster.get_data_directory(0), "--name", "staging")
    for index in 1, 2:
        shutil.rmtree(cluster.get_data_directory(index))
    for index in range(3):
        cluster.start_node(index)
    cluster.wait_for_outage(0, "--without storage-1 --without storage-2")
    async with FileClient(cluster.config) as files:
        await request_recovery(files, cluster.config.cluster.storage_nodes, ["storage-1", "storage-2"])
    cluster.wait_until_ready()
    (cluster_id,) = {owner.identity.cluster_id for owner in wait_for_owners(cluster)}
    assert cluster_id != original_id


def test_disk_moves_to_another_machine_only_beside_a_majority(tmp_path):
    with StorageCluster(tmp_path, 3, {"node": {"machine_id": "first"}}) as cluster:
        wait_for_owners(cluster)
        restart_node(cluster, 0, node={"machine_id": "second"})
        wait_until(lambda: wait_for_owners(cluster)[0].machine_id == "second", "the new machine ID", 60)
        cluster.kill_node(2)
        restart_node(cluster, 0, node={"machine_id": "third"})
        assert f"coengage declare move {cluster.get_data_directory(0)}`" in read_refusal(cluster, 0)
        restart_node(cluster, 0, node={"machine_id": ""})  # As in a container.
        cluster.start_node(2)
        wait_until(lambda: wait_for_owners(cluster)[0].machine_id == "", "the start without a machine ID", 60)
