"""Pagination and checksums in the etcd client."""

import asyncio
import base64
import contextlib
import random
import zlib
from pathlib import Path

import aiohttp
import pytest
from aiohttp import web

from coengage.cli.node_files import override_config
from coengage.core.errors import UnavailableError
from coengage.core.files import FileReference
from coengage.core.manifest import Manifest
from coengage.etcd.checksums import add_checksum
from coengage.etcd.client import DAMAGE_REPORT_PATH, EtcdClient, Put, Range, UnknownOutcomeError
from coengage.etcd.cluster_creation import propose_cluster
from coengage.etcd.cluster_record import CLUSTER_RECORD_KEY
from coengage.etcd.messages import MAX_PAGE_SIZE
from coengage.publication.store import encode_manifest, read_manifest
from coengage.transport.addresses import ETCD_CLIENT_PORT_OFFSET, get_etcd_url
from coengage.transport.files.service import FileService


async def store_bytes(etcd, key, stored_value):
    await etcd.call("kv/put", {"key": key.encode(), "value": stored_value}, "write")


@contextlib.asynccontextmanager
async def run_damaged_member(config, port, directory):
    """Run a proxy of the real member that flips a bit in every value. Yield an event that a damage report sets."""

    async def forward_request(request):
        url = get_etcd_url(config, config.cluster.storage_nodes[0]) + request.path
        async with aiohttp.request("POST", url, data=await request.read()) as response:
            message = await response.json()
        for reply in message["responses"]:
            for item in reply.get("response_range", {}).get("kvs", ()):
                value = base64.b64decode(item["value"])
                item["value"] = base64.b64encode(value[:-1] + bytes([value[-1] ^ 1])).decode()
        return web.json_response(message)

    async def receive_report(_):
        is_reported.set()
        return web.Response()

    is_reported, runner = asyncio.Event(), web.ServerRunner(web.Server(forward_request))
    service = FileService(override_config(config, node={"port": port}), directory)
    service.application.add_routes([web.post(DAMAGE_REPORT_PATH, receive_report)])
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", port + ETCD_CLIENT_PORT_OFFSET).start()
    async with service:
        yield is_reported
    await runner.cleanup()


@pytest.mark.parametrize("page_size", [1, 7, 20, 21])
async def test_pages_show_one_revision_despite_writes_between_them(etcd, etcd_config, monkeypatch, page_size):
    revisions = [await etcd.put(f"/a/{index:02}", b"%d" % index) for index in range(20)]
    read_first_pages = etcd._read_first_pages

    async def read_and_delete(*arguments):
        result = await read_first_pages(*arguments)
        async with EtcdClient(etcd_config) as other_client:
            await other_client.delete("/a/", prefix=True)
        return result

    monkeypatch.setattr(etcd, "_read_first_pages", read_and_delete)
    reads = [
        Range("/a/", prefix=True, page_size=page_size),
        Range("/a/02", end="/a/18", min_mod_revision=revisions[5], page_size=page_size),
        Range("/a/", prefix=True, revision=revisions[10], page_size=page_size),
    ]
    values = [[int(item.value) for item in result.items] for result in (await etcd.txn([], reads)).ranges]
    assert values == [list(range(20)), list(range(5, 18)), list(range(11))]


async def test_write_transaction_returns_all_pages(etcd):
    puts = [Put(f"/a/{index:04}", b"") for index in range(2 * MAX_PAGE_SIZE + 1)]
    result = await etcd.txn([], [*puts, Range("/a/", prefix=True)], idempotent=True, timeout=60)
    assert [item.key for item in result.ranges[0].items] == [put.key for put in puts]


async def test_range_may_exceed_the_gateways_response_limit(etcd):
    values = [random.Random(index).randbytes(1 << 20) for index in range(6)]
    for index, value in enumerate(values):
        await etcd.put(f"/a/{index}", value, timeout=60)
    assert [item.value for item in (await etcd.range("/a/", prefix=True, timeout=60)).items] == values


def create_manifest(serving_file_count):
    generator = random.Random(0)
    files = [FileReference(generator.randbytes(1000).hex(), 1, "0") for _ in range(2 * serving_file_count)]
    counts = dict.fromkeys(["log_offset", "cut_time_ms", "event_count", "user_count", "item_count"], 1)
    parts = {"common_files": [], "shard_files": [files[::2]], "export_files": files[1::2]}
    return Manifest(build_id="build", event_checksum="0", event_weights={}, ranking={}, **counts, **parts)


async def test_manifest_may_exceed_the_gateways_response_limit(etcd):
    manifest = create_manifest(4500)
    writes = encode_manifest(manifest)
    assert sum(len(put.value) for put in writes) > 8 << 20
    for put in writes:
        await etcd.put(put.key, put.value, timeout=60)
    assert await read_manifest(etcd, "build") == manifest
    serving_manifest = await read_manifest(etcd, "build", with_export_files=False)
    assert (serving_manifest.shard_files, serving_manifest.export_files) == (manifest.shard_files, [])


async def test_every_server_gets_the_item_files_that_release_0_5_1_sharded(etcd):
    path = Path(__file__).parents[1] / "retrieval/serving_files_v6/sharded/manifest.json"
    stored = Manifest.model_validate_json(path.read_text())
    for put in encode_manifest(stored):
        await etcd.put(put.key, put.value)
    manifest = await read_manifest(etcd, stored.build_id)
    assert set(manifest.serving_files) == {file for file in stored.serving_files if "hot-lists" not in file.name}
    assert all("/user-" in file.name for files in manifest.shard_files for file in files)


async def test_manifest_of_an_earlier_release_holds_its_export_files(etcd):
    manifest = create_manifest(2)
    await etcd.put("/manifests/build/000000000000", zlib.compress(manifest.model_dump_json().encode()))
    assert await read_manifest(etcd, "build") == manifest


async def test_damaged_value_is_never_returned(etcd):
    intact = add_checksum(b"/key", b"12345")
    flipped = [intact[:index] + bytes([intact[index] ^ 1]) + intact[index + 1 :] for index in range(len(intact))]
    for stored_value in (*flipped, intact[:-1], b"", b"12345", bytes(len(intact)), add_checksum(b"/other", b"12345")):
        await store_bytes(etcd, "/key", stored_value)
        with pytest.raises(UnknownOutcomeError, match="fails its checksum"):  # A write has one attempt.
            await etcd.txn([], [Put("/other", b""), Range("/key")], timeout=60)
    with pytest.raises(UnavailableError):
        await etcd.get("/key", timeout=0.5)
    await store_bytes(etcd, "/key", intact)
    assert (await etcd.get("/key")).value == b"12345"


async def test_damaged_member_is_reported_and_another_one_answers(etcd, etcd_config, first_port, tmp_path):
    await etcd.put("/key", b"value")
    async with (
        run_damaged_member(etcd_config, first_port, tmp_path) as is_reported,
        EtcdClient(etcd_config, [f"127.0.0.1:{first_port}", *etcd_config.cluster.storage_nodes]) as client,
    ):
        # A hedge could win against a slow proxy, so this first request is one without hedges.
        with pytest.raises(UnknownOutcomeError):
            await client.txn([], [Put("/other", b""), Range("/key")])
        await asyncio.wait_for(is_reported.wait(), 60)
        client._preferred_index = 0
        assert (await client.get("/key")).value == b"value"


async def test_values_from_before_the_upgrade_need_no_checksum(etcd, etcd_config):
    values = [b"", b"17", b'[1,{"a":2}]', b"\x78\x9c\x03"]
    async with EtcdClient(etcd_config, etcd_config.cluster.storage_nodes) as member:
        await member.delete(CLUSTER_RECORD_KEY)
        for index, value in enumerate(values):
            await store_bytes(member, f"/a/{index}", value)
        await propose_cluster(member, etcd_config, "7")
    assert [item.value for item in (await etcd.range("/a/", prefix=True)).items] == values
