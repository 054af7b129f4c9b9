"""A directory of immutable files. Methods block, and any thread may call them."""

import contextlib
import errno
import functools
import os
import re
import shutil
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash

from coengage.core.array_file import Arrays, decode_arrays, map_file
from coengage.core.directory_owner import OWNERSHIP_FILE_NAMES
from coengage.core.errors import CorruptFileError, InvalidInputError, UnavailableError
from coengage.core.files import (
    TEMPORARY_SUFFIX,
    FileReference,
    compute_checksum,
    create_directory,
    lacks_inodes,
    write_atomically,
)
from coengage.core.row_ranges import RowRanges, RowTables, describe_tables
from coengage.core.rows import Buffer, Rows

UNKNOWN_SIZE = -1  # In a listing: an unreadable file, or an unreadable directory, whose name ends with "/".
_REMEMBERED_PREFIX_COUNT = 16
_COMPONENT = r"(?!\.\.?(?:/|$))[A-Za-z0-9_.=+-]{1,255}"
_NAME_PATTERN = re.compile(f"{_COMPONENT}(?:/{_COMPONENT})*")
_MAPPED_FILE_LIMIT = 16_384
_MAP_LOCK_COUNT = 256
_MAX_UNCHECKED_END = 64 << 20  # Bounds the buffer that a range beyond the end of a file allocates.


class RowQuery(NamedTuple):
    """Rows of several files. Both arrays are uint32."""

    listing: bytes  # From `encode_listing`.
    row_counts: memoryview  # By file.
    rows: memoryview


def encode_listing(files: Sequence[FileReference]) -> bytes:
    return msgspec.msgpack.encode([(file.name, file.checksum) for file in files])


def verify_chunks(chunks: Iterable[Buffer], file: FileReference) -> Iterator[Buffer]:
    """Yield `chunks`, and then raise CorruptFileError if they don't match `file`."""
    digest = xxhash.xxh3_64()
    for chunk in chunks:
        digest.update(chunk)
        yield chunk
    if digest.hexdigest() != file.checksum:
        raise CorruptFileError(f"{file.name} has checksum={digest.hexdigest()}, expected {file.checksum}")


def is_valid_name(name: str) -> bool:
    return _NAME_PATTERN.fullmatch(name) is not None


def _map_verified_arrays(path: Path, checksum: str, _file_identity: object) -> Arrays:
    content = map_file(path)
    if compute_checksum([content]) != checksum:
        raise CorruptFileError(f"{path.name} does not have {checksum=}")
    return decode_arrays(content)


def _walk_directories(root: Path) -> Iterator[tuple[str, list[str] | None]]:
    """Yield each directory's path and file names, children first. The names are None if it is unreadable.

    So is a symbolic link below `root`: its target may have others' files, which would be deleted as garbage.
    """
    errors: list[OSError] = []
    for directory, child_names, file_names in os.walk(root, topdown=False, onerror=errors.append):
        yield from ((f"{directory}/{name}", None) for name in child_names if Path(directory, name).is_symlink())
        yield directory, file_names
    for error in errors:
        if error.errno not in (errno.ENOENT, errno.ENOTDIR) and Path(error.filename).name != "lost+found":
            yield error.filename, None


class FileStore:
    def __init__(self, directory: Path, reserved_bytes: int, mounts: Mapping[str, Path]) -> None:
        """`mounts` maps the first component of a name to a directory outside `directory`."""
        self._directory, self._reserved_bytes, self._mounts = directory, reserved_bytes, mounts
        self.extra_reserved_bytes: dict[str, int] = {}  # By the first component of the names that must leave them free.
        self._pending_sizes: list[int] = []  # Of the running writes.
        self.deleted_prefixes: deque[str] = deque(maxlen=_REMEMBERED_PREFIX_COUNT)
        self._map_arrays = functools.lru_cache(_MAPPED_FILE_LIMIT)(_map_verified_arrays)
        self._open_listing = functools.lru_cache(_MAPPED_FILE_LIMIT)(self._describe_listing)
        self._map_locks = [threading.Lock() for _ in range(_MAP_LOCK_COUNT)]
        for root in (directory, *mounts.values()):
            create_directory(root)
            for path in root.rglob(f"*{TEMPORARY_SUFFIX}"):
                path.unlink()

    def get_path(self, name: str) -> Path:
        if not is_valid_name(name):
            raise InvalidInputError(f"invalid file name {name!r}")
        mount, _, remainder = name.partition("/")
        return self._mounts[mount] / remainder if mount in self._mounts else self._directory / name

    def check_upload(self, name: str) -> None:
        """Refuse a late upload, such as that of a resumed worker, which would recreate a deleted build."""
        if name.startswith(tuple(self.deleted_prefixes)):
            raise InvalidInputError(f"the prefix of file {name} was deleted")

    def get_free_bytes(self, name: str = "") -> int:
        """Return the space beyond the reserved space, on the disk that would hold `name`."""
        component = name.partition("/")[0]
        root = self._mounts.get(component, self._directory)
        create_directory(root)  # A repair follows its deletion.
        free_bytes = 0 if lacks_inodes(root) else shutil.disk_usage(root).free
        return free_bytes - self._reserved_bytes - self.extra_reserved_bytes.get(component, 0)

    @contextlib.contextmanager
    def claim_space(self, name: str, size: int) -> Iterator[None]:
        """Raise UnavailableError if a write of `size` bytes and the running writes would use the reserved space."""
        self._pending_sizes.append(size)
        try:
            if (pending_bytes := sum(self._pending_sizes)) > (free_bytes := self.get_free_bytes(name)):
                raise UnavailableError(f"disk is full: {pending_bytes=}, {free_bytes=} beyond the reserved space")
            yield
        finally:
            self._pending_sizes.remove(size)

    def write(self, name: str, chunks: Sequence[Buffer], *, sync: bool) -> None:
        try:
            with self.claim_space(name, sum(map(len, chunks))):
                write_atomically(self.get_path(name), chunks, sync=sync)
        except OSError as error:
            raise UnavailableError(f"cannot write {name}: {error}") from error

    def read_range(self, name: str, start: int, end: int) -> bytes:
        """Every system call releases the GIL, and a file object would make seven of them."""
        descriptor = os.open(self.get_path(name), os.O_RDONLY)
        try:
            is_valid = 0 <= start <= end and (end <= _MAX_UNCHECKED_END or end <= os.fstat(descriptor).st_size)
            if is_valid and len(data := os.pread(descriptor, end - start, start)) == end - start:
                return data
            raise CorruptFileError(f"range {start}:{end} is outside {name} of size={os.fstat(descriptor).st_size}")
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            raise CorruptFileError(f"cannot read range {start}:{end} of {name}: {error.strerror}") from error
        finally:
            os.close(descriptor)

    def open_arrays(self, name: str, checksum: str) -> Arrays:
        """Map an array file. Its checksum is verified on first use, once for all concurrent callers."""
        path = self.get_path(name)
        status = path.stat()
        with self._map_locks[hash(name) % _MAP_LOCK_COUNT]:
            return self._map_arrays(path, checksum, (status.st_ino, status.st_mtime_ns, status.st_size))

    def open_rows(self, name: str, checksum: str) -> Rows:
        return Rows(**self.open_arrays(name, checksum))

    def locate_rows(self, queries: Sequence[RowQuery]) -> RowRanges:
        """A listing's files are checked for changes once per second, because a stage reads them many times."""
        from coengage.core.row_gather import locate_rows  # Only workers need numba.

        tables = [self._open_listing(query.listing, int(time.monotonic())) for query in queries]
        row_counts = np.frombuffer(b"".join(query.row_counts for query in queries), np.uint32)
        return locate_rows(tables, row_counts, np.frombuffer(b"".join(query.rows for query in queries), np.uint32))

    def list_files(self, prefix: str = "") -> dict[str, int]:
        """Return the size of each complete file whose name is valid and starts with `prefix`, or UNKNOWN_SIZE."""
        sizes: dict[str, int] = {}
        for name, path in self._walk_tree(prefix, lambda name: sizes.setdefault(name, UNKNOWN_SIZE)):
            if is_valid_name(name) and not name.endswith(TEMPORARY_SUFFIX):
                try:
                    sizes[name] = path.stat().st_size
                except FileNotFoundError:
                    continue
                except OSError:
                    sizes[name] = UNKNOWN_SIZE
        return sizes

    def delete(self, names: Iterable[str] = (), prefix: str | None = None) -> None:
        """Remove the files in `names`, and the files and directories whose names start with `prefix`."""
        errors = []
        for name in names:
            try:
                self.get_path(name).unlink(missing_ok=True)
            except OSError as error:  # One file that can't be deleted must not keep the others.
                errors.append(error)
        for name, path in self._walk_tree(prefix) if prefix is not None else ():
            if name.endswith("/"):
                with contextlib.suppress(OSError):  # A concurrent write keeps its directory.
                    path.rmdir()
            else:
                path.unlink(missing_ok=True)
        self._map_arrays.cache_clear()  # A mapping would keep a deleted file's blocks allocated.
        self._open_listing.cache_clear()
        if errors:
            raise errors[0]

    def _describe_listing(self, listing: bytes, _second: int) -> RowTables:
        files = msgspec.msgpack.decode(listing, type=list[tuple[str, str]])
        return describe_tables([self.open_rows(name, checksum) for name, checksum in files])

    def _walk_tree(
        self, prefix: str, report_unreadable: Callable[[str], object] = lambda _: None
    ) -> Iterator[tuple[str, Path]]:
        """Yield the entries whose names start with `prefix`, children first. A directory's name ends with "/"."""
        if parent := prefix.rpartition("/")[0]:
            roots = {parent: self.get_path(parent)}
        else:
            roots = {"": self._directory, **self._mounts}
        for root_name, root in roots.items():
            for directory, file_names in _walk_directories(root):
                base = "".join(f"{part}/" for part in (root_name / Path(directory).relative_to(root)).parts)
                if not root_name and base.partition("/")[0] in self._mounts:  # `get_path` never leads here.
                    continue
                if file_names is None:
                    report_unreadable(base or "/")
                    continue
                is_mount_point = base[:-1] in ("", *self._mounts)
                for entry in set(file_names).difference(OWNERSHIP_FILE_NAMES) if is_mount_point else (*file_names, ""):
                    if (base + entry).startswith(prefix):
                        yield base + entry, Path(directory, entry)
