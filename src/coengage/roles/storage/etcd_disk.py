"""A storage node's etcd directory: etcd's own `member` directory, and the voter record that is kept beside it."""

import contextlib
import shutil
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from coengage.config import Config
from coengage.config.storage_nodes import StorageSet
from coengage.core.errors import InvalidInputError
from coengage.core.files import create_directory, lacks_inodes, sync_directory, write_atomically
from coengage.core.identity import are_related, process_membership
from coengage.etcd.checksums import DamagedValueError, add_checksum, verify_checksum
from coengage.roles.storage.admission import BOOTSTRAP_TERM, DiscardedLog
from coengage.roles.storage.etcd_process import get_etcd_directory
from coengage.roles.storage.etcd_wal import read_log_position
from coengage.roles.storage.voters import VoterRecord

OUTDATED_DAMAGE = "etcd's log predates a change of the storage set, or a recovery"
MIN_FREE_BYTES = 160 << 20  # etcd preallocates two log files of 64 MB.


class _SavedState(msgspec.Struct, frozen=True):
    record: VoterRecord = VoterRecord()
    node_names: dict[int, str] = {}  # By index. They name an absent node while etcd has no quorum.
    # Version 1 lacks the following fields.
    bootstrap_token: str = ""  # etcd derives a new cluster's ID from it.
    is_joining: bool = False
    damage: str = ""  # Why etcd could not restart from the `member` directory.
    is_discarded_log_intact: bool = True
    # Of the database file, because etcd installs the leader's database as a new file. None: the first database.
    confirmed_inode: int | None = None
    confirmed_snapshots: list[str] | None = None  # The names of the snapshot files beside that database.
    damaged_inode: int | None = None  # Of a database file with a damaged mod_revision. Its effects outlast the record.
    format_version: Literal[2] = 2


class EtcdDisk:
    def __init__(self, config: Config) -> None:
        self.directory = get_etcd_directory(config)
        self.database_path = self.directory / "member/snap/db"
        self._storage_nodes, self._own_address = config.cluster.storage_nodes, config.node.address
        self._state_path, self._discarded_directory = self.directory / "voters", self.directory / "discarded"
        self._state = _read_state(self._state_path)
        self._storage_nodes.adopt_set(self.get_storage_set(self.record))

    @property
    def record(self) -> VoterRecord:
        # A node that was empty may have adopted the record of a peer with another cluster's disk.
        return VoterRecord() if _is_foreign(self._state.record) else self._state.record

    def adopt_record(self, record: VoterRecord) -> None:
        """Sync `record` to the disk if it is newer than the own."""
        if record.version > self.record.version and not _is_foreign(record):
            create_directory(self.directory)
            # A sole member takes part in each switch. If it has missed one, its disk is old, and it has elected itself.
            is_sole = self.set_indexes == {self.find_index(self._own_address)} and not self.record.switching_change
            is_outdated = is_sole and record.get_indexes(len(self.addresses)) != self.set_indexes
            is_outdated |= self.record.has_missed_recovery(record)
            self._update_state(record=record, damage=OUTDATED_DAMAGE if is_outdated else self.damage)
            self._storage_nodes.adopt_set(self.get_storage_set(record))

    @property
    def addresses(self) -> tuple[str, ...]:
        """Of all past and present nodes, by index."""
        return self.record.addresses or self._storage_nodes.configured

    @property
    def set_indexes(self) -> frozenset[int]:
        return self.record.get_indexes(len(self.addresses))

    def get_storage_set(self, record: VoterRecord) -> StorageSet:
        return StorageSet(tuple(record.addresses[index] for index in sorted(record.get_indexes(0))), record.set_version)

    def find_index(self, address: str) -> int | None:
        """An address that is added again has a new index."""
        return {node: index for index, node in enumerate(self.addresses)}.get(address)

    def find_node(self, name: str) -> int:
        """Return the newest index of the node with this name or address."""
        for index, address in reversed(list(enumerate(self.addresses))):
            if name in (address, self.get_node_name(index)):
                return index
        names = ", ".join(map(self.get_node_name, sorted(self.set_indexes)))
        raise InvalidInputError(f"{name!r} is none of the storage nodes {names}")

    def is_voter(self, address: str) -> bool:
        return self.find_index(address) in self.set_indexes - self.record.nonvoters

    def keeps_log(self, address: str) -> bool:
        """Return whether the node is in the set, or is joining it."""
        index, change = self.find_index(address), self.record.change
        return index is not None and (
            index in self.set_indexes or (change is not None and index == change.joining_index)
        )

    def list_leaving_addresses(self) -> list[str]:
        change = self.record.change
        return [self.addresses[change.leaving_index]] if change and change.leaving_index is not None else []

    def get_node_name(self, index: int) -> str:
        return self._state.node_names.get(index) or self.addresses[index]

    @property
    def node_names(self) -> dict[int, str]:
        return self._state.node_names

    def set_node_names(self, names: dict[int, str]) -> None:
        with contextlib.suppress(OSError):
            self._update_state(node_names=names)

    @property
    def bootstrap_token(self) -> str:
        return self._state.bootstrap_token

    def save_bootstrap_token(self, token: str) -> None:
        self._update_state(bootstrap_token=token, is_joining=True)

    @property
    def is_joining(self) -> bool:
        return self._state.is_joining

    def set_joining(self, is_joining: bool) -> None:
        self._update_state(is_joining=is_joining)

    @property
    def damage(self) -> str:
        return self._state.damage

    def set_damage(self, damage: str) -> None:
        """If the disk refuses the write, `repair_state_file` repeats it."""
        self._state = replace(self._state, damage=damage)
        self.repair_state_file()

    def read_database_inode(self) -> int:
        with contextlib.suppress(OSError):
            return self.database_path.stat().st_ino
        return -1

    def is_unconfirmed_copy(self) -> bool:
        return self._state.confirmed_inode not in (None, self.read_database_inode())

    def confirm_first_database(self) -> None:
        if self._state.confirmed_inode is None:
            self.confirm_database(self.read_database_inode())

    def confirm_database(self, inode: int) -> None:
        with contextlib.suppress(OSError):
            self._update_state(confirmed_inode=inode)

    def save_snapshot_names(self) -> None:
        with contextlib.suppress(OSError):
            names = self._list_snapshot_names()  # Before the inode is read, because etcd may be installing a database.
            if self._state.confirmed_inode == self.read_database_inode():
                self._update_state(confirmed_snapshots=names)

    def confirm_moved_database(self) -> None:
        """Accept a new inode if the snapshot files are unchanged: the leader's database comes with another one."""
        with contextlib.suppress(OSError):
            state, inode = self._state, self.database_path.stat().st_ino
            if state.confirmed_snapshots == self._list_snapshot_names():
                damaged_inode = inode if state.damaged_inode == state.confirmed_inode else state.damaged_inode
                self._update_state(confirmed_inode=inode, damaged_inode=damaged_inode)

    def _list_snapshot_names(self) -> list[str]:
        return sorted(path.name for path in self.database_path.parent.iterdir() if ".snap" in path.suffixes)

    def has_damaged_revision(self) -> bool:
        return self._state.damaged_inode == self.read_database_inode()

    def set_damaged_inode(self, inode: int | None) -> None:
        with contextlib.suppress(OSError):
            self._update_state(damaged_inode=inode)

    def repair_state_file(self) -> None:
        if _read_state(self._state_path) != self._state:
            with contextlib.suppress(OSError):
                self._save_state(self._state)

    def is_full(self) -> bool:
        create_directory(self.directory)
        return lacks_inodes(self.directory) or shutil.disk_usage(self.directory).free < MIN_FREE_BYTES

    def discard_member(self, *, is_intact: bool) -> None:
        """Move etcd's files aside. The first such log stays until a new member has caught up and is verified."""
        if (member_directory := self.directory / "member").exists():
            target = self._discarded_directory
            if any(target.glob("snap/db")) or self.read_discarded_log():
                target = target / "newer"
            else:
                self._update_state(is_discarded_log_intact=is_intact)
            if read_log_position(self.directory).term > BOOTSTRAP_TERM:
                self.set_joining(False)
            shutil.rmtree(target, ignore_errors=True)
            member_directory.rename(target)
            sync_directory(self.directory)
        self._update_state(damage="", confirmed_inode=0, confirmed_snapshots=None, damaged_inode=None)

    def read_discarded_log(self) -> DiscardedLog | None:
        position = read_log_position(self.directory, self._discarded_directory.name)
        return DiscardedLog(self._state.is_discarded_log_intact, position) if position.term > BOOTSTRAP_TERM else None

    def restore_discarded_member(self) -> None:
        """Swap the discarded log with the member's, which is unusable."""
        self.discard_member(is_intact=False)
        member_directory = self._discarded_directory.rename(self.directory / "member")
        with contextlib.suppress(FileNotFoundError):
            (member_directory / "newer").rename(self._discarded_directory)
        sync_directory(self.directory)
        self._update_state(is_discarded_log_intact=False)

    def remove_discarded_members(self) -> None:
        shutil.rmtree(self._discarded_directory, ignore_errors=True)

    def erase_members(self) -> None:
        """Leave only the record, as on a new node."""
        self.discard_member(is_intact=False)
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(self._discarded_directory)
        self._save_state(_SavedState(self.record, self.node_names))

    def _update_state(self, **changes: object) -> None:
        if (state := replace(self._state, **changes)) != self._state:
            self._save_state(state)

    def _save_state(self, state: _SavedState) -> None:
        write_atomically(self._state_path, [add_checksum(b"", msgspec.json.encode(state))])
        self._state = state


def _is_foreign(record: VoterRecord) -> bool:
    cluster_id = process_membership.identity.cluster_id  # A declared copy inherits the record of its original.
    return bool(cluster_id and record.cluster_id) and not are_related(cluster_id, record.cluster_id)


def _read_state(path: Path) -> _SavedState:
    try:
        return msgspec.json.decode(verify_checksum(b"", path.read_bytes(), is_required=True), type=_SavedState)
    except (OSError, DamagedValueError):
        return _SavedState()
