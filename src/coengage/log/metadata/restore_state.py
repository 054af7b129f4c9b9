"""The etcd key that exists while a restore is incomplete, and stops all other commits and all cuts."""

from typing import Literal

import msgspec

from coengage.core.errors import UnavailableError
from coengage.etcd.client import Compare, EtcdClient

RESTORE_KEY = "/log/restore"
RESTORED_KEY = "/log/restored"  # The final RestoreState.
NO_RESTORE_CONDITION = Compare(RESTORE_KEY, "version", "==", 0)


class RestoreState(msgspec.Struct, frozen=True):
    backup_id: str  # Empty for a follower's first copy of the log.
    part_count: int
    finished_count: int = 0  # Of the parts.
    event_count: int = 0
    lost_counts: dict[str, int] = {}  # Records in damaged blocks, by record type.
    counted_checksums: frozenset[str] = frozenset()  # Of the record files that `lost_counts` includes.
    published_time_ms: int | None = None  # The source had published the events that it acknowledged before this.
    has_discarded_restore: bool = False  # Disks may still hold the files of a restore that this one replaced.
    # Inclusive offset ranges of retracted events, until their retractions are committed. Since format version 3.
    retracted_ranges: tuple[tuple[int, int], ...] = ()
    last_kept_offset: int = 0  # Of the last restored event that is not retracted. Since format version 3.
    format_version: Literal[1, 2, 3] = 3  # Version 1 counts the record files' losses only at the end.

    def describe_progress(self) -> str:
        if not self.backup_id:
            return "the first copy of the primary's log is incomplete"
        return (
            f"a restore is incomplete ({self.finished_count} of {self.part_count} parts): "
            "wait for `coengage restore`, or repeat it if it has stopped"
        )


async def read_restore_state(etcd: EtcdClient, revision: int = 0) -> RestoreState | None:
    items = (await etcd.range(RESTORE_KEY, revision=revision)).items
    return msgspec.json.decode(items[0].value, type=RestoreState) if items else None


async def check_no_restore(etcd: EtcdClient, revision: int = 0) -> None:
    """Raise UnavailableError if a restore is incomplete, now or at `revision`."""
    if state := await read_restore_state(etcd, revision):
        raise UnavailableError(state.describe_progress())


async def read_restored_publication(etcd: EtcdClient) -> tuple[int, int]:
    """Return the last offset and the `published_time_ms` of a completed restore, or zeros."""
    if item := await etcd.get(RESTORED_KEY):
        return item.mod_revision, msgspec.json.decode(item.value, type=RestoreState).published_time_ms or 0
    return 0, 0
