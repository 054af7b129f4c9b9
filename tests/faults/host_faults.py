"""Faults of a node's network, disk and clock. They need root, iproute2, nftables, libfaketime and a C compiler."""

import asyncio
import contextlib
import ctypes
import os
import shutil
import struct
import subprocess
import time
from pathlib import Path

from tests.faults.process_faults import kill_node, pause_node

_CLIENT_ADDRESS = "10.0.1.1"
_NODE_SUBNET = "10.0.0.0/24"
_DISK_BYTES = 4 << 30
_CLOCK_OFFSETS = (90, 3600, 10 * 3600)
_START_SECONDS = 15  # Long enough for a restarted node to rejoin, and to take part in a version switch.
_SECONDS = struct.Struct("d")
_CLONE_NEWNS, _CLONE_NEWNET = 0x20000, 0x40000000
# libfaketime 0.9.10 shifts absolute monotonic deadlines, which breaks `time.sleep`. This bypasses its wrapper.
_SLEEP_SOURCE = """
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
int clock_nanosleep(int clock, int flags, void *request, void *remainder) {
    return syscall(SYS_clock_nanosleep, clock, flags, request, remainder) ? errno : 0;
}
"""


def _run_command(command, *arguments, stdin=None):
    subprocess.run([*command.split(), *arguments], input=stdin, text=True, check=True)


def get_host(index):
    return f"10.0.0.{index + 1}"


def isolate_nodes(nodes):
    """Give each node its own network, tmpfs and clock, inside namespaces that end with this process."""
    if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNS | _CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "unshare failed: the fault benchmark needs root")
    _run_command("mount --make-rprivate /")
    _run_command("mount -t tmpfs tmpfs /run")
    _run_command("cc -shared -fPIC -o /run/sleep.so -x c -", stdin=_SLEEP_SOURCE)
    commands = ["link set lo up", "link add hub up type bridge", f"address add {_CLIENT_ADDRESS}/16 dev hub"]
    _run_command("ip -batch -", stdin="\n".join(commands))
    (faketime_path,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    python_path = os.pathsep.join(filter(None, [str(Path(__file__).parent / "suspend"), os.getenv("PYTHONPATH")]))
    for node in nodes:
        _run_command(f"ip netns add {node.name}")
        _run_command(f"ip link add {node.name} up master hub type veth peer name eth0 netns {node.name}")
        commands = ["link set lo up", "link set eth0 up", f"address add {node.host}/16 dev eth0"]
        _run_command(f"ip -netns {node.name} -batch -", stdin="\n".join(commands))
        node.data_directory.mkdir(parents=True)
        _run_command(f"mount -t tmpfs -o size={_DISK_BYTES} tmpfs", node.data_directory)
        _set_clock_offset(node, 0)
        _get_suspend_path(node).write_bytes(_SECONDS.pack(0))
        node.command[:0] = [
            *("nsenter", f"--net=/run/netns/{node.name}", "env", f"LD_PRELOAD=/run/sleep.so:{faketime_path}"),
            *(f"FAKETIME_TIMESTAMP_FILE=/run/{node.name}.clock", "FAKETIME_CACHE_DURATION=1", "NO_FAKE_STAT=1"),
            *("FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0", "FAKETIME_DISABLE_SHM=1"),
            *(f"PYTHONPATH={python_path}", f"SUSPENDED_SECONDS_FILE={_get_suspend_path(node)}"),
        ]


@contextlib.asynccontextmanager
async def _drop_packets(node, hooks, condition="", peers=_NODE_SUBNET):
    """Drop packets between `node` and `peers`. Clients still reach it."""
    command, fields = f"nsenter --net=/run/netns/{node.name} nft -f -", {"input": "saddr", "output": "daddr"}
    rules = ["add table ip fault"]
    for hook in hooks:
        rules.append(f"add chain ip fault {hook} {{ type filter hook {hook} priority 0; }}")
        rules.append(f"add rule ip fault {hook} ip {fields[hook]} {peers} ip {fields[hook]} != {node.host}")
        rules[-1] += f" {condition} drop"
    await asyncio.to_thread(_run_command, command, stdin="\n".join(rules))
    yield
    await asyncio.to_thread(_run_command, command, stdin="delete table ip fault")


def partition_node(node, _generator):
    return _drop_packets(node, ["input", "output"])


def _partition_from_nodes(node, peers):
    hosts = ", ".join(peer.host for peer in peers)
    return _drop_packets(node, ["input", "output"], peers=f"{{ {hosts} }}")


def partition_from_storage(node, _generator):
    return _partition_from_nodes(node, node.deployment.get_nodes("storage"))


def partition_from_servers(node, _generator):
    return _partition_from_nodes(node, node.deployment.get_nodes("server"))


def partition_from_other_zones(node, _generator):
    return _partition_from_nodes(node, [peer for peer in node.deployment.nodes if peer.zone != node.zone])


def drop_one_way_packets(node, generator):
    return _drop_packets(node, [generator.choice(["input", "output"])])


def drop_one_way_connections(node, generator):
    """Block the connections that one side opens. Listening ports are below the ephemeral range."""
    return _drop_packets(node, [generator.choice(["input", "output"])], "tcp dport < 32768")


def _resize_disk(node, size):
    command = ["mount", "-o", f"remount,size={size}", node.data_directory]
    return subprocess.run(command, stderr=subprocess.DEVNULL).returncode == 0


@contextlib.asynccontextmanager
async def fill_disk(node, _generator):
    """Shrink the tmpfs to its contents. An attempt fails if the node wrote concurrently."""
    while not await asyncio.to_thread(_resize_disk, node, max(shutil.disk_usage(node.data_directory).used, 1)):
        pass
    yield
    assert await asyncio.to_thread(_resize_disk, node, _DISK_BYTES)


def _set_clock_offset(node, seconds):
    temporary_path = Path("/run/clock")
    temporary_path.write_text(f"{seconds:+}\n")
    temporary_path.replace(f"/run/{node.name}.clock")


@contextlib.asynccontextmanager
async def shift_clock(node, generator):
    _set_clock_offset(node, generator.choice([-1, 1]) * generator.choice(_CLOCK_OFFSETS))
    yield
    _set_clock_offset(node, 0)


@contextlib.asynccontextmanager
async def _start_with_clock_offset(node, seconds):
    node.kill_process()
    _set_clock_offset(node, seconds)
    node.start_process()
    await asyncio.sleep(_START_SECONDS)
    yield
    _set_clock_offset(node, 0)


def start_with_clock_ahead(node, generator):
    return _start_with_clock_offset(node, generator.choice(_CLOCK_OFFSETS))


def start_with_clock_behind(node, generator):
    return _start_with_clock_offset(node, -generator.choice(_CLOCK_OFFSETS))


def _get_suspend_path(node):
    return Path(f"/run/{node.name}.suspended")


@contextlib.asynccontextmanager
async def suspend_node(node, generator):
    """Pause the node and its `time.monotonic`. The timers of uvloop and etcd still count the pause."""
    async with pause_node(node, generator):
        await asyncio.sleep(0.5)  # SIGSTOP is asynchronous.
        start_time = time.monotonic()
        yield
        with _get_suspend_path(node).open("r+b") as file:
            (seconds,) = _SECONDS.unpack(file.read())
            os.pwrite(file.fileno(), _SECONDS.pack(seconds + time.monotonic() - start_time), 0)


NETWORK_FAULTS = (
    partition_node,
    partition_from_storage,
    partition_from_servers,
    drop_one_way_packets,
    drop_one_way_connections,
)
ZONE_FAULTS = (kill_node, pause_node, partition_from_other_zones)  # Each applies to all nodes of a zone.
HOST_FAULTS = (*NETWORK_FAULTS, fill_disk, shift_clock, start_with_clock_ahead, start_with_clock_behind, suspend_node)
