"""The etcd key through which every change of the archive's bundles and checkpoint is committed."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Literal

import msgspec

from coengage.etcd.client import Compare, Delete, EtcdClient, Operation, Put
from coengage.log.archive.bundle import get_directory
from coengage.log.archive.checkpoint import Checkpoint
from coengage.log.archive.import_marks import ImportMark
from coengage.log.archive.store import Archive
from coengage.log.format.segment import Segment
from coengage.log.metadata.catalog import BUNDLES_PREFIX, SEGMENTS_PREFIX
from coengage.log.metadata.epoch import CommitRejectedError

_STATE_KEY = "/log/archive"


class _StoredState(msgspec.Struct):
    dirty_directories: dict[str, int]
    checkpoint: Checkpoint | None = None
    location: str = ""
    old_locations: dict[str, float] = {}
    format_version: Literal[1, 2] = 2  # Version 2 introduced the locations.


@dataclass
class ArchiveState:
    """A commit requires that the key still has `revision`. So it applies once, and rejects all delayed commits."""

    etcd: EtcdClient
    leader_conditions: Sequence[Compare]
    revision: int
    # The directories that may hold uncommitted or replaced files, with the catalog's revision when each was marked.
    dirty_directories: dict[str, int]
    checkpoint: Checkpoint | None = None
    location: str = ""  # log.archive, without credentials.
    # Its earlier values that may still hold events, with the Unix time of each change.
    old_locations: dict[str, float] = field(default_factory=dict)

    def replace_checkpoint(self, checkpoint: Checkpoint | None) -> None:
        """After the next commit, the collector deletes the previous checkpoint."""
        if self.checkpoint:
            self.mark_directories([self.checkpoint.directory], self.checkpoint.log_offset)
        self.checkpoint = checkpoint

    def mark_directories(self, directories: Iterable[str], catalog_revision: int) -> None:
        """The next commit stores the marks."""
        self.dirty_directories = dict.fromkeys(directories, catalog_revision) | self.dirty_directories

    async def commit_changes(self, operations: Sequence[Operation] = (), conditions: Sequence[Compare] = ()) -> None:
        """Store this state with `operations`. After an error, the outcome is unknown: read the state again."""
        is_unchanged = Compare(_STATE_KEY, "mod_revision", "==", self.revision)
        stored = _StoredState(self.dirty_directories, self.checkpoint, self.location, self.old_locations)
        put = Put(_STATE_KEY, msgspec.json.encode(stored))
        result = await self.etcd.txn(
            [*self.leader_conditions, is_unchanged, *conditions], [put, *operations], idempotent=True
        )
        if not result.succeeded:
            raise CommitRejectedError("the log has changed during a change of its archive")
        self.revision = result.revision

    async def take_import_marks(self, marks: Sequence[ImportMark]) -> None:
        """Replace `marks` by dirty marks of their age. Their directories then get no commit and no new upload."""
        self.dirty_directories |= {mark.directory: mark.create_revision for mark in marks}
        await self.commit_changes([Delete(mark.key) for mark in marks], [mark.unchanged_condition for mark in marks])

    async def commit_bundle(
        self, bundle: Segment, replaced: Sequence[Segment], operations: Sequence[Operation] = ()
    ) -> None:
        """Replace local segments, or an earlier version of `bundle`, if all of them are still committed."""
        assert get_directory(bundle) in self.dirty_directories
        keys = [(BUNDLES_PREFIX if segment.is_bundle else SEGMENTS_PREFIX) + segment.name for segment in replaced]
        put = Put(BUNDLES_PREFIX + bundle.name, msgspec.msgpack.encode(bundle))
        conditions = [Compare(key, "version", ">", 0) for key in keys]
        await self.commit_changes([put, *map(Delete, keys), *operations], conditions)


async def read_archive_state(etcd: EtcdClient, *leader_conditions: Compare) -> ArchiveState:
    if item := await etcd.get(_STATE_KEY):
        stored = msgspec.json.decode(item.value, type=_StoredState)
        fields = stored.dirty_directories, stored.checkpoint, stored.location, stored.old_locations
        return ArchiveState(etcd, leader_conditions, item.mod_revision, *fields)
    return ArchiveState(etcd, leader_conditions, 0, {})


async def check_upload(archive: Archive, etcd: EtcdClient, state_revision: int) -> None:
    """Raise UnavailableError unless an upload that was requested at `state_revision` can still be committed.

    The caller lists the upload in `archive.running_writes` first, so ArchiveCollector either sees or prevents it.
    """
    await archive.check_owner(await etcd.read_cluster_id())
    if (await read_archive_state(etcd)).revision != state_revision:
        raise CommitRejectedError(f"the controller has abandoned the upload of {state_revision=}")
