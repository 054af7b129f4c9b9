"""Anonymous shared memory, which the kernel frees with the last process that uses it, even after SIGKILL."""

import ctypes
import fcntl
import mmap
import os
from pathlib import Path

# A Python that was built against an old glibc, such as conda-forge's, lacks `os.memfd_create` and these constants.
_LIBC = ctypes.CDLL(None, use_errno=True)
_MFD_CLOEXEC, _MFD_ALLOW_SEALING = 1, 2
_F_ADD_SEALS, _F_SEAL_GROW, _F_SEAL_WRITE = 1033, 4, 8


def get_descriptor_path(descriptor: int) -> Path:
    """Return a path by which other processes of the same user reach an open file of this process."""
    return Path(f"/proc/{os.getpid()}/fd/{descriptor}")


class SharedFile:
    """A file in memory. The other processes of the node can open `path` until `close` is called."""

    def __init__(self, name: str, size: int = 0) -> None:
        self.descriptor: int = _LIBC.memfd_create(f"coengage-{name}".encode(), _MFD_CLOEXEC | _MFD_ALLOW_SEALING)
        if self.descriptor < 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        os.ftruncate(self.descriptor, size)
        self.path = get_descriptor_path(self.descriptor)

    def seal_content(self) -> None:
        """Forbid writes and growth. Truncation stays allowed, because it is the only way to free memory gradually."""
        fcntl.fcntl(self.descriptor, _F_ADD_SEALS, _F_SEAL_WRITE | _F_SEAL_GROW)

    def get_allocated_size(self) -> int:
        return 512 * os.fstat(self.descriptor).st_blocks

    def lock_unless_mapped(self) -> bool:
        """Return whether no process maps the file. From then on, none can."""
        try:
            fcntl.flock(self.descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True

    def shrink_unless_mapped(self, size: int) -> int | None:
        """Truncate to the next lower multiple of `size`, and return the bytes freed, or None if it is mapped."""
        if not self.lock_unless_mapped():
            return None
        allocated_size = self.get_allocated_size()
        os.ftruncate(self.descriptor, (os.fstat(self.descriptor).st_size - 1) // size * size)
        return allocated_size - self.get_allocated_size()

    def close(self) -> None:
        os.close(self.descriptor)


def map_shared_file(path: Path) -> memoryview:
    with path.open("r+b") as file:
        return memoryview(mmap.mmap(file.fileno(), 0))
