"""What the log's writers and readers know of followers: whether they may commit, and how current the log is."""

from typing import Literal

import msgspec

from coengage.core.errors import NotPrimaryError, UnavailableError
from coengage.etcd.client import Compare, EtcdClient, Put
from coengage.log.metadata.catalog import RECENT_PREFIX
from coengage.log.metadata.restore_state import NO_RESTORE_CONDITION, check_no_restore

# Its value is the cause. With a lease, it is a freeze, which ends by itself unless a follower takes over.
READ_ONLY_KEY = "/log/read-only-v1"
PRIMARY_CONDITION = Compare(READ_ONLY_KEY, "version", "==", 0)
WRITABLE_CONDITIONS = (PRIMARY_CONDITION, NO_RESTORE_CONDITION)
COPY_TIMES_KEY = f"{RECENT_PREFIX}copy-times"  # Tailers poll that prefix.


class CopyTimes(msgspec.Struct, frozen=True):
    """The log has what the primary had acknowledged by these times of the own clock. On a primary, both are 0."""

    live_ms: int = 0  # Without the imports on workers.
    complete_ms: int = 0
    format_version: Literal[1] = 1

    def encode_put(self) -> Put:
        return Put(COPY_TIMES_KEY, msgspec.json.encode(self))


def decode_copy_times(value: bytes) -> CopyTimes:
    return msgspec.json.decode(value, type=CopyTimes)


async def read_copy_times(etcd: EtcdClient) -> CopyTimes:
    return decode_copy_times(item.value) if (item := await etcd.get(COPY_TIMES_KEY)) else CopyTimes()


async def check_primary(etcd: EtcdClient) -> None:
    if item := await etcd.get(READ_ONLY_KEY):
        raise (UnavailableError if item.lease else NotPrimaryError)(item.value.decode())


async def check_writable(etcd: EtcdClient) -> None:
    """Raise UnavailableError unless WRITABLE_CONDITIONS hold."""
    await check_primary(etcd)
    await check_no_restore(etcd)
