"""The credentials of the internal ports, and the check that a node beyond loopback has them."""

import contextlib
import ipaddress
import socket
import ssl
from pathlib import Path
from typing import NamedTuple, NoReturn

from coengage.config import Config
from coengage.config.cluster import Role
from coengage.core.errors import InvalidInputError


class TlsFiles(NamedTuple):
    authority: Path
    certificate: Path
    key: Path

    @staticmethod
    def from_directory(directory: Path) -> "TlsFiles":
        return TlsFiles(directory / "authority.pem", directory / "node.pem", directory / "node-key.pem")


def get_tls_files(config: Config) -> TlsFiles | None:
    directory = config.security.secrets_directory
    return TlsFiles.from_directory(directory) if directory else None


def refuse_passphrase() -> NoReturn:
    """The `password` of `load_cert_chain`. Without one, OpenSSL blocks on a prompt."""
    raise PermissionError("the key is encrypted: remove its passphrase")


def create_tls_context(files: TlsFiles, *, is_server: bool) -> ssl.SSLContext:
    """Return a context that accepts only peers certified by the cluster's own authority."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False  # All nodes share one certificate, so that adding a host needs no new one.
    context.verify_mode = ssl.CERT_REQUIRED
    context.set_ecdh_curve("prime256v1")  # Otherwise etcd chooses P-384, which costs it 20 ms per handshake.
    context.load_verify_locations(files.authority)
    context.load_cert_chain(files.certificate, files.key, refuse_passphrase)
    return context


def resolve_host(host: str) -> ipaddress.IPv4Address:
    try:
        return ipaddress.IPv4Address(socket.gethostbyname(host))
    except (OSError, UnicodeError) as error:
        raise InvalidInputError(f"cannot resolve node.host={host}: {error}") from error


def resolve_bind_address(config: Config) -> str:
    """Return the IPv4 address on which the node listens."""
    if config.node.bind_address:
        return str(config.node.bind_address)
    address = resolve_host(config.node.host)
    # Debian maps a machine's own name to 127.0.1.1. The node must then answer both there and at its real address.
    if address.is_loopback and config.node.host not in ("localhost", str(address)):
        for storage_address in config.cluster.storage_nodes:
            with contextlib.suppress(InvalidInputError):
                if not resolve_host(storage_address.rpartition(":")[0]).is_loopback:
                    return "0.0.0.0"
    return str(address)


def check_credentials(config: Config, role: Role) -> None:
    """Raise InvalidInputError unless the node binds to loopback or has the credentials for all its ports."""
    host = config.node.host
    address = ipaddress.IPv4Address(resolve_bind_address(config))
    if host == "0.0.0.0":
        raise InvalidInputError(f"node.host={host} must be an address at which the other nodes reach this one")
    if files := get_tls_files(config):
        try:
            create_tls_context(files, is_server=True)
        except OSError as error:
            raise InvalidInputError(f"cannot load security.secrets_directory={files.key.parent}: {error}") from error
    elif not address.is_loopback:
        raise InvalidInputError(
            f"node.host={host} listens on {address}, so it needs security.secrets_directory: run `coengage init`"
        )
    if role == "server" and not address.is_loopback and not any(config.security.api_keys.values()):
        raise InvalidInputError(f"node.host={host} listens on {address}, so it needs security.api_keys")
