"""A server's main process tolerates a lack of file descriptors."""

import errno
import subprocess
import sys
from unittest.mock import Mock

from coengage.roles.server.versions import reconciler

DESCRIPTOR_ERROR = OSError(errno.EMFILE, "Too many open files")


def test_first_hide_opens_no_file():
    script = """
import resource
import pyarrow as pa
from coengage.log.tail.subscription import RecordType, remove_superseded

hides = pa.table({"item_id": ["tent", "tent"], "offset": [1, 2], "acknowledged_at": [1, 2]})
resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))
assert remove_superseded(RecordType.HIDE, hides)["offset"].to_pylist() == [2]
"""
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stderr


def test_failed_deletion_of_builds_is_repeated_at_the_next_poll():
    server = Mock(_kept_builds={"old"}, _cut_times={"new": 0.0})
    server._versions.get_graphs.return_value, server._prefetcher.get_build_ids.return_value = {}, set()
    server._files.delete_builds.side_effect = [DESCRIPTOR_ERROR, None]
    for _ in range(3):
        reconciler.VersionReconciler._apply_snapshot(server, server._snapshot)
    assert [call.args for call in server._files.delete_builds.call_args_list] == [({"new"},)] * 2
