"""Immutable files: references, checksums and atomic writes."""

import os
import tempfile
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

import xxhash

from coengage.core.rows import Buffer

TEMPORARY_SUFFIX = ".partial"
_MIN_FREE_INODES = 16


@dataclass(frozen=True)
class FileReference:
    name: str  # A relative POSIX path.
    size: int
    checksum: str
    addresses: tuple[str, ...] = ()  # The file services ("host:port") that received a copy.


def describe_file(name: str, chunks: Sequence[Buffer]) -> FileReference:
    return FileReference(name, sum(map(len, chunks)), compute_checksum(chunks))


def compute_checksum(chunks: Iterable[Buffer]) -> str:
    digest = xxhash.xxh3_64()
    for chunk in chunks:
        digest.update(chunk)
    return digest.hexdigest()


def compute_file_checksum(path: Path) -> str:
    with path.open("rb") as file:
        return compute_checksum(iter(lambda: file.read(1 << 20), b""))


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(directory: Path) -> None:
    """Create `directory` and its parents so that they survive a power loss."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(exist_ok=True)
        sync_directory(directory.parent)


def lacks_inodes(directory: Path) -> bool:
    usage = os.statvfs(directory)
    return usage.f_files > 0 and usage.f_favail < _MIN_FREE_INODES  # Btrfs reports no inodes at all.


def write_atomically(path: Path, chunks: Iterable[Buffer], *, sync: bool = True) -> None:
    """Replace `path` with a complete file of mode 0600. With `sync`, it survives a power loss."""
    if sync:
        create_directory(path.parent)
    else:
        path.parent.mkdir(parents=True, exist_ok=True)
    descriptor, temporary_name = tempfile.mkstemp(TEMPORARY_SUFFIX, dir=path.parent)
    try:
        with os.fdopen(descriptor, "wb") as file:
            file.writelines(chunks)
            if sync:
                file.flush()
                os.fsync(descriptor)
        Path(temporary_name).replace(path)
    except BaseException:
        Path(temporary_name).unlink(missing_ok=True)
        raise
    if sync:
        sync_directory(path.parent)
