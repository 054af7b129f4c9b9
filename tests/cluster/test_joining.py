"""The cluster record, and the identity of processes, peer connections and recomputable directories."""

import asyncio
import socket

import msgspec
import pytest

from coengage.cli.joining import run_member
from coengage.cli.node_directories import read_storage_owner
from coengage.cli.node_files import override_config
from coengage.config import parse_config
from coengage.core.directory_owner import OWNER_FILE_NAME, DirectoryOwner, read_owner, write_owner
from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.core.identity import NEW_ORIGIN, UNKNOWN_IDENTITY, ClusterIdentity, process_membership
from coengage.etcd.client import EtcdClient
from coengage.etcd.cluster_creation import propose_cluster
from coengage.etcd.cluster_record import CLUSTER_RECORD_KEY, ClusterRecord, ForeignClusterError
from coengage.publication.store import MANIFESTS_PREFIX
from coengage.transport import peer_transport
from coengage.transport.credentials import write_credentials
from coengage.transport.files.client import FileClient
from coengage.transport.files.service import FileService

OWN, FOREIGN = ClusterIdentity("a" * 32, NEW_ORIGIN), ClusterIdentity("b" * 32, NEW_ORIGIN)


@pytest.fixture(autouse=True)
def restore_process_membership(monkeypatch):
    for name, value in vars(process_membership).items():
        monkeypatch.setattr(process_membership, name, value)


@pytest.fixture
async def member(etcd_config):
    async with EtcdClient(etcd_config, etcd_config.cluster.storage_nodes) as client:
        yield client


async def test_upgrade_keeps_the_log_id_and_takes_the_storage_list_of_a_majority(member, etcd_config):
    await member.delete(CLUSTER_RECORD_KEY)
    await member.call("kv/put", {"key": b"/log/id", "value": b"c" * 32}, "write")
    addresses = ("127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3")  # Only stored, never contacted.
    for port, storage_nodes, origin in (1, addresses[::-1], "7"), (2, addresses, ""), (3, addresses, "7"):
        assert await member.get(CLUSTER_RECORD_KEY) is None
        config = override_config(etcd_config, cluster={"storage_nodes": storage_nodes}, node={"port": port})
        for _ in range(2):
            await propose_cluster(member, config, origin)
    record = msgspec.json.decode((await member.get(CLUSTER_RECORD_KEY)).value, type=ClusterRecord)
    assert record == ClusterRecord(ClusterIdentity("c" * 32, "7"), addresses)


async def test_client_with_another_storage_list_writes_nothing(etcd, etcd_config, first_port):
    (address,) = etcd_config.cluster.storage_nodes
    config = override_config(etcd_config, cluster={"storage_nodes": [address, f"127.0.0.1:{first_port}"]})
    async with EtcdClient(config) as client:
        with pytest.raises(ForeignClusterError, match=r"cluster\.storage_nodes"):
            await client.put("/key", b"")
    assert await etcd.get("/key") is None
    with pytest.raises(InvalidInputError, match="listed twice"):
        override_config(etcd_config, cluster={"storage_nodes": [address] * 3})


@pytest.mark.parametrize(
    ("owner", "is_published", "is_kept"),
    [("own", False, True), ("foreign", True, False), (None, True, True), (None, False, False)],
)
async def test_worker_uses_only_files_of_its_cluster(etcd, etcd_config, tmp_path, owner, is_published, is_kept):
    identity = ClusterIdentity(await etcd.read_cluster_id(), NEW_ORIGIN)
    (path := tmp_path / "files/build-1/lists").parent.mkdir(parents=True)
    path.write_bytes(b"content")
    await etcd.put(f"{MANIFESTS_PREFIX}build-{1 if is_published else 10}/0", b"")
    if owner:
        write_owner(tmp_path, DirectoryOwner(identity if owner == "own" else FOREIGN))

    async def run_node(config):
        async with EtcdClient(config) as client:
            await client.get("/key", timeout=60)
        assert path.exists() == is_kept

    await run_member(override_config(etcd_config, node={"data_directory": tmp_path}), "worker", run_node)
    assert read_owner(tmp_path).identity == process_membership.identity == identity
    assert [copy.read_bytes() for copy in tmp_path.rglob("lists")] == [b"content"]


async def test_node_deletes_nothing_before_it_has_joined(tmp_path, first_port):
    config, process_membership.is_joining = parse_config({"node": {"port": first_port}}), True
    (tmp_path / "segment").write_bytes(b"")
    async with FileService(config, tmp_path), FileClient(config) as files:
        with pytest.raises(UnavailableError, match="has not reached a quorum"):
            await files.delete(config.node.address, prefix="")
        assert (tmp_path / "segment").exists()
        write_owner(tmp_path, DirectoryOwner(OWN))
        process_membership.is_joining = False
        await files.delete(config.node.address, prefix="")
    assert [path.name for path in tmp_path.iterdir()] == [OWNER_FILE_NAME]


@pytest.mark.parametrize("security", [None, {}, {"encrypt_data": True}])
@pytest.mark.parametrize(
    ("client_identity", "server_identity", "is_storage_node", "is_accepted"),
    [
        (OWN, OWN, False, True),
        (OWN, FOREIGN, True, False),
        (OWN, ClusterIdentity(origin="7"), True, False),
        (OWN._replace(origin="7"), ClusterIdentity(origin="7"), True, True),
        (UNKNOWN_IDENTITY, OWN, True, True),
        (OWN, UNKNOWN_IDENTITY, True, True),
        (OWN, UNKNOWN_IDENTITY, False, False),
    ],
)
async def test_peers_connect_only_within_a_cluster(
    tmp_path, first_port, monkeypatch, security, client_identity, server_identity, is_storage_node, is_accepted
):
    write_credentials(tmp_path, [])
    values = {"cluster": {"storage_nodes": [f"127.0.0.1:{first_port}"] * is_storage_node}}
    values["security"] = {} if security is None else {"secrets_directory": tmp_path, **security}
    transport, hellos = peer_transport.PeerTransport(parse_config(values)), []
    for identity in (server_identity, client_identity) * 2:
        process_membership.identity = identity
        hellos.append(peer_transport.create_hello())
    monkeypatch.setattr(peer_transport, "create_hello", hellos.pop)
    server = await transport.listen(asyncio.Protocol, socket.create_server(("127.0.0.1", first_port)))
    assert await transport.read_identity(f"127.0.0.1:{first_port}", 60) == server_identity
    (result,) = await asyncio.gather(
        transport.connect(asyncio.Protocol, "127.0.0.1", first_port), return_exceptions=True
    )
    assert isinstance(result, asyncio.Protocol if is_accepted else PermissionError)
    server.close()


def test_owner_file_with_any_flipped_bit_counts_as_missing(tmp_path):
    write_owner(tmp_path, owner := DirectoryOwner(OWN, ("a:1", "b:1", "c:1"), 2))
    assert read_owner(tmp_path) == owner
    content = (tmp_path / OWNER_FILE_NAME).read_bytes()
    for bit_index in range(8 * len(content)):
        (tmp_path / OWNER_FILE_NAME).write_bytes((int.from_bytes(content) ^ 1 << bit_index).to_bytes(len(content)))
        assert read_owner(tmp_path) is None


def test_disk_of_an_earlier_release_keeps_its_origin_after_the_migration(tmp_path):
    (mark_path := tmp_path / "etcd/high-water-mark.json").parent.mkdir()
    mark_path.write_text('{"cluster_id":"7","applied_index":9,"revision":3,"is_joining":false,"format_version":1}')
    read_storage_owner(tmp_path)
    mark_path.unlink()
    assert read_storage_owner(tmp_path).identity == ClusterIdentity(origin="7")
