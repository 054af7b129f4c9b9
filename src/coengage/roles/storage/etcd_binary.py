"""Finds the etcd executable, and installs it from conda-forge on first use."""

import asyncio
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import filelock
import platformdirs

from coengage.config import Config
from coengage.core.errors import CoengageError, InvalidInputError
from coengage.roles.storage.etcd_process import ETCD_ENVIRONMENT

# etcd 3.4 added learners. The excluded versions can answer a linearizable read with stale data after a process pause
# (https://github.com/etcd-io/etcd/issues/20418). Each range is from its first version to its second, exclusive.
_UNSUPPORTED_RANGES = [((), (3, 4, 0)), ((3, 4, 20), (3, 4, 42)), ((3, 5, 0), (3, 5, 28)), ((3, 6, 0), (3, 6, 9))]
_SUPPORTED_VERSIONS = ">=3.4,<3.4.20|>=3.4.42,<3.5|>=3.5.28,<3.6|>=3.6.9"


def find_etcd(config: Config) -> Path:
    """Return `node.etcd_path`, else a supported etcd on PATH, else the one in the user's cache directory."""
    if configured_path := config.node.etcd_path:
        if not _is_supported_etcd(configured_path):
            raise InvalidInputError(
                f"node.etcd_path={configured_path} is not an etcd executable of version {_SUPPORTED_VERSIONS}"
            )
        return configured_path
    if (system_path := shutil.which("etcd")) and _is_supported_etcd(Path(system_path)):
        return Path(system_path)
    return install_program("etcd", "etcd 3.4.16")


def _is_supported_etcd(path: Path) -> bool:
    try:
        output = subprocess.run([path.absolute(), "--version"], capture_output=True, env=ETCD_ENVIRONMENT).stdout
    except OSError:
        return False
    match = re.search(rb"etcd Version: (\d+)\.(\d+)\.(\d+)", output)
    version = tuple(map(int, match.groups())) if match else ()
    return not any(start <= version < end for start, end in _UNSUPPORTED_RANGES)


def install_program(name: str, package_spec: str) -> Path:
    """Return the cached, statically linked executable `name` of the conda-forge package `package_spec`."""
    path = platformdirs.user_cache_path("coengage", ensure_exists=True) / name
    with filelock.FileLock(path.with_suffix(".lock")):
        if not path.exists():
            # A child process returns the solver's memory and threads to the system.
            command = [sys.executable, "-Pm", __name__, package_spec, str(path)]
            result = subprocess.run(command, capture_output=True, text=True)
            if not path.exists():
                cause = result.stderr.strip().rpartition("\n")[2]
                raise CoengageError(f"cannot install {package_spec} from conda-forge ({cause}): put it on PATH")
    return path


async def _extract_program(package_spec: str, path: Path) -> None:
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
        executable = directory / "prefix/bin" / path.name
        with executable.open("rb") as file:
            os.fsync(file)  # A power loss must not leave a truncated file at `path`.
        executable.replace(path)


if __name__ == "__main__":
    asyncio.run(_extract_program(sys.argv[1], Path(sys.argv[2])))
