"""The [cluster], [node] and [security] sections."""

from pathlib import Path
from typing import Literal

from coengage.core.config.base import Section

Role = Literal["storage", "server", "controller", "worker"]
Scope = Literal["read", "write", "admin"]


class ClusterConfig(Section):
    storage_nodes: tuple[str, ...] = ()
    """The "host:port" of every storage node, in the same order on all nodes."""


class NodeConfig(Section):
    name: str = "node"
    """The node's name, unique in the cluster."""
    host: str = "127.0.0.1"
    """The address that the node binds and advertises."""
    port: int = 8500
    """The first of the node's consecutive internal ports. The file service listens on it."""
    http_port: int = 8400
    """A server's public port."""
    data_directory: Path = Path("data")
    """Where the node stores its files."""
    threads: int | None = None
    """A worker's concurrent tasks. One per core if unset."""

    @property
    def address(self) -> str:
        return f"{self.host}:{self.port}"


class SecurityConfig(Section):
    secrets_directory: Path | None = None
    """The credentials of the internal ports. Required to bind beyond loopback."""
    api_keys: dict[Scope, tuple[str, ...]] = {}  # noqa: RUF012
    """Bearer tokens by scope. Required to bind beyond loopback."""
    tls_certificate: Path | None = None
    """PEM certificate chain of the public port."""
    tls_key: Path | None = None
    """PEM private key of the public port."""
