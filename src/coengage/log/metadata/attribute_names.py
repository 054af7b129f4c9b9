"""The cluster's attribute names. A name is registered before its first record, so no server meets too many."""

from collections.abc import Collection
from typing import Literal

import msgspec

from coengage.core.errors import UnavailableError
from coengage.etcd.client import Compare, EtcdClient, KeyValue, Put, Range
from coengage.events.attributes import NO_ATTRIBUTE
from coengage.events.item_validation import check_names
from coengage.log.metadata.restore_state import NO_RESTORE_CONDITION, check_no_restore

NAMES_KEY = "/log/attribute-names"


class _StoredNames(msgspec.Struct):
    names: set[str]
    format_version: Literal[1] = 1


def _decode_names(item: KeyValue | None) -> set[str]:
    return msgspec.json.decode(item.value, type=_StoredNames).names if item else set()


async def count_names(etcd: EtcdClient) -> int:
    return len(_decode_names(await etcd.get(NAMES_KEY)))


async def register_names(etcd: EtcdClient, names: Collection[str], condition: Compare = NO_RESTORE_CONDITION) -> None:
    """Raise InvalidInputError if the cluster would have more than MAX_ATTRIBUTE_COUNT names.

    A restore passes its own `condition`. Any other caller gets UnavailableError while a restore is incomplete.
    """
    while True:
        if not (result := await etcd.txn([condition], [Range(NAMES_KEY)])).succeeded:
            await check_no_restore(etcd)
            raise UnavailableError("a restore has just ended")
        item = next(iter(result.ranges[0].items), None)
        stored_names = _decode_names(item)
        if (all_names := stored_names.union(names) - {NO_ATTRIBUTE}) == stored_names:
            return
        check_names(all_names)
        is_unchanged = Compare(NAMES_KEY, "mod_revision", "==", item.mod_revision if item else 0)
        await etcd.txn(
            [is_unchanged, condition], [Put(NAMES_KEY, msgspec.json.encode(_StoredNames(all_names)))], idempotent=True
        )
