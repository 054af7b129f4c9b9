"""On NFS, LOCK_EX fails with EBADF for a regular file that is not open for writing. See flock(2)."""

import fcntl
import os
import stat

from coengage.core.process_locks import acquire_directory_lock


def test_exclusive_lock_uses_a_descriptor_that_nfs_accepts(tmp_path, monkeypatch):
    lock_results = []

    def record_lock(descriptor, operation):
        if operation & fcntl.LOCK_EX:
            is_writable = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY
            lock_results.append(is_writable or stat.S_ISDIR(os.fstat(descriptor).st_mode))

    monkeypatch.setattr(fcntl, "flock", record_lock)
    with acquire_directory_lock(tmp_path):
        assert lock_results == [True]
