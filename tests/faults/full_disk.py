"""Fills the storage disks by an import without a controller, and times the recovery. Mounting them needs root."""

import contextlib
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import click

from coengage import Client
from coengage.core.errors import UnavailableError
from tests.support.cluster import LocalCluster, run_cli


@contextlib.contextmanager
def mount_disk(directory, size_mib):
    directory.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", directory], check=True)
    try:
        yield directory
    finally:
        subprocess.run(["umount", directory], check=True)


def get_free_mib(disks):
    return [shutil.disk_usage(disk).free >> 20 for disk in disks]


def accepts_events(client):
    with contextlib.suppress(UnavailableError):
        return bool(client.send_events([{"user_id": f"user-{index}", "item_id": "item"} for index in range(1000)]))
    return False


def observe_recovery(cluster, disks, seconds, kills_controller):
    start_time, accepted_since, min_free_mib = time.monotonic(), 0.0, min(get_free_mib(disks))
    with Client(cluster.url, timeout=0.5) as client:
        while (elapsed := time.monotonic() - start_time) < seconds:
            while kills_controller and not list(disks[0].glob("files/merged/*")):
                time.sleep(0.001)
            if kills_controller:
                cluster.signal_node("controller-0", signal.SIGSTOP)  # The running merges finish, uncommitted.
                time.sleep(8)
                cluster.signal_node("controller-0", signal.SIGKILL)
                kills_controller = False
            accepted_since = accepted_since if (is_accepted := accepts_events(client)) else elapsed + 1
            min_free_mib = min(min_free_mib, *get_free_mib(disks))
            log = (cluster.data_directory / "logs" / "controller-0.log").read_text()
            counts = {text: log.count(text) for text in ("merged segments", "merge failed", "build published")}
            print(f"{elapsed:.0f} s: free MiB {get_free_mib(disks)}, {is_accepted=}, {counts}", flush=True)
            time.sleep(1)
    print(f"no refusal after {accepted_since:.0f} s, {min_free_mib=}")


@click.command(help=__doc__)
@click.option("--disk-mib", default=3072)
@click.option("--storage-nodes", default=3)
@click.option("--seconds", default=120.0)
@click.option("--kill-controller", is_flag=True, help="Also during its first merges.")
def main(disk_mib, storage_nodes, seconds, kill_controller):
    config = {"node": {"threads": 1}, "serving": {"processes": 1}}
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        paths = [directory / "data" / f"storage-{index}" for index in range(storage_nodes)]
        disks = [stack.enter_context(mount_disk(path, disk_mib)) for path in paths]
        run_cli("generate", "--output-directory", directory / "log", "--nodes=500000").check_returncode()
        options = {"storage_nodes": storage_nodes, "workers": 1, "shards": 1, "replicas": 1}
        cluster = stack.enter_context(LocalCluster(directory, config, **options))
        cluster.signal_node("controller-0", signal.SIGSTOP)
        while (result := run_cli("import", directory / "log", "--url", cluster.url)).returncode == 0:
            pass
        print(result.stderr.strip(), f"\nfree MiB {get_free_mib(disks)}", flush=True)
        cluster.signal_node("controller-0", signal.SIGKILL)  # `up` starts another.
        observe_recovery(cluster, disks, seconds, kill_controller)


if __name__ == "__main__":
    main()
