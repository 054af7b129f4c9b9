"""The lock that serializes saves to one directory."""

import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor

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
