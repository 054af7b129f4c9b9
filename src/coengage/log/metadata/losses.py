"""An operator's requests to give up damaged segments, and the records of the rows that the log has lost."""

import secrets
from collections.abc import Sequence
from typing import Literal

import msgspec

from coengage.etcd.client import Delete, EtcdClient, KeyValue, Operation, Put, Range
from coengage.log.format.records import RecordType
from coengage.log.format.segment import Segment
from coengage.log.metadata.catalog import COMMIT_COUNTER_KEY, NEWEST_KEY

GIVE_UP_PREFIX = "/log/give-up/"  # + segment name, with an empty value. The leading controller executes it.
_LOSSES_PREFIX = "/log/losses/"  # + segment name.
RECOVERIES_PREFIX = "/log/recoveries/"  # + a random ID.


class Loss(msgspec.Struct, frozen=True):
    record_type: RecordType
    row_count: int  # For other records than events, it may include superseded ones.
    last_offset: int
    acknowledged_at: int
    offset: int = 0  # Of the loss itself. It is stored as 0, because it is the commit's revision.
    first_offset: int = 0
    format_version: Literal[1] = 1


class _PossibleLoss(msgspec.Struct):
    """A recovery's record, or the same fields of a Loss."""

    first_offset: int = 0
    format_version: Literal[1] = 1


def encode_loss(segment: Segment, outputs: Sequence[Segment] = ()) -> list[Operation]:
    """Return the writes for the transaction that replaces `segment` by `outputs`, which have its intact blocks."""
    intact_count = sum((output.committed_rows or output).row_count for output in outputs)
    loss = Loss(segment.record_type, segment.row_count - intact_count, segment.last_offset, segment.acknowledged_at)
    loss = msgspec.structs.replace(loss, first_offset=segment.first_offset)
    writes = [Put(_LOSSES_PREFIX + segment.name, msgspec.json.encode(loss)), Put(NEWEST_KEY, b"")]
    return [Delete(GIVE_UP_PREFIX + segment.name), *(writes if loss.row_count else ())]


async def encode_recovery(etcd: EtcdClient) -> Put:
    """Return the record that a recovery has lost any commits after the newest one in `etcd`."""
    counter = await etcd.get(COMMIT_COUNTER_KEY)
    loss = _PossibleLoss((counter.mod_revision if counter else 0) + 1)
    return Put(RECOVERIES_PREFIX + secrets.token_hex(8), msgspec.json.encode(loss))


async def read_loss_offsets(etcd: EtcdClient) -> dict[str, int]:
    """Return the first offset that each recovery or given-up segment may have lost, by its key."""
    result = await etcd.txn([], [Range(prefix, prefix=True) for prefix in (_LOSSES_PREFIX, RECOVERIES_PREFIX)])
    return decode_loss_offsets([item for read in result.ranges for item in read.items])


def decode_loss_offsets(items: Sequence[KeyValue]) -> dict[str, int]:
    return {item.key: msgspec.json.decode(item.value, type=_PossibleLoss).first_offset for item in items}


async def read_losses(etcd: EtcdClient) -> list[Loss]:
    return [
        msgspec.structs.replace(msgspec.json.decode(item.value, type=Loss), offset=item.mod_revision)
        for item in (await etcd.range(_LOSSES_PREFIX, prefix=True)).items
    ]
