"""A storage node's etcd directory: etcd's own `member` directory, and the voter record that is kept beside it."""

import contextlib
import shutil
from pathlib import Path

import msgspec

from coengage.config import Config
from coengage.core.files import create_directory, sync_directory, write_atomically
from coengage.core.identity import ClusterIdentity, process_membership
from coengage.etcd.checksums import DamagedValueError, add_checksum, verify_checksum
from coengage.roles.storage.etcd_process import get_etcd_directory
from coengage.roles.storage.voters import VoterRecord

MIN_FREE_BYTES = 160 << 20  # etcd preallocates two log files of 64 MB.


class _SavedState(msgspec.Struct, frozen=True):
    record: VoterRecord = VoterRecord()
    node_names: dict[int, str] = {}  # By index. They name an absent node while etcd has no quorum.


class EtcdDisk:
    def __init__(self, config: Config) -> None:
        self.directory = get_etcd_directory(config)
        self._addresses = config.cluster.storage_nodes
        self._state_path, self._discarded_directory = self.directory / "voters", self.directory / "discarded"
        self._state = _read_state(self._state_path)

    @property
    def record(self) -> VoterRecord:
        # A node that was empty may have adopted the record of a peer with another cluster's disk.
        return VoterRecord() if _is_foreign(self._state.record) else self._state.record

    def adopt_record(self, record: VoterRecord) -> None:
        """Sync `record` to the disk if it is newer than the own."""
        if record.version > self.record.version and not _is_foreign(record):
            self._save_state(_SavedState(record, self._state.node_names))

    def is_voter(self, address: str) -> bool:
        return self._addresses.index(address) not in self.record.nonvoters

    def get_node_name(self, index: int) -> str:
        return self._state.node_names.get(index, self._addresses[index])

    def set_node_name(self, index: int, name: str) -> None:
        if self._state.node_names.get(index) != name:
            with contextlib.suppress(OSError):
                self._save_state(_SavedState(self._state.record, self._state.node_names | {index: name}))

    def repair_state_file(self) -> None:
        if _read_state(self._state_path) != self._state:
            self._save_state(self._state)

    def is_full(self) -> bool:
        create_directory(self.directory)
        return shutil.disk_usage(self.directory).free < MIN_FREE_BYTES

    def discard_member(self) -> None:
        """Move etcd's files aside. The first such copy stays until a new member has caught up."""
        if (member_directory := self.directory / "member").exists():
            target = self._discarded_directory
            if target.exists():
                target = target / "newer"
                shutil.rmtree(target, ignore_errors=True)
            member_directory.rename(target)
            sync_directory(self.directory)

    def remove_discarded_members(self) -> None:
        shutil.rmtree(self._discarded_directory, ignore_errors=True)

    def _save_state(self, state: _SavedState) -> None:
        write_atomically(self._state_path, [add_checksum(b"", msgspec.json.encode(state))])
        self._state = state


def _is_foreign(record: VoterRecord) -> bool:
    return process_membership.identity.conflicts_with(ClusterIdentity(record.cluster_id))


def _read_state(path: Path) -> _SavedState:
    try:
        return msgspec.json.decode(verify_checksum(b"", path.read_bytes(), is_required=True), type=_SavedState)
    except (OSError, DamagedValueError):
        return _SavedState()
