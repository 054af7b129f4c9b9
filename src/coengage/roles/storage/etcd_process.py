"""The settings and the lifetime of a storage node's etcd process."""

import asyncio
import contextlib
import ctypes
import os
import re
import signal
import sys
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

from coengage.config import Config
from coengage.core.directory_owner import exclude_earlier_releases
from coengage.core.errors import CorruptFileError
from coengage.roles.storage.etcd_wal import RESOURCE_ERRORS
from coengage.transport.addresses import (
    ETCD_CHECK_PORT_OFFSET,
    ETCD_CLIENT_PORT_OFFSET,
    ETCD_PEER_PORT_OFFSET,
    bind_port,
    get_etcd_url,
)
from coengage.transport.security import get_tls_files, resolve_bind_address

_PR_SET_PDEATHSIG, _PR_SET_TIMERSLACK = 1, 29
# The Go runtime otherwise wakes every 20 µs while etcd works. See journal/decisions/log/low-rates.md.
_TIMER_SLACK_NANOSECONDS = 1_000_000
_FIXED_FLAGS = {
    "logger": "zap",
    "log-level": "error",
    "pre-vote": "true",
    "heartbeat-interval": 200,
    "backend-batch-interval": "1s",  # Saves CPU. Durability rests on the write-ahead log.
    "max-txn-ops": 4096,
    "max-request-bytes": 8 << 20,
    # These bound the database.
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "1m",
    "max-wals": 2,
    # The strict check refuses to replace a member while any other member is down.
    "strict-reconfig-check": "false",
}
ETCD_ENVIRONMENT = {
    # These bound the Raft log in memory. etcd 3.6 deprecates them, and it ignores an unknown variable, unlike a flag.
    "ETCD_SNAPSHOT_COUNT": "1000",
    "ETCD_MAX_SNAPSHOTS": "2",
    "ETCD_UNSUPPORTED_ARCH": "arm64",  # Without it, etcd 3.4 exits on that architecture.
}
_MAX_OUTPUT_BYTES = 1 << 20
_FATAL_LINE = re.compile(r'^(?:\{"level":"(?:fatal|panic)"|panic:|fatal error:|runtime[:/]).*', re.MULTILINE)
_RESOURCE_MESSAGES = (*(os.strerror(code).lower() for code in RESOURCE_ERRORS), "out of memory", "new OS thread")


class MemberStoppedError(Exception):
    """etcd has ended for a cause that says nothing about its disk."""


@dataclass(frozen=True)
class StartMode:
    is_new_cluster: bool = False
    bootstrap_token: str = ""  # Of a new cluster.
    member_addresses: Sequence[str] = ()  # The members that an empty member joins. All storage nodes by default.
    serves_clients: bool = True  # Otherwise only the check port accepts requests.


def get_etcd_directory(config: Config) -> Path:
    return config.node.data_directory.absolute() / "etcd"


def _get_member_name(config: Config, address: str) -> str:
    if config.cluster.etcd_socket_directory:
        return f"member-{config.cluster.storage_nodes.index(address)}"
    return f"member-{address.replace(':', '-')}"


def get_peer_url(config: Config, address: str) -> str:
    if config.cluster.etcd_socket_directory:
        return f"unix://{_get_member_name(config, address)}:1"  # A file in etcd's working directory.
    return get_etcd_url(config, address, ETCD_PEER_PORT_OFFSET)


def create_etcd_arguments(config: Config, mode: StartMode) -> list[str]:
    address = config.node.address
    bound_address = f"{resolve_bind_address(config)}:{config.node.port}"
    peer_url = get_peer_url(config, address)
    socket_directory = config.cluster.etcd_socket_directory
    members = mode.member_addresses or config.cluster.storage_nodes
    client_offsets = [ETCD_CHECK_PORT_OFFSET] + ([ETCD_CLIENT_PORT_OFFSET] if mode.serves_clients else [])
    flags = _FIXED_FLAGS | {
        "name": _get_member_name(config, address),
        "data-dir": get_etcd_directory(config),
        "listen-client-urls": ",".join(get_etcd_url(config, bound_address, offset) for offset in client_offsets),
        "advertise-client-urls": get_etcd_url(config, address),
        "cors": get_etcd_url(config, address),
        "listen-peer-urls": (
            peer_url if socket_directory else get_etcd_url(config, bound_address, ETCD_PEER_PORT_OFFSET)
        ),
        "initial-advertise-peer-urls": peer_url,
        "initial-cluster": ",".join(
            f"{_get_member_name(config, peer)}={get_peer_url(config, peer)}" for peer in members
        ),
        "initial-cluster-state": "new" if mode.is_new_cluster else "existing",
        "initial-cluster-token": f"coengage {mode.bootstrap_token}",
    }
    if files := get_tls_files(config):
        for prefix in ("",) if socket_directory else ("", "peer-"):
            flags |= {
                f"{prefix}client-cert-auth": "true",
                f"{prefix}trusted-ca-file": files.authority,
                f"{prefix}cert-file": files.certificate,
                f"{prefix}key-file": files.key,
            }
    return [f"--{name}={value}" for name, value in flags.items()]


def check_etcd_ports(config: Config) -> None:
    """Raise CoengageError if a port is in use, so that etcd's failure isn't mistaken for a corrupt disk."""
    for offset in (ETCD_CLIENT_PORT_OFFSET, ETCD_PEER_PORT_OFFSET, ETCD_CHECK_PORT_OFFSET):
        bind_port(resolve_bind_address(config), config.node.port + offset).close()


@contextlib.asynccontextmanager
async def run_etcd(config: Config, executable: Path, mode: StartMode) -> AsyncIterator[asyncio.subprocess.Process]:
    """The caller must run `raise_on_exit`, which reads the process's output."""
    exclude_earlier_releases(config.node.data_directory)
    # Nothing else is inherited: ETCD_* and proxy variables would redirect the member.
    environment = ETCD_ENVIRONMENT | {"GOMAXPROCS": str(config.node.threads or 4)}
    prctl = ctypes.CDLL(None).prctl

    def prepare_child() -> None:
        prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        prctl(_PR_SET_TIMERSLACK, _TIMER_SLACK_NANOSECONDS)

    if socket_directory := config.cluster.etcd_socket_directory:
        socket_directory.mkdir(0o700, exist_ok=True)
    process = await asyncio.create_subprocess_exec(
        executable.absolute(),
        *create_etcd_arguments(config, mode),
        env=environment,
        cwd=socket_directory,
        stderr=asyncio.subprocess.PIPE,
        preexec_fn=prepare_child,
    )
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.terminate()  # A leader transfers its leadership, which avoids an election timeout.
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(process.wait(), 1)
            process.kill()
        await process.wait()


async def raise_on_exit(process: asyncio.subprocess.Process) -> NoReturn:
    """Copy etcd's output to this process's. Then raise OSError if etcd lacked a resource, or else another cause."""
    output = b""
    while process.stderr and (chunk := await process.stderr.read(_MAX_OUTPUT_BYTES)):
        output = (output + chunk)[-_MAX_OUTPUT_BYTES:]
        with contextlib.suppress(OSError):
            print(chunk.decode(errors="replace"), end="", file=sys.stderr, flush=True)
    exit_code = await process.wait()
    if -exit_code in (signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        raise MemberStoppedError("etcd was killed")
    fatal_text = "".join(_FATAL_LINE.findall(output.decode(errors="replace")))
    if message := next((message for message in _RESOURCE_MESSAGES if message in fatal_text), None):
        raise OSError(f"{exit_code=}: {message}")
    raise CorruptFileError(f"{exit_code=}")
