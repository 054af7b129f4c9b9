"""The attribute names that are in use. See journal/bugs/log/attribute-names-never-freed.md.

The commit of a name's first value registers it. Before its cut, a build marks all names as idle, and the next commit
of a value removes the mark. The build then releases the names that are still idle, and had no value at its cut.
"""

from collections.abc import Callable, Collection
from typing import Literal, NamedTuple

import msgspec

from coengage.etcd.client import Compare, EtcdClient, Put

NAMES_KEY = "/log/attribute-names"


class AttributeNames(msgspec.Struct, frozen=True):
    names: frozenset[str] = frozenset()
    idle_names: frozenset[str] = frozenset()  # Without a commit of a value since the build `build_id` started.
    build_id: str = ""
    format_version: Literal[1, 2] = 2  # Version 1 has only `names`.

    def add_names(self, names: Collection[str]) -> "AttributeNames":
        return AttributeNames(self.names.union(names), self.idle_names.difference(names), self.build_id)

    def encode_put(self) -> Put:
        return Put(NAMES_KEY, msgspec.json.encode(self))


class NamesSnapshot(NamedTuple):
    value: AttributeNames = AttributeNames()
    revision: int = 0

    @property
    def unchanged_condition(self) -> Compare:
        return Compare(NAMES_KEY, "mod_revision", "==", self.revision)


async def read_names(etcd: EtcdClient) -> NamesSnapshot:
    if not (item := await etcd.get(NAMES_KEY)):
        return NamesSnapshot()
    return NamesSnapshot(msgspec.json.decode(item.value, type=AttributeNames), item.mod_revision)


async def _update_names(etcd: EtcdClient, update: Callable[[AttributeNames], AttributeNames]) -> None:
    while (snapshot := await read_names(etcd)).value.names and (value := update(snapshot.value)) != snapshot.value:
        if (await etcd.txn([snapshot.unchanged_condition], [value.encode_put()], idempotent=True)).succeeded:
            return


async def mark_names_idle(etcd: EtcdClient, build_id: str) -> None:
    """Call this before the cut of the build `build_id`."""
    await _update_names(etcd, lambda stored: AttributeNames(stored.names, stored.names, build_id))


async def release_idle_names(etcd: EtcdClient, build_id: str, used_names: Collection[str]) -> None:
    """`used_names` had a value at the cut of the build `build_id`."""

    def release_names(stored: AttributeNames) -> AttributeNames:
        unused_names = stored.idle_names.difference(used_names)
        return AttributeNames(stored.names - unused_names) if stored.build_id == build_id else stored

    await _update_names(etcd, release_names)
