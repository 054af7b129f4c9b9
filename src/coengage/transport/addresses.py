"""Node addresses and listening ports."""

import os
import socket

from coengage.config import Config
from coengage.core.errors import CoengageError

ETCD_CLIENT_PORT_OFFSET = 1
ETCD_PEER_PORT_OFFSET = 2
ETCD_CHECK_PORT_OFFSET = 3  # A client port for storage nodes only. It also serves an unverified database.


def get_etcd_url(config: Config, address: str, port_offset: int = ETCD_CLIENT_PORT_OFFSET) -> str:
    """Return a URL of the etcd member on the storage node at `address`."""
    host, _, port = address.rpartition(":")
    return f"{'https' if config.security.secrets_directory else 'http'}://{host}:{int(port) + port_offset}"


def bind_port(host: str, port: int) -> socket.socket:
    try:
        return socket.create_server((host, port))
    except OSError as error:
        raise CoengageError(f"cannot listen on {host}:{port}: {os.strerror(error.errno or 0)}") from error
