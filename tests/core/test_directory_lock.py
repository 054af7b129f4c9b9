"""The lock that serializes saves to one directory."""

import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest import mock

import pytest

from coengage.core.process_locks import acquire_directory_lock


def create_exclusive_file(directory):
    with acquire_directory_lock(directory):
        (path := directory / "exclusive").touch(exist_ok=False)
        time.sleep(0.001)
        path.unlink()


def test_lock_is_independent_of_a_flock_on_the_directory(tmp_path):
    with ThreadPoolExecutor(1) as executor:
        fcntl.flock(descriptor := os.open(tmp_path, os.O_RDONLY), fcntl.LOCK_EX)
        try:
            executor.submit(create_exclusive_file, tmp_path).result(30)
        finally:
            os.close(descriptor)
    assert not list(tmp_path.iterdir())


def test_lock_is_exclusive_and_leaves_no_file(tmp_path):
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(create_exclusive_file, [tmp_path] * 200))
    assert not list(tmp_path.iterdir())


def test_lock_file_of_another_user_is_locked_and_removed(tmp_path):
    def open_without_write_permission(path, flags, *arguments):
        if flags & os.O_ACCMODE != os.O_RDONLY:
            raise PermissionError(path)
        return os.open(path, flags, *arguments)

    (path := tmp_path / ".coengage-save-lock").touch()
    restricted_os = SimpleNamespace(**vars(os) | {"open": open_without_write_permission})  # Root ignores file modes.
    with mock.patch("coengage.core.process_locks.os", restricted_os), acquire_directory_lock(tmp_path):
        assert path.exists()
        with path.open() as file, pytest.raises(BlockingIOError):
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    assert not list(tmp_path.iterdir())
