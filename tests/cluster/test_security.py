import asyncio
import socket
import ssl

import aiohttp
import pytest
import uvloop

from coengage.cli.node_files import override_config
from coengage.config import Config, parse_config
from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.etcd.client import EtcdClient
from coengage.transport.addresses import get_etcd_url
from coengage.transport.credentials import write_credentials
from coengage.transport.files.client import FileClient
from coengage.transport.peer_transport import PeerTransport, create_hello
from coengage.transport.security import check_credentials, resolve_bind_address
from tests.support.cluster_storage import StorageCluster
from tests.support.peer_streams import open_peer_stream


def create_secure_config(directory, **security):
    write_credentials(directory, ["localhost"])
    return parse_config({"security": {"secrets_directory": directory, **security}})


class EchoProtocol(asyncio.BufferedProtocol):
    def __init__(self, connections):
        self.connections, self.buffer = connections, bytearray(100)

    def connection_made(self, transport):
        self.transport = transport
        self.connections.append(transport)

    def get_buffer(self, _):
        return self.buffer

    def buffer_updated(self, size):
        self.transport.write(self.buffer[:size])


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run])
@pytest.mark.parametrize("encrypt_data", [False, True])
def test_only_a_peer_with_the_same_secrets_reaches_the_protocol(tmp_path, first_port, encrypt_data, run):
    config, foreign_config = (create_secure_config(tmp_path / name, encrypt_data=encrypt_data) for name in "ab")
    message, connections = b"x" * 64, []

    async def exchange_message(client_config):
        reader, writer = await open_peer_stream(client_config, first_port)
        try:
            writer.write(message)
            return await reader.readexactly(len(message))
        finally:
            writer.close()

    async def check_clients():
        listener = socket.create_server(("127.0.0.1", first_port))
        server = await PeerTransport(config).listen(lambda: EchoProtocol(connections), listener)
        for client_config in (Config(), foreign_config):
            with pytest.raises((OSError, EOFError)):
                await exchange_message(client_config)
        assert not connections
        assert await exchange_message(config) == message
        server.close()

    run(check_clients())


async def test_server_refuses_a_wrong_signature(tmp_path, first_port):
    connections = []
    listener = socket.create_server(("127.0.0.1", first_port))
    async with await PeerTransport(create_secure_config(tmp_path)).listen(lambda: EchoProtocol(connections), listener):
        reader, writer = await asyncio.open_connection("127.0.0.1", first_port)
        writer.write(hello := create_hello())
        writer.write((await reader.readexactly(len(hello) + 32))[-32:])  # The server's own signature.
        assert await reader.read() == b"" and not connections
        writer.close()


async def test_every_storage_port_requires_credentials(tmp_path):
    security = create_secure_config(tmp_path / "secrets").security.model_dump()
    with StorageCluster(tmp_path, config={"security": security, "node": {"host": "localhost"}}) as cluster:
        address = cluster.config.cluster.storage_nodes[0]
        async with EtcdClient(cluster.config) as etcd, FileClient(cluster.config) as files:
            assert await etcd.renew_lease(await etcd.grant_lease(60))
            assert await files.list_files(address) == {}
        async with FileClient(Config()) as files, aiohttp.ClientSession() as session:
            with pytest.raises(UnavailableError):
                await files.list_files(address)
            context = ssl.create_default_context()
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
            for port_offset in (1, 2, 3):
                with pytest.raises(aiohttp.ClientError):
                    await session.get(f"{get_etcd_url(cluster.config, address, port_offset)}/version", ssl=context)


def test_binding_beyond_loopback_requires_credentials(tmp_path):
    """`check_credentials` opens no socket."""
    node = {"host": "192.0.2.1"}
    check_credentials(Config(), "server")
    with pytest.raises(InvalidInputError, match="secrets_directory"):
        check_credentials(parse_config({"node": node}), "worker")
    with pytest.raises(InvalidInputError, match="cannot load"):
        check_credentials(parse_config({"node": node, "security": {"secrets_directory": tmp_path}}), "worker")
    config = override_config(create_secure_config(tmp_path), node=node)
    check_credentials(config, "worker")
    with pytest.raises(InvalidInputError, match="api_keys"):
        check_credentials(config, "server")
    check_credentials(override_config(config, security={"api_keys": {"admin": ["key"]}}), "server")


def test_own_name_on_loopback_binds_all_addresses_only_in_a_cluster_of_several_machines(monkeypatch):
    monkeypatch.setattr(socket, "gethostbyname", {"own": "127.0.1.1", "other": "192.0.2.1"}.get)
    local_config = parse_config({"node": {"host": "own"}, "cluster": {"storage_nodes": ["own:1"]}})
    assert resolve_bind_address(local_config) == "127.0.1.1"
    for settings in {"cluster": {"storage_nodes": ["own:1", "other:1"]}}, {"node": {"bind_address": "0.0.0.0"}}:
        config = override_config(local_config, **settings)
        assert resolve_bind_address(config) == "0.0.0.0"
        with pytest.raises(InvalidInputError, match="secrets_directory"):
            check_credentials(config, "worker")
