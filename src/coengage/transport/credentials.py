"""Creates a cluster's certificate authority and node certificate."""

import datetime
import ipaddress
from collections.abc import Iterable
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from cryptography.x509.oid import ExtendedKeyUsageOID

from coengage.core.files import write_atomically
from coengage.transport.security import TlsFiles

_AUTHORITY_NAME = "CN=coengage authority"
# Neither expiry nor a wrong clock may stop a cluster.
_VALID_FROM = datetime.datetime(2000, 1, 1, tzinfo=datetime.UTC)
_VALID_UNTIL = datetime.datetime(2100, 1, 1, tzinfo=datetime.UTC)


def write_credentials(directory: Path, storage_hosts: Iterable[str]) -> None:
    """Write new credentials. The authority's key is discarded, so that it can certify nobody else."""
    authority_key, node_key = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))
    authority = _start_certificate(_AUTHORITY_NAME, authority_key, is_authority=True)
    # etcd checks a peer's name and source address against its certificate.
    names = [_encode_host(host) for host in sorted({*storage_hosts, "127.0.0.1"})]
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    node = (
        _start_certificate("O=coengage node", node_key, is_authority=False)
        .add_extension(x509.SubjectAlternativeName(names), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
    )
    files = TlsFiles.from_directory(directory)
    for path, builder in ((files.authority, authority), (files.certificate, node)):
        write_atomically(path, [builder.sign(authority_key, hashes.SHA256()).public_bytes(Encoding.PEM)])
    write_atomically(files.key, [node_key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())])


def _start_certificate(name: str, key: ec.EllipticCurvePrivateKey, *, is_authority: bool) -> x509.CertificateBuilder:
    return x509.CertificateBuilder(
        issuer_name=x509.Name.from_rfc4514_string(_AUTHORITY_NAME),
        subject_name=x509.Name.from_rfc4514_string(name),
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=_VALID_FROM,
        not_valid_after=_VALID_UNTIL,
    ).add_extension(x509.BasicConstraints(ca=is_authority, path_length=None), critical=True)


def _encode_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
