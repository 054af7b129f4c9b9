"""Runs servers under a memory limit through steady load, publications, deletions, a pause and an ingest peak.

It needs a writable cgroup v1. It fails if a server is killed, memory grows, a degradation outlasts its cause, or a
server loads no graph of the last period.
"""

import contextlib
import select
import signal
import socket
import statistics
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

import click
import httpx
import pyarrow as pa

from benchmarks.support.cluster_setup import list_processes
from coengage import Client
from coengage.core.ids import get_slots, hash_ids
from coengage.live.pool import PROTECTED_SECONDS
from coengage.roles.server.processes import kernel_compiler
from tests.support.cluster import LocalCluster
from tests.support.version_traffic import GROUP_COUNT, generate_group_events, repeat_in_threads
from tests.support.waiting import wait_until

# The gate would hold the graphs in which the peak enters and leaves the window.
CONFIG = {
    "build": {"refresh_interval": "60s", "history_window": "300s", "quality_gate": False},
    "ranking": {"tune": False},
}
PAUSED_SERVER, BUSY_SERVER_INDEX = "server-0", 1
PERIOD_COUNT = 10
LAST_GRAPH_TIMEOUT = 180
MAX_RECOVERY_SECONDS = 120  # One refresh_interval until a build starts, and one for that build.
MAX_GROWTH = 1.05
READ_REQUEST = b"GET /v1/recommendations?user_id=user-0-0-0&count=1 HTTP/1.1\r\nHost: test\r\n\r\n"


class Sample(NamedTuple):
    time: float
    used_mib: list[int]  # By server.
    is_degraded: bool


def is_kernel_compiler(process):
    """That process exits once the kernel cache is complete."""
    return kernel_compiler.__name__ in process.cmdline()


class Cgroup:
    """A memory cgroup below that of this process."""

    def __init__(self, name, limit_bytes):
        lines = Path("/proc/self/cgroup").read_text().splitlines()
        parent = next(line.split(":")[2] for line in lines if ":memory:" in line)
        self._directory = Path(f"/sys/fs/cgroup/memory{parent}/coengage-{name}")
        self._directory.mkdir()
        (self._directory / "memory.limit_in_bytes").write_text(str(limit_bytes))
        self.members_path = self._directory / "cgroup.procs"

    def read_used_bytes(self):
        fields = dict(map(str.split, (self._directory / "memory.stat").read_text().splitlines()))
        return int(fields["total_rss"]) + int(fields["total_shmem"])

    def read_kill_count(self):
        return int(dict(map(str.split, (self._directory / "memory.oom_control").read_text().splitlines()))["oom_kill"])

    def close(self):
        wait_until(lambda: not self.members_path.read_text(), "an empty cgroup")
        self._directory.rmdir()


class MemoryLimit(Cgroup):
    """A cgroup for a running node. Its earlier private memory stays outside, so that is deducted from the limit."""

    def __init__(self, node, limit_mib):
        processes = list_processes(node)
        self.processes = [process for process in processes if not is_kernel_compiler(process)]
        self._earlier_bytes = sum(info.rss - info.shared for info in (item.memory_info() for item in self.processes))
        super().__init__(node["pid"], (limit_mib << 20) - self._earlier_bytes)
        for process in processes:
            with contextlib.suppress(ProcessLookupError):
                self.members_path.write_text(str(process.pid))

    def read_used_mib(self):
        return (self.read_used_bytes() + self._earlier_bytes) >> 20


def read_json(endpoint, path, **parameters):
    return httpx.get(endpoint + path, params=parameters, timeout=60, trust_env=False).json()


def has_lost_events(endpoint):
    problems = read_json(endpoint, "/v1/status").get("problems", ())
    return any(problem.startswith("pool is degraded") and "overwritten" in problem for problem in problems)


def send_peak(client, user_count):
    """Send one event for each of about `user_count` new users of the first of two shards. Return the last offset."""
    for start in range(0, 2 * user_count, 100_000):
        user_ids = pa.array([f"{number:0256}" for number in range(start, start + 100_000)])
        user_ids = user_ids.filter(get_slots(hash_ids(user_ids)) < 128)
        item_ids = [f"peak-{row % 60}" for row in range(len(user_ids))]
        offset = client.send_events(pa.table({"user_id": user_ids, "item_id": item_ids})).offset
    return offset


def wait_for_offset(endpoints, offset, timeout):
    """Return the first version that has read `offset`, once all `endpoints` serve it."""
    wait_until(lambda: (read_json(endpoints[0], "/v1/status").get("log_offset") or 0) >= offset, "a build", timeout)
    version = read_json(endpoints[0], "/v1/status")["version"]

    def is_served(url):
        """A server without the version forwards reads, but is not ready."""
        has_version = read_json(url, "/v1/recommendations", user_id="a").get("version", 0) >= version
        return has_version and read_json(url, "/readyz")["status"] == "ok"

    wait_until(lambda: all(map(is_served, endpoints)), f"{version=}", timeout)
    return version


def run_phases(cluster, client, duration, peak_user_count):
    """Return the times at which the peak starts, and from which no response should be degraded."""
    start_time, endpoints = time.monotonic(), cluster.endpoints[1:]

    def sleep_until(share):
        time.sleep(max(start_time + share * duration - time.monotonic(), 0))

    sleep_until(0.1)
    cluster.signal_node(PAUSED_SERVER, signal.SIGSTOP)
    sleep_until(0.3)
    cluster.signal_node(PAUSED_SERVER, signal.SIGCONT)
    sleep_until(0.4)
    peak_start_time, offset, peak_end_time = time.monotonic(), send_peak(client, peak_user_count), time.monotonic()
    wait_until(lambda: any(map(has_lost_events, endpoints)), "a full live state")
    version = wait_for_offset(endpoints, offset, duration)
    print(f"{version=} has read the peak, {time.monotonic() - peak_end_time:.0f} s after its end")
    assert time.monotonic() - peak_end_time <= MAX_RECOVERY_SECONDS
    assert not any(map(has_lost_events, endpoints))
    recovery_time = max(time.monotonic(), peak_end_time + PROTECTED_SECONDS + 2)  # The peak also overflows queues.
    sleep_until(0.9)
    version = wait_for_offset(
        cluster.endpoints, client.send_events(generate_group_events(0)).offset, LAST_GRAPH_TIMEOUT
    )
    print(f"{version=} has read an event of the last period")
    sleep_until(1)
    return peak_start_time, recovery_time


def collect_samples(cluster, limits, duration, peak_user_count, samples, causes):
    endpoints, busy_address = cluster.endpoints[1:], urlsplit(cluster.endpoints[BUSY_SERVER_INDEX])
    with Client(endpoints, timeout=300) as client:
        client.send_events(generate_group_events(0))
        client.build()
        connection = socket.create_connection((busy_address.hostname, busy_address.port))

        def send_events(index):
            client.send_events(generate_group_events(index if index % 25 else 0))
            if index % 25 > 1:
                client.delete_users([f"user-0-{index - 1}-0"])
            time.sleep(0.5)

        def send_reads(_):
            connection.sendall(READ_REQUEST * 20)
            while select.select([connection], [], [], 0)[0]:
                assert connection.recv(1 << 20)

        def record_sample(index):
            endpoint = endpoints[index % len(endpoints)]
            response = read_json(endpoint, "/v1/recommendations", user_id=f"user-{index % GROUP_COUNT}-0-1")
            if is_degraded := response.get("pool_degraded", True):
                causes.update(read_json(endpoint, "/v1/status").get("problems") or [response.get("detail", "ended")])
            samples.append(Sample(time.monotonic(), [limit.read_used_mib() for limit in limits], is_degraded))
            time.sleep(0.5)

        with connection, repeat_in_threads(send_events, send_reads, record_sample):
            times = run_phases(cluster, client, duration, peak_user_count)
        print(f"Last version: {client.get_status()['version']}")
        return times


def print_memory(samples):
    """Return whether the last period's mean of some server exceeds all means before the peak and the previous one."""
    length, is_growing = len(samples) // PERIOD_COUNT, False
    for index, sizes in enumerate(zip(*(sample.used_mib for sample in samples), strict=True)):
        means = [round(statistics.mean(sizes[period * length :][:length])) for period in range(PERIOD_COUNT)]
        print(f"server-{index}: mean MiB by period {means}, maximum {max(sizes)}")
        is_growing |= means[-1] > MAX_GROWTH * max(*means[:4], means[-2])
    return is_growing


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--minutes", default=30)
@click.option("--limit-mib", default=1536)
def main(minutes, limit_mib):
    samples, causes = [], Counter()
    config = CONFIG | {"serving": {"memory": f"{limit_mib}MiB"}}  # The servers start outside their cgroups.
    peak_user_count = max(600_000, 800_000 * limit_mib // 2048)
    with (
        contextlib.ExitStack() as stack,
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory), config, shards=2, replicas=2, storage_nodes=1, workers=1) as cluster,
    ):
        wait_until(lambda: all(read_json(url, "/healthz") for url in cluster.endpoints), "the request processes")
        nodes = cluster.get_nodes("server")
        limits = [stack.enter_context(contextlib.closing(MemoryLimit(node, limit_mib))) for node in nodes]
        try:
            peak_time, recovery_time = collect_samples(cluster, limits, 60 * minutes, peak_user_count, samples, causes)
        finally:
            is_growing = len(samples) >= PERIOD_COUNT and print_memory(samples)
            print(f"Problems after degraded probes: {dict(causes)}")
        exit_count = sum(not process.is_running() for limit in limits for process in limit.processes)
        exit_count += sum(limit.read_kill_count() for limit in limits)
    earlier = [sample.is_degraded for sample in samples if sample.time < peak_time]
    later = [sample.is_degraded for sample in samples if sample.time > recovery_time]
    print(f"Degraded probes: {sum(earlier)} of {len(earlier)} before the peak, {sum(later)} of {len(later)} after it")
    if exit_count or is_growing or sum(later) > 0.01 * len(later):
        raise click.ClickException(f"{exit_count=}, {is_growing=}, degraded_count={sum(later)}")


if __name__ == "__main__":
    main()
