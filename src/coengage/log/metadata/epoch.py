"""Epochs, which make commits idempotent and garbage collection safe.

A file name contains its epoch's ID and the mod_revision of the epoch's key. The file can be committed
only while the key has that revision, and the commit changes it. So a transaction applies at most once,
and an uncommitted file can be deleted as soon as the key has changed or is gone.
A relay's commit also changes its senders' keys, so a request that was sent to several relays applies once.
A commit also requires that the storage set has not changed since the epoch's start, which reads that set. So the file
has a majority of the current set, if it was uploaded after the start.
"""

import secrets
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from coengage.core.errors import UnavailableError
from coengage.etcd.client import Compare, Delete, EtcdClient, KeyValue, Operation, Put, Range, RangeResult
from coengage.etcd.cluster_record import STORAGE_SET_KEY
from coengage.log.format.segment import WRITTEN_DIRECTORY, Segment
from coengage.log.metadata.catalog import EPOCHS_PREFIX, RECENT_PREFIX, SEGMENTS_PREFIX

_COMMIT_TIMEOUT = 4.0  # Outlasts an etcd election, and leaves a client time to fail over within 5 s.
_RESTART_TIMEOUT = 1.0  # After a failed commit, so that an outage of etcd gives quick refusals.


class CommitRejectedError(UnavailableError):
    """The epoch has ended, or another condition of the commit no longer holds."""


class AttachedRead(NamedTuple):
    """A read that follows a commit's writes in the same transaction."""

    operation: Range
    receive_result: Callable[[RangeResult], object]


@dataclass
class Epoch:
    epoch_id: str
    revision: int

    @property
    def key(self) -> str:
        return EPOCHS_PREFIX + self.epoch_id

    @property
    def recent_prefix(self) -> str:
        return f"{RECENT_PREFIX}{self.epoch_id}/"

    @property
    def unchanged_condition(self) -> Compare:
        return Compare(self.key, "mod_revision", "==", self.revision)

    @property
    def end_operations(self) -> list[Operation]:
        return [Delete(self.key), Delete(self.recent_prefix, prefix=True)]

    @property
    def relayed_commit_operation(self) -> Put:
        return Put(self.key, self.get_next_name(WRITTEN_DIRECTORY).encode())

    def is_unchanged(self, item: KeyValue | None) -> bool:
        return item is not None and item.mod_revision == self.revision

    def get_next_name(self, directory: str) -> str:
        return f"{directory}/{self.revision:012d}-{self.epoch_id}"

    async def commit_segment(
        self,
        etcd: EtcdClient,
        segment: Segment,
        operations: Sequence[Operation],
        conditions: Sequence[Compare] = (),
        read: AttachedRead | None = None,
    ) -> int:
        """Store `segment` and apply `operations`. Return the revision of the one attempt that did so."""
        name = segment.name.encode()
        puts = [Put(self.key, name), Put(SEGMENTS_PREFIX + segment.name, msgspec.msgpack.encode(segment))]
        result = await etcd.txn(
            [self.unchanged_condition, Compare(STORAGE_SET_KEY, "mod_revision", "<", self.revision), *conditions],
            [*puts, *operations, *([read.operation] if read else ())],
            [Range(self.key)],
            idempotent=True,
            timeout=_COMMIT_TIMEOUT,
        )
        if result.succeeded:
            self.revision = result.revision
            if read:
                read.receive_result(result.ranges[0])
        elif (items := result.ranges[0].items) and items[0].value == name:
            self.revision = items[0].mod_revision
        else:
            raise CommitRejectedError(f"the commit of segment {segment.name} was rejected")
        return self.revision


def get_name_revision(name: str) -> str:
    return name.partition("/")[2].partition("-")[0]


async def start_epoch(etcd: EtcdClient, previous: Epoch | None = None) -> Epoch:
    """Start an epoch and end `previous`, so that none of its delayed commits can follow a commit of the new one."""
    epoch = Epoch(secrets.token_hex(8), revision=0)
    reads = [Range(STORAGE_SET_KEY), Range(epoch.key)]
    operations = [Put(epoch.key, b""), *(previous.end_operations if previous else ()), *reads]
    timeout = _RESTART_TIMEOUT if previous else _COMMIT_TIMEOUT
    try:
        result = await etcd.txn([epoch.unchanged_condition], operations, reads, idempotent=True, timeout=timeout)
    except UnavailableError as error:
        raise UnavailableError(f"no majority of the storage nodes accepts writes: {error}") from error
    etcd.adopt_storage_set(result.ranges[0])
    epoch.revision = result.ranges[1].items[0].mod_revision
    return epoch


async def end_epoch(etcd: EtcdClient, epoch: Epoch) -> None:
    """End `epoch`, unless it has committed since `epoch.revision`."""
    await etcd.txn([epoch.unchanged_condition], epoch.end_operations, idempotent=True)


async def list_epochs(etcd: EtcdClient) -> list[Epoch]:
    result = await etcd.range(EPOCHS_PREFIX, prefix=True, keys_only=True)
    return [Epoch(item.key.removeprefix(EPOCHS_PREFIX), item.mod_revision) for item in result.items]
