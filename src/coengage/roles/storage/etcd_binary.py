"""Finds the etcd executable, and downloads it on first use."""

import asyncio
import contextlib
import gzip
import http.client
import io
import os
import platform
import re
import shutil
import subprocess
import sys
import tarfile
import tempfile
import urllib.request
import zlib
from pathlib import Path
from typing import Literal, TypeAlias

import aiohttp
import filelock
import msgspec
import platformdirs

from coengage.config import Config
from coengage.core.errors import CoengageError, InvalidInputError
from coengage.core.files import write_atomically
from coengage.core.identity import NEW_ORIGIN, process_membership
from coengage.etcd.connector import EtcdConnector
from coengage.roles.storage.etcd_process import ETCD_ENVIRONMENT, get_etcd_directory
from coengage.roles.storage.etcd_wal import list_log_files
from coengage.transport.addresses import ETCD_CHECK_PORT_OFFSET, get_etcd_url

Version: TypeAlias = tuple[int, ...]  # Empty if unknown.

# From 3.4 on, the excluded versions can answer a linearizable read with stale data after a process pause
# (https://github.com/etcd-io/etcd/issues/20418). Each range is from its first version to its second, exclusive.
_UNSUPPORTED_RANGES = [((), (3, 4, 0)), ((3, 4, 20), (3, 4, 42)), ((3, 5, 0), (3, 5, 28)), ((3, 6, 0), (3, 6, 9))]
_SUPPORTED_VERSIONS = ">=3.4,<3.4.20|>=3.4.42,<3.5|>=3.5.28,<3.6|>=3.6.9"
# From this version on, `keys_only` reads omit the lease and bypass the database, which hides damage from our checks.
# Only a cluster that already runs such a version may continue to, because etcd can't open its data with an older one.
_FIRST_UNCHECKED_VERSION = (3, 7)
_TESTED_VERSION = (3, 4, 16)
# conda-forge has no Arm build of _TESTED_VERSION.
_ARM_RELEASE_URL = "https://github.com/etcd-io/etcd/releases/download/v{version}/etcd-v{version}-linux-arm64.tar.gz"
_DOWNLOAD_TIMEOUT = 60.0  # Per socket operation.
_PEER_TIMEOUT = 1.0


class _VersionFile(msgspec.Struct):
    minor_version: Version  # Of the etcd that last ran on the directory.
    format_version: Literal[1] = 1


async def select_member_etcd(config: Config) -> Path:
    """Return the executable for the next start of this node's member, of the minor version that the cluster runs.

    etcd can't open the data of, or join, a cluster that is more than one minor version older.
    """
    path = get_etcd_directory(config) / "version.json"
    try:
        stored_version = msgspec.json.decode(path.read_bytes(), type=_VersionFile).minor_version
    except (OSError, ValueError, msgspec.DecodeError):
        stored_version = ()
    minor_version = stored_version
    if not (stored_version and list_log_files(path.parent)):
        minor_version = await _read_peer_version(config) or stored_version
    if not minor_version and process_membership.identity.origin not in ("", NEW_ORIGIN):
        # Releases before 0.5.0 ran the etcd on PATH if it was within this range, and 3.4.16 otherwise.
        system_version = await asyncio.to_thread(_read_version, shutil.which("etcd"))
        minor_version = system_version[:2] if (3, 5, 3) <= system_version < (3, 7) else (3, 4)
    executable = await asyncio.to_thread(find_etcd, config, minor_version)
    minor_version = (await asyncio.to_thread(_read_version, executable))[:2]
    if stored_version and list_log_files(path.parent):
        _check_upgrade(executable, stored_version, minor_version)
    if minor_version != stored_version:
        with contextlib.suppress(OSError):
            await asyncio.to_thread(write_atomically, path, [msgspec.json.encode(_VersionFile(minor_version))])
    return executable


def _check_upgrade(executable: Path, stored_version: Version, minor_version: Version) -> None:
    major, minor = stored_version
    if minor_version not in (stored_version, (major, minor + 1)):
        raise InvalidInputError(
            f"node.etcd_path={executable} is etcd {'.'.join(map(str, minor_version))}, but etcd {major}.{minor} wrote "
            "this node's data. etcd can't downgrade or skip a minor version: set that version or the next, or unset it"
        )


def find_etcd(config: Config, minor_version: Version = ()) -> Path:
    """Return `node.etcd_path`, else a supported etcd of any given `minor_version`, from PATH or a download."""
    if configured_path := config.node.etcd_path:
        if not (_is_supported(configured_path) or _is_supported(configured_path, minor_version)):
            raise InvalidInputError(
                f"node.etcd_path={configured_path} is not an etcd executable of version {_SUPPORTED_VERSIONS},<3.7"
            )
        return configured_path
    if (system_path := shutil.which("etcd")) and _is_supported(system_path, minor_version):
        return Path(system_path)
    minor_version = minor_version or _TESTED_VERSION[:2]
    for path in sorted(platformdirs.user_cache_path("coengage").glob("etcd*"), reverse=True):
        if _is_supported(path, minor_version):
            return path
    if minor_version != _TESTED_VERSION[:2]:
        minor_text = ".".join(map(str, minor_version))
        return install_program("etcd", f"etcd {minor_text}.*,({_SUPPORTED_VERSIONS})", f"etcd-{minor_text}")
    version_text = ".".join(map(str, _TESTED_VERSION))
    if platform.machine() == "aarch64":
        return _install_release(_ARM_RELEASE_URL.format(version=version_text), f"etcd-{version_text}")
    return install_program("etcd", f"etcd =={version_text}", f"etcd-{version_text}")


def _install_release(url: str, cached_name: str) -> Path:
    """Return the cached etcd executable of the release archive at `url`."""
    path = platformdirs.user_cache_path("coengage", ensure_exists=True) / cached_name
    with filelock.FileLock(f"{path}.lock"):
        if path.exists():
            return path
        try:
            with urllib.request.urlopen(url, timeout=_DOWNLOAD_TIMEOUT) as response:
                content = gzip.decompress(response.read())  # Unlike tarfile, this verifies the checksum.
            with tarfile.open(fileobj=io.BytesIO(content)) as archive:
                (member,) = (member for member in archive if member.isfile() and Path(member.name).name == "etcd")
            temporary_path = path.with_name(f"download-{cached_name}")
            write_atomically(temporary_path, [content[member.offset_data : member.offset_data + member.size]])
            temporary_path.chmod(0o755)
            return temporary_path.replace(path)
        except (OSError, EOFError, ValueError, zlib.error, http.client.HTTPException, tarfile.TarError) as error:
            raise CoengageError(f"cannot install etcd from {url} ({error}): put it on PATH") from error


async def _read_peer_version(config: Config) -> Version:
    """Return the minor version of another storage node's running member."""
    timeout = aiohttp.ClientTimeout(_PEER_TIMEOUT)
    async with aiohttp.ClientSession(connector=EtcdConnector(config), timeout=timeout) as session:
        for address in set(config.cluster.storage_nodes) - {config.node.address}:
            with contextlib.suppress(aiohttp.ClientError, OSError):
                async with session.get(f"{get_etcd_url(config, address, ETCD_CHECK_PORT_OFFSET)}/version") as response:
                    if version := _parse_version(rb'"etcdserver":"', await response.read()):
                        return version[:2]
    return ()


def _parse_version(label: bytes, text: bytes) -> Version:
    match = re.search(label + rb"(\d+)\.(\d+)\.(\d+)", text)
    return tuple(map(int, match.groups())) if match else ()


def _read_version(executable: Path | str | None) -> Version:
    with contextlib.suppress(OSError):
        if executable:
            result = subprocess.run(
                [Path(executable).absolute(), "--version"], capture_output=True, env=ETCD_ENVIRONMENT
            )
            return _parse_version(b"etcd Version: ", result.stdout)
    return ()


def _is_supported(executable: Path | str, minor_version: Version = ()) -> bool:
    version = _read_version(executable)
    is_expected = version[:2] == minor_version if minor_version else version < _FIRST_UNCHECKED_VERSION
    return is_expected and not any(start <= version < end for start, end in _UNSUPPORTED_RANGES)


def install_program(name: str, package_spec: str, cached_name: str | None = None) -> Path:
    """Return the cached, statically linked executable `name` of the conda-forge package `package_spec`."""
    path = platformdirs.user_cache_path("coengage", ensure_exists=True) / (cached_name or name)
    if path.exists():  # The cache may be read-only.
        return path
    with filelock.FileLock(f"{path}.lock"):
        if not path.exists():
            # A child process returns the solver's memory and threads to the system.
            command = [sys.executable, "-Pm", __name__, package_spec, name, str(path)]
            result = subprocess.run(command, capture_output=True, text=True)
            if not path.exists():
                cause = result.stderr.strip().rpartition("\n")[2]
                raise CoengageError(f"cannot install {package_spec} from conda-forge ({cause}): put it on PATH")
    return path


async def _extract_program(package_spec: str, name: str, path: Path) -> None:
    import rattler

    with tempfile.TemporaryDirectory(dir=path.parent) as directory_name:
        directory = Path(directory_name)
        records = await rattler.solve(
            ["conda-forge"],
            [package_spec],
            gateway=rattler.Gateway(cache_dir=directory / "index"),
            virtual_packages=rattler.VirtualPackage.detect(),
        )
        await rattler.install(records, directory / "prefix", cache_dir=directory / "packages", show_progress=False)
        executable = directory / "prefix/bin" / name
        with executable.open("rb") as file:
            os.fsync(file)  # A power loss must not leave a truncated file at `path`.
        executable.replace(path)


if __name__ == "__main__":
    asyncio.run(_extract_program(sys.argv[1], sys.argv[2], Path(sys.argv[3])))
