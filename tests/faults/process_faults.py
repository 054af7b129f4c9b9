"""Faults that need no privileges. Each is a context manager of one node, and ends on exit."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
from pathlib import Path

import psutil

from tests.support.child_processes import find_child

_MIN_SNAPSHOT_AGE = 5
_SLOW_PAUSE_SECONDS = (0.05, 0.45)
_INGEST_KILL_INTERVAL = (1, 6)  # Some kills precede the first write of the new process.
_SCRUB_SECONDS = 10  # Two maintenance passes, each of which verifies all of a small log.


@contextlib.asynccontextmanager
async def kill_node(node, _generator):
    node.kill_process()
    yield
    node.start_process()


@contextlib.asynccontextmanager
async def pause_node(node, _generator):
    node.send_signal(signal.SIGSTOP)
    yield
    node.send_signal(signal.SIGCONT)


@contextlib.asynccontextmanager
async def slow_node(node, generator):
    """Let the node run for a tenth of the time, in pauses that are too short for any lease to expire."""

    async def repeat_pauses(pause_seconds):
        while True:
            node.send_signal(signal.SIGSTOP)
            await asyncio.sleep(pause_seconds)
            node.send_signal(signal.SIGCONT)
            await asyncio.sleep(pause_seconds / 9)

    task = asyncio.create_task(repeat_pauses(generator.choice(_SLOW_PAUSE_SECONDS)))
    yield
    task.cancel()
    node.send_signal(signal.SIGCONT)


def _choose_process(node, generator):
    leader = psutil.Process(node.process.pid)
    return generator.choice([leader, *leader.children(recursive=True)])


@contextlib.asynccontextmanager
async def kill_one_process(node, generator):
    with contextlib.suppress(psutil.NoSuchProcess):
        _choose_process(node, generator).kill()
    yield


@contextlib.asynccontextmanager
async def pause_one_process(node, generator):
    process = _choose_process(node, generator)
    with contextlib.suppress(psutil.NoSuchProcess):
        process.suspend()
    yield
    with contextlib.suppress(psutil.NoSuchProcess):  # Its node may have replaced it.
        process.resume()


def _signal_ingest_process(node, signal_number):
    with contextlib.suppress(ValueError, psutil.NoSuchProcess):  # Its node is replacing it.
        find_child(psutil.Process(node.process.pid), "ingest_process").send_signal(signal_number)


@contextlib.asynccontextmanager
async def kill_ingest_process(node, generator):
    """Kill it repeatedly, after a pause in which writes reach it."""

    async def repeat_kills():
        while True:
            for _ in range(generator.randrange(10)):  # Each short run advances the pending commits by some steps.
                _signal_ingest_process(node, signal.SIGSTOP)
                await asyncio.sleep(0.1)
                _signal_ingest_process(node, signal.SIGCONT)
                await asyncio.sleep(0.002)
            _signal_ingest_process(node, signal.SIGKILL)
            await asyncio.sleep(generator.uniform(*_INGEST_KILL_INTERVAL))

    task = asyncio.create_task(repeat_kills())
    yield
    task.cancel()
    _signal_ingest_process(node, signal.SIGCONT)


@contextlib.asynccontextmanager
async def pause_ingest_process(node, _generator):
    _signal_ingest_process(node, signal.SIGSTOP)
    yield
    _signal_ingest_process(node, signal.SIGCONT)


async def _remove_contents(directory):
    await asyncio.sleep(0.2)  # The node's child processes exit asynchronously.
    await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)  # A mount point can't be removed.


async def _copy_directory(source, target):
    await asyncio.to_thread(subprocess.run, ["cp", "-a", f"{source}/.", target], check=True)


@contextlib.asynccontextmanager
async def erase_disk(node, generator):
    async with kill_node(node, generator):
        await _remove_contents(node.data_directory)
        yield


def _get_snapshot_directory(node):
    return node.data_directory.with_suffix(".snapshot")


async def save_snapshot(node, generator):
    async with pause_node(node, generator):
        await _remove_contents(_get_snapshot_directory(node))
        await _copy_directory(node.data_directory, _get_snapshot_directory(node))


@contextlib.asynccontextmanager
async def restore_snapshot(node, generator):
    async with erase_disk(node, generator):
        await _copy_directory(_get_snapshot_directory(node), node.data_directory)
        yield


@contextlib.asynccontextmanager
async def restore_old_disk(node, generator):
    """Restore a snapshot from a few seconds ago, or from the node's previous fault of this type."""
    if not _get_snapshot_directory(node).exists() or generator.random() < 0.5:
        await save_snapshot(node, generator)
        await asyncio.sleep(_MIN_SNAPSHOT_AGE)
    async with restore_snapshot(node, generator):
        yield


def _overwrite_random_bytes(file, size, generator, count=8):
    for _ in range(count):
        file.seek(generator.randrange(size))
        file.write(generator.randbytes(1))


def _overwrite_one_percent(file, size, generator):
    _overwrite_random_bytes(file, size, generator, min(size // 100 + 1, 1000))


def _truncate_file(file, size, generator):
    file.truncate(generator.randrange(size))


def _delete_file(file, _size, _generator):
    Path(file.name).unlink()


FILE_DAMAGES = (_overwrite_random_bytes, _truncate_file, _delete_file)


def _damage_files(directory, damage_file, generator):
    """Damage half of the files, and keep their modification times."""
    paths = sorted(Path(parent, name) for parent, _, names in os.walk(directory) for name in names)
    for path in paths:
        with contextlib.suppress(FileNotFoundError):  # A running node removes files concurrently.
            # etcd preallocates its log with zeros.
            if path.is_file() and generator.random() < 0.5 and (size := len(path.read_bytes().rstrip(b"\0"))):
                metadata = path.stat()
                with path.open("r+b") as file:
                    damage_file(file, size, generator)
                os.utime(path, ns=(metadata.st_atime_ns, metadata.st_mtime_ns))


@contextlib.asynccontextmanager
async def corrupt_disk(node, generator):
    async with kill_node(node, generator):
        yield
        await asyncio.to_thread(_damage_files, node.data_directory, _overwrite_random_bytes, generator)


@contextlib.asynccontextmanager
async def _damage_open_files(node, damage_file, generator):
    await asyncio.to_thread(_damage_files, node.data_directory, damage_file, generator)
    yield
    if node.role == "storage":  # The status doesn't show a corrupt copy, and the next fault may destroy another.
        await asyncio.sleep(_SCRUB_SECONDS)


def overwrite_open_files(node, generator):
    return _damage_open_files(node, _overwrite_one_percent, generator)


def truncate_open_files(node, generator):
    return _damage_open_files(node, _truncate_file, generator)


def delete_open_files(node, generator):
    return _damage_open_files(node, _delete_file, generator)


PROCESS_FAULTS = (
    kill_node,
    pause_node,
    kill_one_process,
    pause_one_process,
    erase_disk,
    restore_old_disk,
    corrupt_disk,
)
