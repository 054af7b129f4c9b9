"""The [cluster], [node] and [security] sections."""

from ipaddress import IPv4Address
from pathlib import Path
from typing import Literal

from pydantic import AwareDatetime, Field

from coengage.config.base import LocalDirectory, Section
from coengage.config.storage_nodes import StorageNodes, compute_majority

Role = Literal["storage", "server", "controller", "worker"]
Scope = Literal["read", "write", "admin"]

PORTS_PER_NODE = 4
NAME_PATTERN = r"^[A-Za-z0-9][A-Za-z0-9_.-]*$"


class ClusterConfig(Section):
    storage_nodes: StorageNodes = StorageNodes()
    """The "host:port" of every storage node, in the same order on all nodes. After a change, nodes learn the set."""
    bootstrap_until: AwareDatetime | None = None
    """Until this time, the storage nodes create a new cluster if all of them are empty. `coengage init` sets it."""
    etcd_socket_directory: LocalDirectory | None = None
    """Set by `coengage up`: etcd members connect through Unix sockets here, so that their data names no ports."""

    @property
    def majority(self) -> int:
        return compute_majority(len(self.storage_nodes))


class NodeConfig(Section):
    name: str = Field(default="node", pattern=NAME_PATTERN)
    """The node's name, unique in the cluster."""
    host: str = Field(default="127.0.0.1", pattern=NAME_PATTERN)
    """The host name or IPv4 address at which the other nodes reach this one."""
    zone: str | None = Field(default=None, pattern=f"^$|{NAME_PATTERN}")
    """The node's failure domain, such as a rack or an availability zone. If unset or empty, its host."""
    bind_address: IPv4Address | None = None
    """The address to listen on, such as "0.0.0.0". If unset, that of `host`, or all if only `host` is on loopback."""
    port: int = Field(default=8500, ge=1, le=65536 - PORTS_PER_NODE)
    """The first of the node's consecutive internal ports. The file service listens on it."""
    http_port: int = Field(default=8400, ge=1, le=65535)
    """A server's public port."""
    data_directory: LocalDirectory = Path("data")
    """Where the node stores its files."""
    machine_id: str | None = None
    """Tells a storage node's disk from its clone on another machine. If unset, /etc/machine-id. "" matches any."""
    threads: int | None = Field(default=None, ge=1)
    """A worker's concurrent tasks (one per core if unset), or the threads of a storage node's etcd (4 if unset)."""
    etcd_path: Path | None = None
    """A storage node's etcd executable. If unset, a supported one on PATH, or else a downloaded one."""
    reserved_disk_mib: int = Field(default=512, ge=0)
    """Free disk space that the file service leaves unused, so that etcd keeps running on a full disk."""
    check_settings: bool = False
    """Exit at the first start if a setting differs from that of all other nodes. `init` sets it on added nodes."""

    @property
    def address(self) -> str:
        return f"{self.host}:{self.port}"


class SecurityConfig(Section):
    secrets_directory: LocalDirectory | None = None
    """The credentials of the internal ports, relative to the configuration file. Required to bind beyond loopback."""
    # `init` turns it on. It is off otherwise, because it doubles the CPU cost of transfers and loopback doesn't
    # need it. Turn it on if others can read or alter the network's traffic.
    # See journal/decisions/operations/peer-authentication.md.
    encrypt_data: bool = False
    """Use mutual TLS for file transfers and shard reads, which are otherwise only authenticated. `init` sets it."""
    api_keys: dict[Scope, tuple[str, ...]] = {}  # noqa: RUF012
    """Bearer tokens by scope. Required to bind beyond loopback."""
    tls_certificate: Path | None = None
    """PEM certificate chain of the public port: beside the configuration file, else from the working directory."""
    tls_key: Path | None = None
    """PEM private key of the public port, found like `tls_certificate`."""
    follow_api_key: str | None = Field(default=None, repr=False)
    """An admin key of the cluster at `log.follow`."""
    follow_ca_file: str | None = Field(default=None, pattern="^/")
    """The absolute path of the PEM certificates to trust for `log.follow`, instead of the system's."""
