"""Publishes a growing graph ten times, under load, to servers with default settings that start in their own cgroups.

It needs a writable cgroup v1. It fails if a server exceeds its limit, a version exceeds its share of that, a server
fails to load a version, a request fails, or a version goes backward.
"""

import asyncio
import contextlib
import itertools
import random
import signal
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import httpx
import pyarrow as pa

from coengage import Client
from coengage.core.errors import CoengageError
from coengage.evaluation.synthetic import LOG_DURATION_MS, Population
from tests.faults.deployment import Deployment
from tests.faults.memory_run import Cgroup
from tests.support.ports import reserve_ports
from tests.support.version_traffic import repeat_in_threads
from tests.support.waiting import wait_until

PUBLICATION_COUNT = 10
FAULTS = "kill", "pause", "slow"
FAULT_SECONDS = 20
COLUMNS = "events", "retained", "lists", "version MiB", "limit MiB", "peak MiB", "publication s", "fault"


class Traffic:
    """Each method is repeated in a thread."""

    def __init__(self, client, http, endpoints, user_count):
        self.client, self.http, self.endpoints, self.user_count = client, http, endpoints, user_count
        self.counts, self.highest_version = Counter(), 0
        self.faulty_endpoint = None

    def send_events(self, _):
        user_ids, item_ids = ([str(int(self.user_count * random.random() ** 3)) for _ in range(100)] for _ in range(2))
        self.client.send_events(pa.table({"user_id": user_ids, "item_id": item_ids}))
        time.sleep(0.1)

    def send_library_request(self, _):
        response = self.client.recommend(str(random.randrange(self.user_count)))
        self.counts["library, degraded" if response.pool_degraded else "library"] += 1

    def send_plain_request(self, _):
        """Like a load balancer whose health checks have found only the faulty server."""
        endpoint = random.choice([url for url in self.endpoints if url != self.faulty_endpoint])
        try:
            response = self.http.get(f"{endpoint}/v1/recommendations?user_id={random.randrange(self.user_count)}")
        except httpx.TransportError:
            self.counts["plain, no response"] += 1
            return
        self.counts[f"plain, {response.status_code}"] += 1
        if response.status_code == 200:
            assert response.json()["version"] >= self.highest_version
            self.highest_version = response.json()["version"]


def inject_fault(node, fault):
    if fault == "kill":
        node.send_signal(signal.SIGKILL)
        return
    pause_seconds = FAULT_SECONDS if fault == "pause" else 0.08
    for _ in range(round(0.8 * FAULT_SECONDS / pause_seconds)):
        node.send_signal(signal.SIGSTOP)
        time.sleep(pause_seconds)
        node.send_signal(signal.SIGCONT)
        time.sleep(0.02)


def do_servers_answer(http, endpoints, path):
    with contextlib.suppress(httpx.TransportError):
        return all(http.get(url + path).status_code == 200 for url in endpoints)
    return False


def run_publications(deployment, cgroups, population, has_faults):
    """Return the counts of the responses."""
    endpoints, headers = deployment.endpoints, {"authorization": f"Bearer {deployment.api_key}"}
    faults, peak_mib, state_times, errors = itertools.cycle(FAULTS), [], {}, set()

    def sample_cluster(_):
        peak_mib.append(max(cgroup.read_used_bytes() for cgroup in cgroups) >> 20)

    def sample_status(_):
        with contextlib.suppress(CoengageError):
            status = client.get_status()
            state_times.setdefault(status["build"]["state"], time.monotonic())
            errors.update(problem for problem in status["problems"] if "cannot load" in problem)
        time.sleep(0.2)

    def disturb_publication(fault):
        wait_until(lambda: "publishing" in state_times, "the publication", 1800)
        time.sleep(random.uniform(0, 15))
        index = random.randrange(len(endpoints))
        traffic.faulty_endpoint = endpoints[index]
        inject_fault(deployment.get_nodes("server")[index], fault)

    with (
        Client(endpoints, api_key=deployment.api_key, timeout=1800) as admin,
        Client(endpoints, api_key=deployment.api_key) as client,
        httpx.Client(headers=headers, timeout=5, trust_env=False) as http,
        ThreadPoolExecutor() as pool,
        contextlib.ExitStack() as stack,
    ):
        wait_until(lambda: do_servers_answer(http, endpoints, "/v1/status"), "the cluster", 300)
        traffic = Traffic(client, http, endpoints, population.user_count)
        stack.enter_context(repeat_in_threads(sample_cluster, sample_status))
        print("| Version |", " | ".join(COLUMNS), "|")
        for step in range(PUBLICATION_COUNT):
            end_time_ms = int(1000 * time.time()) - (PUBLICATION_COUNT + 1 - step) * LOG_DURATION_MS
            for chunk in range(step, population.chunk_count, PUBLICATION_COUNT):
                admin.send_events(population.generate_chunk(chunk, end_time_ms), backfill=True)
            state_times.clear()
            fault = next(faults) if has_faults and step else ""
            disturbance = pool.submit(lambda fault=fault: fault and disturb_publication(fault))
            admin.build()
            seconds = time.monotonic() - state_times.get("publishing", time.monotonic())
            disturbance.result()
            wait_until(lambda: do_servers_answer(http, endpoints, "/readyz"), "all servers", 300)
            traffic.faulty_endpoint, status = None, admin.get_status()
            memory = status["memory"]
            version_bytes = memory["table_bytes"] + memory["item_list_bytes"] + memory["unprunable_bytes"]
            shares = (f"{status[name]:.0%}" for name in ("retained_share", "replicated_list_share"))
            sizes = version_bytes >> 20, memory["limit"] >> 20, max(peak_mib)
            print(
                "",
                status["version"],
                f"{status['event_count']:,}",
                *shares,
                *sizes,
                f"{seconds:.1f}",
                fault,
                "",
                sep=" | ",
                flush=True,
            )
            assert version_bytes <= memory["limit"] and not errors, (memory, errors)
            peak_mib[:-1] = []
            if step == 0:
                stack.enter_context(
                    repeat_in_threads(traffic.send_events, traffic.send_library_request, traffic.send_plain_request)
                )
        print(f"Problems at the end: {status['problems']}")
    return traffic.counts


async def run_cluster(directory, limit_mib, shard_count, replica_count, population, has_faults):
    server_hosts = [f"127.0.0.{2 + index}" for index in range(shard_count * replica_count)]
    hosts = {"servers": server_hosts} | dict.fromkeys(("storage", "controllers", "workers"), ("127.0.0.1",))
    with reserve_ports() as first_port, contextlib.ExitStack() as stack:
        settings = {"serving": {"shards": shard_count, "processes": 1}, "node": {"threads": 4}}
        settings["build"] = {"exportable_versions": 0}  # For the disk.
        deployment, cgroups = Deployment(directory, hosts, first_port, settings=settings), []
        for node in deployment.get_nodes("server"):
            cgroups.append(
                cgroup := stack.enter_context(contextlib.closing(Cgroup(f"{first_port}-{node.name}", limit_mib << 20)))
            )
            node.command = ["sh", "-c", 'echo $$ > "$0" && exec "$@"', cgroup.members_path, *node.command]
        async with deployment.run_nodes():
            counts = await asyncio.to_thread(run_publications, deployment, cgroups, population, has_faults)
        print(f"Responses: {dict(counts)}")
        assert not any(cgroup.read_kill_count() for cgroup in cgroups)
        assert has_faults or not (
            deployment.restarted_names or any("plain" in name and "200" not in name for name in counts)
        )


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--limit-mib", default=2048)
@click.option("--shards", default=2)
@click.option("--replicas", default=2, help="With 4, the servers hold one version.")
@click.option("--nodes", default=2_500_000, help="Of the whole log.")
@click.option("--faults", is_flag=True, help="Kill, pause or slow a server in each publication.")
def main(limit_mib, shards, replicas, nodes, faults):
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_cluster(Path(directory), limit_mib, shards, replicas, Population(nodes), faults))


if __name__ == "__main__":
    main()
