import asyncio
import contextlib
import socket

import numpy as np
import pytest

from coengage.config import parse_config
from coengage.core.files import describe_file
from coengage.core.row_gather import copy_rows
from coengage.transport.credentials import write_credentials
from coengage.transport.files.client import CopyError
from coengage.transport.files.store import RowQuery, encode_listing
from coengage.transport.hedging import PeerError
from coengage.transport.transfers import connection
from coengage.transport.transfers.client import Meter, TransferClient
from coengage.transport.transfers.protocol import PORT_OFFSET
from tests.support.transfers import start_holder, write_row_file

CONTENT = np.random.default_rng(0).bytes(3_000_001)
FILE = describe_file("build/file", [CONTENT])


def create_security(directory, encrypt_data):
    write_credentials(directory, ["localhost"])
    return {"secrets_directory": directory, "encrypt_data": encrypt_data}


def open_client(security, timeout=60):
    return contextlib.closing(TransferClient(parse_config({"security": security}), timeout))


def create_query(file, rows):
    return RowQuery(encode_listing([file]), np.array([len(rows)], np.uint32).data, np.array(rows, np.uint32).data)


@pytest.fixture(params=["challenge", "tls", "static-openssl"])
def security(request, tmp_path, monkeypatch):
    if request.param == "static-openssl":
        monkeypatch.setattr(connection, "capture_session", lambda create_session: (create_session(), 0))
    return create_security(tmp_path / "secrets", encrypt_data=request.param != "challenge")


@pytest.fixture
def client(security):
    with open_client(security) as client:
        yield client


@pytest.fixture
async def holder(security, tmp_path, first_port):
    async with start_holder(tmp_path / "holder", first_port, security) as holder:
        yield holder


async def test_file_round_trip_is_metered(client, holder, tmp_path):
    await client.upload_file(holder[0], upload_meter := Meter(), FILE, [CONTENT[:7], b"", CONTENT[7:]])
    await client.download_file(holder[0], download_meter := Meter(), FILE, tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == CONTENT
    for meter in upload_meter, download_meter:
        assert meter.take_new_bytes() == pytest.approx(len(CONTENT), abs=1000) and meter.take_new_bytes() == 0


async def test_rows_match_their_source(client, holder):
    generator, (address, store), queries, expected = np.random.default_rng(0), holder, [], []
    for file_index, row_count in enumerate([100_000, 0, 3]):
        rows = [generator.bytes(length) for length in generator.integers(0, 60, 500)]
        file, indexes = write_row_file([store], f"rows/{file_index}", rows), generator.integers(500, size=row_count)
        queries.append(create_query(file, indexes))
        expected.append([rows[index] for index in indexes])
    results = await client.read_rows(address, Meter(), queries)
    assert [copy_rows(rows).to_arrow().to_pylist() for rows in results] == expected
    assert copy_rows((await client.read_rows(address, Meter(), queries[1:2]))[0]).row_count == 0
    with pytest.raises(CopyError, match="row index 500"):
        await client.read_rows(address, Meter(), [create_query(file, [500])])


async def test_corrupt_content_is_neither_stored_nor_returned(client, holder, tmp_path):
    address, store = holder
    with pytest.raises(CopyError, match="checksum"):
        await client.upload_file(address, Meter(), describe_file("file", [b"right"]), [b"wrong"])
    assert not store.list_files()
    path = store.get_path((file := write_row_file([store], "rows", [b"right"])).name)
    path.write_bytes(path.read_bytes().replace(b"right", b"wrong"))
    with pytest.raises(CopyError, match="checksum"):
        await client.read_rows(address, Meter(), [create_query(file, [0])])
    with pytest.raises(CopyError, match="checksum"):
        await client.download_file(address, Meter(), file, tmp_path / "copy")
    assert not (tmp_path / "copy").exists()


async def test_upload_is_refused_after_its_prefix_was_deleted_or_on_a_full_disk(client, holder):
    address, store = holder
    store.deleted_prefixes.append("deleted/")
    store.extra_reserved_bytes["full"] = 1 << 60
    for name in "deleted/file", "full/file", "../file":
        with pytest.raises(PeerError):
            await client.upload_file(address, Meter(), describe_file(name, [CONTENT]), [CONTENT])
    assert not store.list_files()


async def test_peer_without_the_secrets_is_refused(security, holder, tmp_path):
    for other_security in {}, create_security(tmp_path / "other", security["encrypt_data"]):
        with open_client(other_security) as client, pytest.raises(PeerError):
            await client.upload_file(holder[0], Meter(), FILE, [CONTENT])
    assert not holder[1].list_files()


async def test_request_after_a_restart_of_the_peer_uses_a_new_connection(security, client, tmp_path, first_port):
    for index in range(2):
        async with start_holder(tmp_path / str(index), first_port, security) as (address, store):
            await client.upload_file(address, Meter(), FILE, [CONTENT])
            assert store.list_files() == {FILE.name: FILE.size}


@contextlib.asynccontextmanager
async def start_faulty_proxy(port, holder_port, fault):
    """Yield the address of a proxy that applies `fault` after 100 kB in either direction."""

    async def forward_bytes(reader, writer):
        writers.append(writer)
        size = 0
        with contextlib.suppress(ConnectionError):
            while data := bytearray(await reader.read(1 << 16)):
                if size < 100_000 <= (size := size + len(data)):
                    if fault == "stall":
                        return
                    if fault == "close":
                        break
                    data[-1] ^= 1
                writer.write(data)
        writer.close()

    async def serve_connection(reader, writer):
        holder_reader, holder_writer = await asyncio.open_connection("127.0.0.1", holder_port + PORT_OFFSET)
        await asyncio.gather(forward_bytes(reader, holder_writer), forward_bytes(holder_reader, writer))

    writers = []
    async with await asyncio.start_server(serve_connection, "127.0.0.1", port + PORT_OFFSET):
        yield f"127.0.0.1:{port}"
        for writer in writers:
            writer.transport.abort()


@pytest.mark.parametrize("fault", ["stall", "close", "alter"])
async def test_interrupted_or_altered_tls_stream_fails(tmp_path, first_port, fault):
    security = create_security(tmp_path / "secrets", encrypt_data=True)
    async with (
        start_holder(tmp_path / "holder", first_port, security) as (_, store),
        start_faulty_proxy(first_port + 4, first_port, fault) as address,
    ):
        file = write_row_file([store], "rows", [CONTENT])
        with open_client(security, timeout=0.5 if fault == "stall" else 3600) as client:
            with pytest.raises(PeerError):
                await client.read_rows(address, Meter(), [create_query(file, [0])])
            with pytest.raises(PeerError):
                await client.upload_file(address, Meter(), FILE, [CONTENT])
        assert FILE.name not in store.list_files()


async def test_cancellation_closes_the_connection_to_a_silent_peer(client, first_port):
    loop = asyncio.get_running_loop()
    with socket.create_server(("127.0.0.1", first_port + PORT_OFFSET)) as listener:
        listener.setblocking(False)
        request = asyncio.create_task(client.read_rows(f"127.0.0.1:{first_port}", Meter(), []))
        with (await loop.sock_accept(listener))[0] as peer_socket:
            request.cancel()
            async with asyncio.timeout(30):
                while await loop.sock_recv(peer_socket, 1 << 16):
                    pass
    assert request.cancelled()
