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
    if system_path := shutil.which("etcd"):
        return Path(system_path)
    path = platformdirs.user_cache_path("coengage", ensure_exists=True) / "etcd"
    with filelock.FileLock(path.with_suffix(".lock")):
        if not path.exists():
            # A child process returns the solver's memory and threads to the system.
            result = subprocess.run([sys.executable, "-m", __name__, path], capture_output=True, text=True)
            if not path.exists():
                cause = result.stderr.strip().rpartition("\n")[2]
                raise CoengageError(f"cannot install etcd from conda-forge ({cause}): put etcd on PATH")
    return path


async def _install_etcd(path: Path) -> None:
    import rattler

    with tempfile.TemporaryDirectory(dir=path.parent) as directory_name:
        directory = Path(directory_name)
        records = await rattler.solve(
            ["conda-forge"],
            ["etcd >=3.4.16,<4"],
            gateway=rattler.Gateway(cache_dir=directory / "index"),
            virtual_packages=rattler.VirtualPackage.detect(),
        )
        await rattler.install(records, directory / "prefix", cache_dir=directory / "packages", show_progress=False)
        (directory / "prefix/bin/etcd").replace(path)  # The executable is statically linked.


if __name__ == "__main__":
    asyncio.run(_install_etcd(Path(sys.argv[1])))
