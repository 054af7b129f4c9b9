"""Creates the certificates of a cluster's internal ports and public ports."""

import datetime
import fnmatch
import ipaddress
import secrets
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat, load_pem_private_key
from cryptography.x509.oid import ExtendedKeyUsageOID

from coengage.config import Config
from coengage.core.errors import InvalidInputError
from coengage.core.files import write_atomically
from coengage.transport.security import TlsFiles, get_tls_files

# Neither expiry nor a wrong clock may stop a cluster.
_VALID_FROM = datetime.datetime(2000, 1, 1, tzinfo=datetime.UTC)
_VALID_UNTIL = datetime.datetime(2100, 1, 1, tzinfo=datetime.UTC)
_NODE_NAME = "O=coengage node"
_NODE_USAGES = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]


class CertifiedKey(NamedTuple):
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey

    @staticmethod
    def read_files(certificate_path: Path, key_path: Path) -> "CertifiedKey":
        key = load_pem_private_key(key_path.read_bytes(), password=None)
        assert isinstance(key, ec.EllipticCurvePrivateKey)
        return CertifiedKey(x509.load_pem_x509_certificate(certificate_path.read_bytes()), key)

    def write_files(self, certificate_path: Path, key_path: Path | None) -> None:
        write_atomically(certificate_path, [self.certificate.public_bytes(Encoding.PEM)])
        if key_path:
            self.write_key(key_path)

    def write_key(self, path: Path) -> None:
        write_atomically(path, [self.key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())])


def write_credentials(directory: Path, storage_hosts: Iterable[str], authority_key_path: Path | None = None) -> None:
    """Write new internal credentials, the node key last. No node gets the authority's key."""
    files, authority = TlsFiles.from_directory(directory), create_authority("CN=coengage authority")
    authority.write_files(files.authority, authority_key_path)
    # etcd checks a peer's name and source address against its certificate.
    node = _issue_certificate(authority, _NODE_NAME, {*storage_hosts, "127.0.0.1"}, _NODE_USAGES)
    node.write_files(files.certificate, files.key)


def certify_storage_hosts(directory: Path, storage_hosts: Iterable[str], authority_key_path: Path) -> bool:
    """Add the hosts to the node certificate, whose key stays. Return whether that needed a further authority."""
    files = TlsFiles.from_directory(directory)
    if (certified_hosts := set(read_certificate_hosts(files.certificate))).issuperset(hosts := set(storage_hosts)):
        return False
    if lacks_key := not authority_key_path.exists():  # Releases before 0.6.0 discarded it.
        previous_authorities = files.authority.read_bytes()
        new_authority = create_authority(f"CN=coengage authority {secrets.token_hex(4)}")
        write_atomically(files.authority, [new_authority.certificate.public_bytes(Encoding.PEM), previous_authorities])
        new_authority.write_key(authority_key_path)
    authority = CertifiedKey.read_files(files.authority, authority_key_path)
    key = CertifiedKey.read_files(files.certificate, files.key).key
    _issue_certificate(authority, _NODE_NAME, certified_hosts | hosts, _NODE_USAGES, key).write_files(
        files.certificate, None
    )
    return lacks_key


def check_certificate_host(config: Config) -> None:
    """Raise InvalidInputError if the other storage nodes' etcd members would refuse this one's certificate."""
    files, host = get_tls_files(config), config.node.host
    if files and not any(fnmatch.fnmatch(host, pattern) for pattern in read_certificate_hosts(files.certificate)):
        raise InvalidInputError(f"{files.certificate} does not name node.host={host}: `coengage init --storage` does")


def create_authority(name: str) -> CertifiedKey:
    key, subject = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string(name)
    usage = x509.KeyUsage(
        digital_signature=False, content_commitment=False, key_encipherment=False, data_encipherment=False,
        key_agreement=False, key_cert_sign=True, crl_sign=False, encipher_only=False, decipher_only=False,
    )  # fmt: skip
    builder = (
        _start_certificate(subject, subject, key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(usage, critical=True)
    )
    return CertifiedKey(builder.sign(key, hashes.SHA256()), key)


def issue_public_certificate(authority: CertifiedKey, hosts: Iterable[str]) -> CertifiedKey:
    return _issue_certificate(authority, "O=coengage server", hosts, [ExtendedKeyUsageOID.SERVER_AUTH])


def read_certificate_hosts(path: Path) -> list[str]:
    extensions = (extension.value for extension in x509.load_pem_x509_certificate(path.read_bytes()).extensions)
    return [str(name.value) for names in extensions if isinstance(names, x509.SubjectAlternativeName) for name in names]


def _issue_certificate(
    authority: CertifiedKey,
    name: str,
    hosts: Iterable[str],
    usages: list[x509.ObjectIdentifier],
    key: ec.EllipticCurvePrivateKey | None = None,
) -> CertifiedKey:
    key = key or ec.generate_private_key(ec.SECP256R1())
    builder = (
        _start_certificate(x509.Name.from_rfc4514_string(name), authority.certificate.subject, key)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.SubjectAlternativeName(map(_encode_host, sorted(set(hosts)))), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        # Python 3.13 and later refuse a chain without key identifiers.
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.key.public_key()), critical=False)
    )
    return CertifiedKey(builder.sign(authority.key, hashes.SHA256()), key)


def _start_certificate(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey
) -> x509.CertificateBuilder:
    return x509.CertificateBuilder(
        issuer_name=issuer,
        subject_name=subject,
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=_VALID_FROM,
        not_valid_after=_VALID_UNTIL,
    ).add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)


def _encode_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
