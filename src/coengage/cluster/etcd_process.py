"""The settings and the lifetime of a storage node's etcd process."""

import asyncio
import contextlib
import ctypes
import functools
import os
import signal
import sys
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

from coengage.cluster.addresses import ETCD_CLIENT_PORT_OFFSET, ETCD_PEER_PORT_OFFSET, bind_port, get_etcd_url
from coengage.cluster.security import get_tls_files, resolve_host
from coengage.core.config import Config

_PR_SET_PDEATHSIG = 1
_FIXED_SETTINGS = {
    "LOGGER": "zap",
    "LOG_LEVEL": "error",
    "PRE_VOTE": "true",
    "MAX_TXN_OPS": 4096,
    "MAX_REQUEST_BYTES": 8 << 20,
    # These bound the database, the Raft log in memory, and the files on disk.
    "AUTO_COMPACTION_MODE": "periodic",
    "AUTO_COMPACTION_RETENTION": "1m",
    "SNAPSHOT_COUNT": 5000,
    "MAX_SNAPSHOTS": 2,
    "MAX_WALS": 2,
    # The strict check refuses to replace a member while any other member is down.
    "STRICT_RECONFIG_CHECK": "false",
}


def get_etcd_directory(config: Config) -> Path:
    return config.node.data_directory.absolute() / "etcd"


def _get_member_name(config: Config, address: str) -> str:
    return f"member-{config.cluster.storage_nodes.index(address)}"


def get_peer_url(config: Config, address: str) -> str:
    if config.cluster.etcd_socket_directory:
        return f"unix://{_get_member_name(config, address)}:1"  # A file in etcd's working directory.
    return get_etcd_url(config, address, ETCD_PEER_PORT_OFFSET)


def create_etcd_environment(
    config: Config, member_addresses: Sequence[str], *, is_new_cluster: bool = False, compare_hashes: bool = False
) -> dict[str, str]:
    """Return the process's environment. Unlike flags, variables that an etcd release doesn't know are ignored.

    `member_addresses` and `is_new_cluster` apply only to an empty data directory. With `compare_hashes`,
    etcd exits at start-up if its database differs from a peer's.
    """
    address = config.node.address
    bound_address = f"{resolve_host(config.node.host)}:{config.node.port}"
    peer_url = get_peer_url(config, address)
    bound_peer_url = get_etcd_url(config, bound_address, ETCD_PEER_PORT_OFFSET)
    socket_directory = config.cluster.etcd_socket_directory
    members = [f"{_get_member_name(config, member)}={get_peer_url(config, member)}" for member in member_addresses]
    settings = _FIXED_SETTINGS | {
        "NAME": _get_member_name(config, address),
        "DATA_DIR": get_etcd_directory(config),
        "LISTEN_CLIENT_URLS": get_etcd_url(config, bound_address),
        "ADVERTISE_CLIENT_URLS": get_etcd_url(config, address),
        "CORS": get_etcd_url(config, address),
        "LISTEN_PEER_URLS": peer_url if socket_directory else bound_peer_url,
        "INITIAL_ADVERTISE_PEER_URLS": peer_url,
        "INITIAL_CLUSTER": ",".join(members),
        "INITIAL_CLUSTER_STATE": "new" if is_new_cluster else "existing",
        "INITIAL_CLUSTER_TOKEN": f"coengage {config.cluster.bootstrap_until}",
    }
    if compare_hashes:
        settings["EXPERIMENTAL_INITIAL_CORRUPT_CHECK"] = "true"
    if files := get_tls_files(config):
        for prefix in ("",) if socket_directory else ("", "PEER_"):
            settings |= {
                f"{prefix}CLIENT_CERT_AUTH": "true",
                f"{prefix}TRUSTED_CA_FILE": files.authority,
                f"{prefix}CERT_FILE": files.certificate,
                f"{prefix}KEY_FILE": files.key,
            }
    # Nothing else is inherited: ETCD_* and proxy variables would redirect the member.
    environment = {"PATH": os.environ.get("PATH", os.defpath), "GOMAXPROCS": os.environ.get("GOMAXPROCS", "2")}
    return environment | {f"ETCD_{name}": str(value) for name, value in settings.items()}


def check_etcd_ports(config: Config) -> None:
    """Raise CoengageError if a port is in use, so that etcd's failure isn't mistaken for a corrupt disk."""
    for offset in (ETCD_CLIENT_PORT_OFFSET, ETCD_PEER_PORT_OFFSET):
        bind_port(config.node.host, config.node.port + offset).close()


@contextlib.asynccontextmanager
async def run_etcd(
    config: Config, executable: Path, environment: dict[str, str]
) -> AsyncIterator[asyncio.subprocess.Process]:
    exit_with_parent = None
    if sys.platform == "linux":
        exit_with_parent = functools.partial(ctypes.CDLL(None).prctl, _PR_SET_PDEATHSIG, signal.SIGKILL)
    process = await asyncio.create_subprocess_exec(
        executable.absolute(), env=environment, cwd=config.cluster.etcd_socket_directory, preexec_fn=exit_with_parent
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
