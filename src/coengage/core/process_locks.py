"""Locks that involve several processes."""

import contextlib
import fcntl
import os
import threading
import weakref
from collections.abc import Iterator, Sequence
from pathlib import Path

from coengage.core.files import create_directory

_LOCK_NAME = ".coengage-save-lock"
_locks_by_owner: "weakref.WeakKeyDictionary[object, Sequence[threading.RLock]]" = weakref.WeakKeyDictionary()
_registry_lock = threading.RLock()
_held_locks = contextlib.ExitStack()


def acquire_during_forks(owner: object, locks: "Sequence[threading.RLock]") -> None:
    """While `owner` exists, a fork waits for `locks` in order, so its child inherits none that another thread holds."""
    with _registry_lock:
        _locks_by_owner[owner] = locks


def _acquire_locks() -> None:
    _held_locks.enter_context(_registry_lock)
    for locks in list(_locks_by_owner.values()):
        for lock in locks:
            _held_locks.enter_context(lock)


def _release_locks() -> None:
    _held_locks.pop_all().close()


os.register_at_fork(before=_acquire_locks, after_in_parent=_release_locks, after_in_child=_release_locks)


@contextlib.contextmanager
def acquire_directory_lock(directory: Path, name: str = _LOCK_NAME, *, blocking: bool = True) -> Iterator[None]:
    """Create `directory`, and wait until no other thread or process of this machine holds its lock file `name`.

    Without `blocking`, raise BlockingIOError instead of waiting.
    """
    create_directory(directory)
    path = directory / name  # The caller may hold a lock on `directory` itself, as `flock DIRECTORY` does.
    while True:
        with contextlib.ExitStack() as stack:
            stack.callback(os.close, descriptor := _open_lock_file(path))
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | (0 if blocking else fcntl.LOCK_NB))
                stack.callback(fcntl.flock, descriptor, fcntl.LOCK_UN)  # A forked child may keep the descriptor open.
                if _is_replaced(path, descriptor):
                    continue
            except OSError as error:  # Some network file systems have no locks.
                if isinstance(error, BlockingIOError) and not blocking:
                    raise
            stack.callback(path.unlink, missing_ok=True)
            yield
            return


def _open_lock_file(path: Path) -> int:
    try:
        return os.open(path, os.O_RDWR | os.O_CREAT, 0o644)  # On NFS, an exclusive lock needs write access.
    except PermissionError:  # Another user created the file.
        return os.open(path, os.O_RDONLY | os.O_CREAT, 0o644)


def _is_replaced(path: Path, descriptor: int) -> bool:
    try:
        return not os.path.samestat(path.stat(), os.fstat(descriptor))
    except FileNotFoundError:
        return True
