"""A server's main process tolerates a lack of file descriptors."""

import asyncio
import errno
import subprocess
import sys
from contextlib import AsyncExitStack
from unittest.mock import AsyncMock, Mock

from coengage.core.resources import Memory
from coengage.roles.server.versions import available_memory, reconciler, shard_loader

DESCRIPTOR_ERROR = OSError(errno.EMFILE, "Too many open files")


def test_failed_sample_keeps_the_previous_one_and_its_reservations(monkeypatch):
    read_memory = Mock(return_value=Memory(1000, 100))
    monkeypatch.setattr(available_memory, "read_memory", read_memory)
    memory = available_memory.AvailableMemory()
    read_memory.side_effect = DESCRIPTOR_ERROR
    assert [memory.reserve_free_bytes(60, margin=0) for _ in range(2)] == [True, False]
    read_memory.side_effect = None
    assert memory.reserve_free_bytes(60, margin=0)


async def test_standby_is_released_if_the_memory_is_unknown(monkeypatch):
    monkeypatch.setattr(shard_loader, "read_memory", Mock(side_effect=DESCRIPTOR_ERROR))
    monkeypatch.setattr(shard_loader, "_MEMORY_CHECK_INTERVAL", 0)
    loader = shard_loader.ShardLoader(Mock(), Mock(), Mock(), AsyncMock(), standby_duration=900)
    is_released, resources = asyncio.Event(), AsyncExitStack()
    resources.callback(is_released.set)
    await loader.keep_standby(shard_loader.LoadedShard(Mock(), 0, Mock(), Mock(), resources, 0))
    await asyncio.wait_for(is_released.wait(), 20)


def test_first_hide_opens_no_file():
    script = """
import resource
import pyarrow as pa
from coengage.log.tail.tailer import RecordType, remove_superseded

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
