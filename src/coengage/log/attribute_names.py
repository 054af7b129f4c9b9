"""The cluster's attribute names. A name is registered before its first record, so no server meets too many."""

from collections.abc import Collection
from typing import Literal

import msgspec

from coengage.etcd.client import Compare, EtcdClient, KeyValue, Put
from coengage.events.attributes import NO_ATTRIBUTE
from coengage.events.item_validation import check_names

_NAMES_KEY = "/log/attribute-names"


class _StoredNames(msgspec.Struct):
    names: set[str]
    format_version: Literal[1] = 1


def _decode_names(item: KeyValue | None) -> set[str]:
    return msgspec.json.decode(item.value, type=_StoredNames).names if item else set()


async def count_names(etcd: EtcdClient) -> int:
    return len(_decode_names(await etcd.get(_NAMES_KEY)))


async def register_names(etcd: EtcdClient, names: Collection[str]) -> None:
    """Raise InvalidInputError if the cluster would have more than MAX_ATTRIBUTE_COUNT names."""
    while True:
        item = await etcd.get(_NAMES_KEY)
        stored_names = _decode_names(item)
        if (all_names := stored_names.union(names) - {NO_ATTRIBUTE}) == stored_names:
            return
        check_names(all_names)
        is_unchanged = Compare(_NAMES_KEY, "mod_revision", "==", item.mod_revision if item else 0)
        await etcd.txn([is_unchanged], [Put(_NAMES_KEY, msgspec.json.encode(_StoredNames(all_names)))], idempotent=True)
