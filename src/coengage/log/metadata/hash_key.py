"""The key of the deleted users' hashes. The first deletion or a restore creates it. Only a new restore replaces it."""

from typing import Literal

import msgspec

from coengage.etcd.client import Compare, EtcdClient, Put
from coengage.log.format.tombstones import generate_hash_key

HASH_KEY_KEY = "/log/hash-key"


class _StoredKey(msgspec.Struct):
    hash_key: bytes
    format_version: Literal[1] = 1


def encode_hash_key(hash_key: bytes) -> Put:
    return Put(HASH_KEY_KEY, msgspec.json.encode(_StoredKey(hash_key)))


async def get_hash_key(etcd: EtcdClient) -> bytes:
    """Return the key. If the log has none, it gets a random one."""
    while (item := await etcd.get(HASH_KEY_KEY)) is None:
        is_absent = Compare(HASH_KEY_KEY, "version", "==", 0)
        await etcd.txn([is_absent], [encode_hash_key(generate_hash_key())], idempotent=True)
    return msgspec.json.decode(item.value, type=_StoredKey).hash_key
