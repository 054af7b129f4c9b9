"""The key of the deleted users' hashes. The first deletion or a restore creates it, and it never changes."""

from typing import Literal

import msgspec

from coengage.etcd.client import Compare, EtcdClient, Put
from coengage.log.tombstones import generate_hash_key

HASH_KEY_KEY = "/log/hash-key"


class _StoredKey(msgspec.Struct):
    hash_key: bytes
    format_version: Literal[1] = 1


async def get_hash_key(etcd: EtcdClient, initial_key: bytes = b"") -> bytes:
    """Return the key. If the log has none, it gets `initial_key` or a random one."""
    while (item := await etcd.get(HASH_KEY_KEY)) is None:
        is_absent = Compare(HASH_KEY_KEY, "version", "==", 0)
        value = msgspec.json.encode(_StoredKey(initial_key or generate_hash_key()))
        await etcd.txn([is_absent], [Put(HASH_KEY_KEY, value)], idempotent=True)
    return msgspec.json.decode(item.value, type=_StoredKey).hash_key
