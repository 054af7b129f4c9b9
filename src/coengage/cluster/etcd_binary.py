"""Finds the etcd executable, and installs it from conda-forge on first use."""

import asyncio
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import filelock
import platformdirs

from coengage.core.config import Config
from coengage.core.errors import CoengageError, InvalidInputError


def find_etcd(config: Config) -> Path:
    """Return `node.etcd_path`, else the etcd on PATH, else the one in the user's cache directory."""
    if configured_path := config.node.etcd_path:
        if shutil.which(configured_path) is None:
            raise InvalidInputError(f"node.etcd_path={configured_path} is not an executable file")
        return configured_path
    return find_program("etcd", "etcd >=3.4.16,<4")


def find_program(name: str, package_spec: str) -> Path:
    """Return the statically linked executable `name` from PATH, or from the conda-forge package `package_spec`."""
    if system_path := shutil.which(name):
        return Path(system_path)
    path = platformdirs.user_cache_path("coengage", ensure_exists=True) / name
    with filelock.FileLock(path.with_suffix(".lock")):
        if not path.exists():
            # A child process returns the solver's memory and threads to the system.
            command = [sys.executable, "-Pm", __name__, package_spec, str(path)]
            result = subprocess.run(command, capture_output=True, text=True)
            if not path.exists():
                cause = result.stderr.strip().rpartition("\n")[2]
                raise CoengageError(f"cannot install {name} from conda-forge ({cause}): put it on PATH")
    return path


async def _install_program(package_spec: str, path: Path) -> None:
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
        (directory / "prefix/bin" / path.name).replace(path)


if __name__ == "__main__":
    asyncio.run(_install_program(sys.argv[1], Path(sys.argv[2])))
