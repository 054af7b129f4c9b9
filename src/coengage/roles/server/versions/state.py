"""The served version, its lease and its age, shared by all processes of a server."""

import mmap
import struct
import time
import zlib
from pathlib import Path
from typing import NamedTuple, get_args

from coengage.core.clock import read_clock
from coengage.core.errors import NotPrimaryError
from coengage.publication.site_role import MAX_URL_BYTES, Role, SiteRole, describe_role

_FIELDS = struct.Struct(f"<qddd?B6x{MAX_URL_BYTES + 1}p7x")
_ROLES: tuple[Role, ...] = get_args(Role)


class ServingState(NamedTuple):
    version: int = 0  # 0 if the current version is not ready on this server.
    lease_deadline: float = 0.0
    cut_clock_time: float = 0.0
    cut_unix_time: float = 0.0
    is_between_versions: bool = False  # It has served a version, and lacks the current one. It forwards its reads.
    role_index: int = 0
    successor_url: bytes = b""

    def replace_role(self, site: SiteRole) -> "ServingState":
        return self._replace(role_index=_ROLES.index(site.role), successor_url=site.successor_url.encode())

    def get_role(self) -> Role:
        return _ROLES[self.role_index]

    def check_primary(self) -> None:
        if (role := self.get_role()) != "primary":
            url = self.successor_url.decode()
            raise NotPrimaryError(describe_role(role, url), url or None)

    def has_lease(self) -> bool:
        return read_clock() < self.lease_deadline

    def get_age(self) -> float:
        """Return the seconds since the version's log cut, by the clock that shows more."""
        return max(read_clock() - self.cut_clock_time, time.time() - self.cut_unix_time)


def encode_state(state: ServingState) -> bytes:
    fields = _FIELDS.pack(*state)
    return fields + zlib.crc32(fields).to_bytes(4, "little")


class SharedServingState:
    """A memory-mapped ServingState with one writer. Readers never block, even if the writer is paused."""

    def __init__(self, path: Path, create: bool = False) -> None:
        self._state = ServingState()
        self._encoded = encode_state(self._state)
        if create:
            path.write_bytes(self._encoded)
        with path.open("r+b") as file:
            self.memory = mmap.mmap(file.fileno(), 0)

    def write(self, state: ServingState) -> None:
        self.memory[:] = encode_state(state)

    def read(self) -> ServingState:
        for _ in range(1000):
            encoded = self.memory[:]
            if encoded == self._encoded:
                return self._state
            state = ServingState(*_FIELDS.unpack_from(encoded))
            if encode_state(state) == encoded:  # Otherwise the read overlapped a write.
                self._state, self._encoded = state, encoded
        return ServingState()
