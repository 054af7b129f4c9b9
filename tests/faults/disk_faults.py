"""Faults of storage nodes on their own ext4 file systems, timed by the state of their etcd directories. Needs root."""

import asyncio
import contextlib
import fcntl
import os
import shutil
import signal
import struct
import subprocess
import time
from collections import Counter

from coengage.etcd.client import EtcdClient
from tests.faults.process_faults import FILE_DAMAGES, erase_disk, kill_node
from tests.faults.scenario import RECOVERY_TIMEOUT

_DISK_BYTES = 3 << 30
_LOOP_DEVICE_MAJOR = 7
_EXT4_IOC_SHUTDOWN, _EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
_LAG_ENTRY_COUNT = 6200  # etcd takes a snapshot every 1,000 entries, and keeps 5,000 entries before it.
_TRANSFER_TIMEOUT = 25
_WINDOWS = {
    "replay": lambda member: any(member.glob("wal/*.tmp")),  # etcd preallocates it when it opens its log.
    "transfer": lambda member: any(member.glob("snap/tmp*")),
    "installation": lambda member: any(member.glob("snap/*.snap.db")),
    "conversion": lambda member: any(member.glob("snap/*.partial")),
}
_TRANSFER_WINDOWS = ("transfer", "installation")

window_counts = Counter()


def _mount_disk(node):
    options = "loop,discard,noauto_da_alloc"  # By default, ext4 compensates for a missing fsync before a rename.
    subprocess.run(["mount", "-o", options, f"/run/{node.name}.image", node.data_directory], check=True)


def create_disk(node):
    """Call this after `isolate_nodes`, which makes /run and all mounts private."""
    command = ["mkfs.ext4", "-q", "-m0", f"/run/{node.name}.image", f"{_DISK_BYTES >> 10}k"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    _mount_disk(node)


def _discard_unsynced_writes(node):
    descriptor = os.open(node.data_directory, os.O_RDONLY)
    assert os.major(os.fstat(descriptor).st_dev) == _LOOP_DEVICE_MAJOR, f"{node.name} has no file system of its own"
    fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


def _remount_disk(node):
    while subprocess.run(["umount", node.data_directory], stderr=subprocess.DEVNULL).returncode:
        time.sleep(0.1)  # The node's child processes exit asynchronously.
    _mount_disk(node)


@contextlib.asynccontextmanager
async def stop_nodes(nodes, is_power_cut):
    """Kill `nodes` at once. After a power cut, a storage node has only the writes that ext4 had committed."""
    disk_nodes = [node for node in nodes if is_power_cut and node.role == "storage"]
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    for node in disk_nodes:
        _discard_unsynced_writes(node)
    for node in nodes:
        node.kill_process()
    await asyncio.gather(*(asyncio.to_thread(_remount_disk, node) for node in disk_nodes))
    yield
    for node in nodes:
        node.start_process()


def cut_power(node, _generator):
    return stop_nodes([node], is_power_cut=True)


def cut_storage_power(node, _generator):
    return stop_nodes(node.deployment.get_nodes("storage"), is_power_cut=True)


def cut_cluster_power(node, _generator):
    return stop_nodes(node.deployment.nodes, is_power_cut=True)


def kill_cluster(node, _generator):
    return stop_nodes(node.deployment.nodes, is_power_cut=False)


def _pause_in_window(node, window, timeout):
    """Pause `node` once its files show `window`, or after `timeout`. Count whether they still show it."""
    member, deadline = node.data_directory / "etcd/member", time.monotonic() + timeout
    while time.monotonic() < deadline:
        with contextlib.suppress(FileNotFoundError):  # The node replaces directories concurrently.
            if _WINDOWS[window](member):
                break
        time.sleep(0.001)
    node.send_signal(signal.SIGSTOP)
    window_counts[window if _WINDOWS[window](member) else f"missed {window}"] += 1


@contextlib.asynccontextmanager
async def crash_in_window(node, generator, window, timeout=_TRANSFER_TIMEOUT):
    """Kill `node` or all storage nodes, with or without a power cut."""
    await asyncio.to_thread(_pause_in_window, node, window, timeout)
    nodes = generator.choice([[node], node.deployment.get_nodes("storage")])
    async with stop_nodes(nodes, is_power_cut=generator.random() < 0.6):
        yield


@contextlib.asynccontextmanager
async def crash_during_replay(node, generator):
    await node.terminate_process()  # This removes the file that marks the window.
    node.start_process()
    await asyncio.to_thread(_pause_in_window, node, "replay", _TRANSFER_TIMEOUT)
    node.send_signal(signal.SIGCONT)
    await asyncio.sleep(generator.random())
    async with cut_storage_power(node, generator):
        yield


@contextlib.asynccontextmanager
async def _require_transfer(node, generator):
    """Stop `node` until only the leader's database can update it."""
    stop_node = generator.choice([kill_node, erase_disk])
    async with stop_node(node, generator), EtcdClient(node.config) as etcd:
        for _ in range(_LAG_ENTRY_COUNT // 50 if stop_node is kill_node else 0):
            await asyncio.gather(*(etcd.delete("/absent", timeout=RECOVERY_TIMEOUT) for _ in range(50)))
        yield


@contextlib.asynccontextmanager
async def crash_during_transfer(node, generator):
    async with _require_transfer(node, generator):
        window = generator.choice(_TRANSFER_WINDOWS)
    async with crash_in_window(node, generator, window):
        yield


@contextlib.asynccontextmanager
async def _fill_disk_in_window(node, window, timeout):
    await asyncio.to_thread(_pause_in_window, node, window, timeout)
    path = node.data_directory / "filler"
    with path.open("wb") as file, contextlib.suppress(OSError):  # ext4 keeps the blocks that it could allocate.
        os.posix_fallocate(file.fileno(), 0, _DISK_BYTES)
    assert shutil.disk_usage(path).free < 64 << 20
    node.send_signal(signal.SIGCONT)
    yield
    path.unlink()


@contextlib.asynccontextmanager
async def fill_disk_during_transfer(node, generator):
    async with _require_transfer(node, generator):
        window = generator.choice(_TRANSFER_WINDOWS)
    async with _fill_disk_in_window(node, window, _TRANSFER_TIMEOUT):
        yield


@contextlib.asynccontextmanager
async def damage_stopped_database(node, generator):
    async with kill_node(node, generator):
        path = node.data_directory / "etcd/member/snap/db"
        with path.open("r+b") as file:
            generator.choice(FILE_DAMAGES)(file, path.stat().st_size, generator)
        yield


DISK_FAULTS = (cut_power, cut_storage_power, cut_cluster_power, kill_cluster, crash_during_replay)
REPLICATED_DISK_FAULTS = (*[crash_during_transfer] * 3, fill_disk_during_transfer, damage_stopped_database)
