import asyncio
import time

import pytest

from coengage.core.errors import UnavailableError
from coengage.core.write_ids import generate_write_id
from coengage.etcd.client import Put
from coengage.events.decoding import JSON_MEDIA_TYPE, decode_events
from coengage.log.metadata.catalog import read_catalog
from coengage.log.write.origin import WriteOrigin

PREFIX = "/log/write-ids-v1/"


def create_write_id(timeout_seconds):
    return generate_write_id(int(1000 * (time.time() + timeout_seconds)))


async def send_live_event(log, write_id, timestamp):
    events = decode_events(b'[{"user_id": "ana", "item_id": "tent"}]', JSON_MEDIA_TYPE, None, timestamp)
    return await log.writer.append_events(events, origin=WriteOrigin(write_id=write_id))


async def test_copies_of_a_live_batch_with_other_default_timestamps_are_saved_once(log):
    write_id = create_write_id(600)
    offsets = await asyncio.gather(*(send_live_event(log, write_id, timestamp) for timestamp in (1000, 2000)))
    assert [await send_live_event(log, write_id, 3000)] * 2 == offsets
    (segment,) = (await read_catalog(log.etcd)).event_segments
    assert (segment.row_count, segment.holds_live_events) == (1, True)
    await log.writer.cancel_writes([cancelled_id := create_write_id(600)])
    with pytest.raises(UnavailableError, match="cancelled"):
        await send_live_event(log, cancelled_id, 4000)


async def test_cancellations_leave_only_keys_that_expire_within_a_day(log):
    await log.etcd.txn([], [Put(PREFIX + generate_write_id(10**14), b"cancelled")], idempotent=True)
    valid_id = create_write_id(600)
    invalid_ids = [create_write_id(10**8), generate_write_id(10**15 - 1), generate_write_id(int(time.time()))]
    await log.writer.cancel_writes([valid_id, *invalid_ids])
    assert [item.key for item in (await log.etcd.range(PREFIX, prefix=True)).items] == [PREFIX + valid_id]
