"""Registers attribute names in the transaction that commits their values, so that a failed write uses none."""

from collections.abc import Sequence

import pyarrow as pa

from coengage.core.errors import InvalidInputError
from coengage.etcd.client import Compare, EtcdClient, Operation
from coengage.events.attributes import NO_ATTRIBUTE, list_used_names
from coengage.events.item_validation import check_names
from coengage.log.format.segment import Segment
from coengage.log.metadata.attribute_names import NamesSnapshot, read_names
from coengage.log.write.commit_checks import CommitCheck
from coengage.log.write.origin import SettledWritesError


class NameCheck(CommitCheck):
    """Serves one commit at a time, and keeps the stored names between commits."""

    def __init__(self, etcd: EtcdClient) -> None:
        self._etcd, self._snapshot = etcd, NamesSnapshot()
        self._names = self._snapshot.value  # After the commit.
        self._batch_names: list[tuple[set[str], set[str]]] = []  # All names of a batch, and those with a value.

    async def start_commit(self, tables: Sequence[pa.Table]) -> None:
        """Raise SettledWritesError for the first of `tables` (ATTRIBUTE_SCHEMA) that has an unacceptable name."""
        self._batch_names = [
            (set(rows["attribute"].unique().to_pylist()) - {NO_ATTRIBUTE}, list_used_names(rows)) for rows in tables
        ]
        if not all(names <= self._snapshot.value.names for names, _ in self._batch_names):
            self._snapshot = await read_names(self._etcd)
        self._add_batch_names()

    def get_conditions(self) -> list[Compare]:
        return [self._snapshot.unchanged_condition]

    def create_operations(self, segment: Segment | None) -> list[Operation]:
        return [] if self._names == self._snapshot.value else [self._names.encode_put()]

    async def refresh_conditions(self) -> bool:
        previous_revision, self._snapshot = self._snapshot.revision, await read_names(self._etcd)
        self._add_batch_names()
        return self._snapshot.revision != previous_revision

    def _add_batch_names(self) -> None:
        self._names = self._snapshot.value
        for index, (names, used_names) in enumerate(self._batch_names):
            try:
                if not names <= self._names.names:
                    check_names(names | self._names.names)
            except InvalidInputError as error:
                raise SettledWritesError({index: error}) from None
            self._names = self._names.add_names(used_names)
