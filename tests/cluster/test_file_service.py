import asyncio
import contextlib
import dataclasses
import socket
from types import SimpleNamespace

import numpy as np
import pytest

from coengage.config import Config, parse_config
from coengage.core.errors import CorruptFileError, InvalidInputError, UnavailableError
from coengage.core.files import describe_file
from coengage.transport.files.client import FileClient, MissingFileError
from coengage.transport.files.service import FileService
from coengage.transport.files.store import FileStore


@pytest.fixture
async def stores(tmp_path, first_port):
    """The stores of two running file services, by address."""
    async with contextlib.AsyncExitStack() as stack:
        stores = {}
        for port in (first_port, first_port + 1):
            config = parse_config({"node": {"port": port}})
            service = FileService(config, tmp_path / str(port), {"mounted": tmp_path / f"mount-{port}"})
            stores[config.node.address] = (await stack.enter_async_context(service)).store
        yield stores


@pytest.fixture
async def client():
    async with FileClient(Config(), hedge_delay=0.05) as client:
        yield client


async def put_copies(client, addresses, name, chunks):
    file = dataclasses.replace(describe_file(name, chunks), addresses=tuple(addresses))
    for address in addresses:
        await client.put(address, file, chunks, sync=True)
    return file


@pytest.mark.parametrize("size", [0, 1, 2 << 20, 9_000_001])
async def test_round_trip(client, stores, tmp_path, size):
    content = np.random.default_rng(size).bytes(size)
    file = await put_copies(client, stores, "a/b+c=1.bin", [content[:7], content[7:]])
    assert await client.get(file) == content
    await client.download(file, tmp_path / "copy", sync=False)
    assert (tmp_path / "copy").read_bytes() == content
    assert await client.read_ranges([(file, size // 2, size), (file, 0, 0)]) == [content[size // 2 :], b""]


async def test_put_with_a_wrong_checksum_stores_nothing(client, stores, tmp_path):
    with pytest.raises(UnavailableError, match="checksum"):
        await client.put(next(iter(stores)), describe_file("file", [b"right"]), [b"wrong"], sync=False)
    assert not [path for path in tmp_path.rglob("*") if path.is_file()]


async def test_corrupt_copy_is_never_returned_and_can_be_repaired(client, stores, tmp_path):
    content = b"right"
    file = await put_copies(client, stores, "file", [content])
    corrupt_address = file.addresses[0]
    stores[corrupt_address].get_path("file").write_bytes(b"wrong")

    def verify_range(_, data):
        if data != content:
            raise CorruptFileError("range differs")

    # Each new client tries the corrupt copy first.
    async with FileClient(Config()) as reader:
        assert await reader.get(file) == content
    assert not await client.verify(corrupt_address, file)
    await client.replicate(corrupt_address, file)
    assert await client.verify(corrupt_address, file)
    # This comes last, because a CorruptFileError from `verify_range` starts a repair in the background.
    stores[corrupt_address].get_path("file").write_bytes(b"wrong")
    async with FileClient(Config()) as reader:
        assert await reader.read_ranges([(file, 0, file.size)], verify_range) == [content]


async def test_multi_get_succeeds_when_each_node_lacks_a_different_file(client, stores):
    files = [await put_copies(client, stores, name, [name.encode()]) for name in "ab"]
    for address, file in zip(stores, files, strict=True):
        await client.delete(address, [file.name])
    requests = [(file, 0, 1) for file in files]
    assert await client.read_ranges(requests) == [b"a", b"b"]
    await client.delete(files[0].addresses[1], ["a"])
    with pytest.raises(MissingFileError):
        await client.read_ranges(requests)


async def test_paused_peer_is_hedged_and_then_avoided(client, stores, first_port):
    file = await put_copies(client, stores, "file", [b"content"])
    with socket.create_server(("127.0.0.1", first_port + 2)) as listener:
        file = dataclasses.replace(file, addresses=(f"127.0.0.1:{first_port + 2}", *file.addresses))
        async with FileClient(Config(), hedge_delay=0.5) as reader:
            assert [await reader.get(file) for _ in range(3)] == [b"content"] * 3
        listener.setblocking(False)
        listener.accept()[0].close()
        with pytest.raises(BlockingIOError):
            listener.accept()


async def test_put_to_a_paused_peer_times_out(first_port):
    with socket.create_server(("127.0.0.1", first_port)), pytest.raises(UnavailableError, match="timeout"):
        async with FileClient(Config(), timeout=0.2) as client:
            await put_copies(client, [f"127.0.0.1:{first_port}"], "file", [bytes(50 << 20)])


@pytest.mark.parametrize("size", [1, 30 << 20])
async def test_full_disk_is_refused(client, tmp_path, first_port, size):
    config = parse_config({"node": {"port": first_port, "reserved_disk_mib": 2**40}})
    async with FileService(config, tmp_path):
        with pytest.raises(UnavailableError, match="disk is full"):
            await put_copies(client, [config.node.address], "file", [bytes(size)])
        assert await client.list_files(config.node.address) == {}


def test_concurrent_writes_cannot_claim_the_same_space(tmp_path, monkeypatch):
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=1100))
    store = FileStore(tmp_path, 1000, {})
    with store.claim_space("first", 60), pytest.raises(UnavailableError, match="pending_bytes=120, free_bytes=100"):
        store.write("second", [bytes(60)], sync=False)
    store.write("second", [bytes(100)], sync=False)
    assert store.list_files() == {"second": 100}


async def test_list_and_delete_by_prefix(client, stores):
    address, store = next(iter(stores.items()))
    for name in ("build-1/a/x", "build-1/y", "build-10/z", "mounted/m"):
        await put_copies(client, [address], name, [b"12"])
    assert await client.list_files(address, "build-1/") == {"build-1/a/x": 2, "build-1/y": 2}
    assert await client.list_files(address, "mounted/") == {"mounted/m": 2}
    await client.delete(address, ["absent"], prefix="build-1/")
    assert await client.list_files(address) == {"build-10/z": 2, "mounted/m": 2}
    assert not store.get_path("build-1").exists()


async def test_late_uploads_do_not_recreate_a_deleted_prefix(client, stores):
    (address, store), file = next(iter(stores.items())), describe_file("build/file", [b"12"])
    reader, writer = await asyncio.open_connection(*address.split(":"))
    with contextlib.closing(writer):
        target = f"/v1/files/{file.name}?checksum={file.checksum}&sync=0"
        writer.write(f"PUT {target} HTTP/1.1\r\nHost: {address}\r\nContent-Length: 2\r\n\r\n1".encode())
        await client.list_files(address)  # The service has now started the upload.
        await client.delete(address, prefix="build/")
        assert await asyncio.wait_for(reader.read(), 30) == b""
    with pytest.raises(UnavailableError, match="was deleted"):
        await client.put(address, file, [b"12"], sync=False)
    assert not store.get_path("build").exists()


@pytest.mark.parametrize("name", ["", "..", "../a", "a/../../b", "/a", "a//b", "a/.", "a\n"])
def test_name_outside_the_directory_is_refused(tmp_path, name):
    with pytest.raises(InvalidInputError):
        FileStore(tmp_path, 0, {}).get_path(name)
