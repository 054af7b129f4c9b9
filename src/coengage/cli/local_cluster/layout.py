"""The nodes, ports and directories of a cluster on one machine."""

import datetime
from dataclasses import dataclass
from pathlib import Path

import msgspec

from coengage.cli.node_files import override_config, share_host
from coengage.config import Config
from coengage.config.cluster import PORTS_PER_NODE, Role
from coengage.core.errors import CorruptFileError, InvalidInputError
from coengage.core.files import write_atomically
from coengage.core.resources import read_core_count
from coengage.transport.credentials import write_credentials
from coengage.transport.security import TlsFiles

PORT_COUNT = 200
_STATE_FILE_NAME = "storage.json"
_NO_DEADLINE = datetime.datetime(9999, 1, 1, tzinfo=datetime.UTC)


@dataclass(frozen=True)
class LocalClusterOptions:
    data_directory: Path
    port: int = 8400
    shards: int | None = None  # Overrides serving.shards.
    replicas: int = 2
    storage_nodes: int = 3
    workers: int = 2
    controllers: int = 1
    config_path: Path | None = None


class _StorageState(msgspec.Struct):
    node_count: int
    is_bootstrapped: bool
    format_version: int = 1


def is_storage_bootstrapped(options: LocalClusterOptions) -> bool:
    """Raise InvalidInputError if the directory was created with another number of storage nodes."""
    path = options.data_directory / _STATE_FILE_NAME
    try:
        state = msgspec.json.decode(path.read_bytes(), type=_StorageState)
    except FileNotFoundError:
        return False
    except msgspec.DecodeError as error:
        raise CorruptFileError(f"cannot read {path}: {error}") from error
    if state.node_count != options.storage_nodes:
        raise InvalidInputError(
            f"data directory {options.data_directory} was created with --storage-nodes {state.node_count}, "
            f"got {options.storage_nodes}"
        )
    return state.is_bootstrapped


def write_storage_state(options: LocalClusterOptions, *, is_bootstrapped: bool) -> None:
    state = _StorageState(options.storage_nodes, is_bootstrapped)
    write_atomically(options.data_directory / _STATE_FILE_NAME, [msgspec.json.encode(state)])


def add_credentials(config: Config, data_directory: Path) -> Config:
    """Return `config` with secrets that keep other local users from the internal ports, unless it has its own."""
    if config.security.secrets_directory:
        return config
    directory = data_directory.absolute() / "secrets"
    if not TlsFiles.from_directory(directory).key.exists():
        write_credentials(directory, [config.node.host])
    return override_config(config, security={"secrets_directory": directory})


def plan_nodes(options: LocalClusterOptions, base: Config, socket_directory: Path) -> list[tuple[Role, Config]]:
    """Return every node's configuration. The servers' public ports come first, then each node's internal ports."""
    shard_count = options.shards or base.serving.shards
    counts: dict[Role, int] = {
        "storage": options.storage_nodes,
        "server": shard_count * options.replicas,
        "controller": options.controllers,
        "worker": options.workers,
    }
    nodes = [(role, index) for role, count in counts.items() for index in range(count)]
    ports = [options.port + counts["server"] + PORTS_PER_NODE * index for index in range(len(nodes))]
    if (port_count := ports[-1] + PORTS_PER_NODE - options.port) > PORT_COUNT:
        raise InvalidInputError(f"{len(nodes)} nodes need {port_count} ports, and `up` has {PORT_COUNT}: use `init`")
    cluster = {
        "storage_nodes": [f"{base.node.host}:{port}" for port in ports[: options.storage_nodes]],
        "bootstrap_until": None if is_storage_bootstrapped(options) else _NO_DEADLINE,
        "etcd_socket_directory": socket_directory,
    }
    shared = override_config(base, cluster=cluster, serving={"shards": shard_count})
    server_base = share_host(shared, counts["server"], len(nodes))
    configs = []
    for (role, index), port in zip(nodes, ports, strict=True):
        name = f"{role}-{index}"
        node = {"name": name, "port": port, "data_directory": options.data_directory.absolute() / name}
        if role == "server":
            node["http_port"] = options.port + index
        if role == "storage":
            node["threads"] = 1  # Halves the CPU per etcd call, and suffices for the nodes of one machine.
        if role == "worker":
            node["threads"] = base.node.threads or max(1, read_core_count() // options.workers)
        configs.append((role, override_config(server_base if role == "server" else shared, node=node)))
    return configs
