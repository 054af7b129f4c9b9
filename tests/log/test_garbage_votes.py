"""Garbage collection while the controller's etcd member omits a key."""

import base64

import pytest

from coengage.etcd.gateway import EtcdGateway
from coengage.log.format.segment import WRITTEN_DIRECTORY
from coengage.log.metadata.catalog import EPOCHS_PREFIX, PIN_KEY, SEGMENTS_PREFIX, read_catalog
from coengage.log.metadata.epoch import get_name_revision, start_epoch
from tests.support.waiting import wait_until_async


@pytest.mark.parametrize("omitted_prefix", [SEGMENTS_PREFIX, EPOCHS_PREFIX, PIN_KEY])
async def test_one_member_cannot_cause_a_deletion(log, shared_storage, monkeypatch, omitted_prefix):
    async def post_to_damaged_member(gateway, index, call):
        is_ok, message = await post_body(gateway, index, call)
        if gateway._addresses[index] == log.addresses[0]:
            for page in filter(None, (reply.get("response_range") for reply in message.get("responses", ()))):
                keys = [base64.b64decode(item["key"]).decode() for item in page.get("kvs", ())]
                page["kvs"] = [page["kvs"][i] for i, key in enumerate(keys) if not key.startswith(omitted_prefix)]
        return is_ok, message

    for _ in range(2):
        await log.append_events(10)
    await wait_until_async(log.has_only_committed_files, "all copies")
    pinned_name = (await read_catalog(log.etcd)).segments[0].name
    await log.etcd.put(PIN_KEY, get_name_revision(pinned_name).encode())
    await log.etcd.delete(SEGMENTS_PREFIX + pinned_name)
    uploaded_name = (await start_epoch(log.etcd)).get_next_name(WRITTEN_DIRECTORY)
    (shared_storage.get_data_directory(1) / "files" / uploaded_name).write_bytes(b"uncommitted")
    expected_files, post_body = await log.list_files(), EtcdGateway._post_body
    monkeypatch.setattr(EtcdGateway, "_post_body", post_to_damaged_member)
    log.etcd._preferred_index = 0
    await log.collect_garbage()
    assert await log.list_files() == expected_files
