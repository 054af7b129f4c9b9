"""Membership, builds, a version switch and node losses in a cluster of hundreds of nodes.

Prints each phase's duration, its responses, and the load of etcd (all members) and of the controller.
"""

import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import psutil
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.request_load import RequestLoad, sample_user_ids
from benchmarks.support.build_faults import FAULT_STAGE
from coengage import Client
from coengage.config import load_config
from coengage.core.errors import UnavailableError
from coengage.evaluation.synthetic import Population
from coengage.events.timestamps import get_time_ms
from coengage.transport.addresses import ETCD_CLIENT_PORT_OFFSET, get_etcd_url
from coengage.transport.security import create_tls_context, get_tls_files
from tests.support.cluster import COMMAND, run_cli
from tests.support.waiting import wait_until

POPULATION = Population(100_000)
REQUEST_RATE = 200
PHASE_TIMEOUT = 600
STATUS_INTERVAL = 1.0
ETCD_COUNTERS = {
    "process_cpu_seconds_total": "etcd_cores",
    "grpc_server_handled_total": "etcd_requests_per_second",
    "etcd_network_client_grpc_sent_bytes_total": "etcd_bytes_per_second",
}


class Scenario:
    """`cluster_directory` is the output of `coengage init`."""

    def __init__(self, cluster_directory, controller_pid):
        configs = [load_config(path) for path in sorted(cluster_directory.glob("hosts/*/*.toml"))]
        self.names = {config.node.name for config in configs}
        servers = [config for config in configs if config.node.name.startswith("server")]
        self.urls = {config.node.name: f"http://{config.node.host}:{config.node.http_port}" for config in servers}
        self.config, self.controller = servers[0], psutil.Process(controller_pid)
        self.api_key = os.environ["COENGAGE_API_KEY"] = self.config.security.api_keys["admin"][0]
        self.client = Client(list(self.urls.values()), api_key=self.api_key, timeout=30)

    def read_counters(self):
        counters = Counter(controller_cores=sum(self.controller.cpu_times()[:2]))
        context = create_tls_context(get_tls_files(self.config), is_server=False)
        for address in self.config.cluster.storage_nodes:
            url = get_etcd_url(self.config, address, ETCD_CLIENT_PORT_OFFSET)
            with urllib.request.urlopen(f"{url}/metrics", context=context) as response:
                families = text_string_to_metric_families(response.read().decode())
            for sample in (sample for family in families for sample in family.samples if sample.name in ETCD_COUNTERS):
                counters[ETCD_COUNTERS[sample.name]] += sample.value
        return counters

    @contextlib.contextmanager
    def measure_phase(self, name, load_seconds=0):
        before, start_time = self.read_counters(), time.monotonic()
        if load_seconds:
            users = sample_user_ids(POPULATION, REQUEST_RATE * load_seconds, seed=0)
            load = RequestLoad(list(self.urls.values()), users, REQUEST_RATE, load_seconds)
        yield
        seconds = time.monotonic() - start_time
        result = {"phase": name, "seconds": round(seconds, 1)}
        result |= {key: round((value - before[key]) / seconds, 2) for key, value in self.read_counters().items()}
        result["controller_mib"] = self.controller.memory_info().rss >> 20
        stages = Counter(
            {stage["name"]: round(stage["seconds"]) for stage in self.client.get_status()["build"]["stages"]}
        )
        result["slowest_stages"] = dict(stages.most_common(3))
        if load_seconds:
            result["requests"] = load.wait_for_result().summarize()
        print(json.dumps(result), flush=True)

    def wait_for_members(self, predicate):
        """Return the names of the nodes that are up, once they satisfy `predicate`."""

        def read_members():
            time.sleep(STATUS_INTERVAL)
            with contextlib.suppress(UnavailableError):
                names = {node["name"] for node in self.client.get_status()["nodes"] if node["state"] == "up"}
                click.echo(f"not up: {len(self.names - names)}, such as {sorted(self.names - names)[:3]}", err=True)
                return predicate(names) and names

        return wait_until(read_members, "the expected members", PHASE_TIMEOUT)

    def build_version(self):
        return self.client.build(on_progress=lambda _: time.sleep(STATUS_INTERVAL))

    def has_reached_fault_stage(self):
        build = self.client.get_status()["build"]
        return build["state"] == "building" and FAULT_STAGE in [stage["name"] for stage in build["stages"]]

    def check_servers(self, names, version):
        """Assert that all servers among `names` give the same non-empty response from `version`."""

        def read_similar_items(name):
            with Client(self.urls[name], api_key=self.api_key, timeout=30) as client:
                response = client.get_similar_items(0)
                return response.version, tuple(response.items), tuple(response.scores)

        with ThreadPoolExecutor(8) as pool:
            responses = set(pool.map(read_similar_items, names & self.urls.keys()))
        assert [(response[0], bool(response[1])) for response in responses] == [(version, True)], responses

    def run_phases(self, kill_nodes, load_seconds):
        start_time = time.monotonic()
        self.wait_for_members(self.names.issubset)
        print(f"{len(self.names)} nodes are up after {time.monotonic() - start_time:.0f} s", flush=True)
        with self.measure_phase("first build"):
            for chunk in range(POPULATION.chunk_count):
                self.client.send_events(POPULATION.generate_chunk(chunk, get_time_ms()), backfill=True)
            event_count = self.build_version()["event_count"]
            self.wait_for_members(self.names.issubset)
        with self.measure_phase("idle"):
            time.sleep(10)
        with self.measure_phase("build and switch", load_seconds):
            result = self.build_version()
        self.check_servers(self.names, result["version"])
        lost_count = sum(name.startswith(("server", "worker")) for name in self.names) // 10
        with self.measure_phase(f"build with {lost_count} nodes lost", load_seconds), ThreadPoolExecutor() as pool:
            build = pool.submit(self.build_version)
            wait_until(self.has_reached_fault_stage, f"stage {FAULT_STAGE}", PHASE_TIMEOUT)
            kill_nodes()
            survivors = self.wait_for_members(lambda names: len(names) == len(self.names) - lost_count)
            result = build.result()
        self.check_servers(survivors, result["version"])
        assert result["event_count"] == event_count, result


def kill_process_group(process):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


load_seconds_option = click.option("--load-seconds", default=60, help="The duration of the requests during a build.")


@click.group(help=__doc__, context_settings={"show_default": True})
def main():
    pass


@main.command("local")
@click.option("--servers", default=100)
@click.option("--workers", default=200)
@click.option("--shards", default=16)
@click.option("--port", default=4000, help="The first of 5 ports per node.")
@click.option("--log-file", type=click.File("a"), default=os.devnull)
@load_seconds_option
def run_local(servers, workers, shards, port, log_file, load_seconds):
    """Run all nodes on this machine. 300 nodes need about 45 GB of memory."""
    with tempfile.TemporaryDirectory() as directory_name, contextlib.ExitStack() as stack:
        directory, processes = Path(directory_name), {}
        config_path = directory / "base.toml"
        config_path.write_text(f"serving.shards = {shards}\nnode.threads = 2\nranking.tune = false\n")
        counts = {"storage": 3, "controllers": 1, "servers": servers, "workers": workers}
        options = {role: ",".join(["127.0.0.1"] * count) for role, count in counts.items()}
        options |= {"output-directory": directory, "data-directory": directory, "config": config_path}
        options |= {"port": port, "internal-port": port + servers}
        run_cli("init", "--no-public-tls", *(f"--{name}={value}" for name, value in options.items())).check_returncode()
        for path in directory.glob("hosts/*/*.toml"):
            command = [*COMMAND, "node", path.stem.partition("-")[0], f"--config={path}", "--supervised"]
            process = subprocess.Popen(command, stdin=subprocess.PIPE, stderr=log_file, start_new_session=True)
            stack.callback(kill_process_group, process)
            processes[path.stem] = process

        def kill_nodes():
            for role in "server", "worker":
                for index in range(counts[f"{role}s"] // 10):
                    kill_process_group(processes[f"{role}-{index}"])

        Scenario(directory, processes["controller-0"].pid).run_phases(kill_nodes, load_seconds)


@main.command("remote")
@click.argument("cluster_directory", type=click.Path(exists=True, path_type=Path))
@click.argument("controller_pid", type=int)
@load_seconds_option
def run_remote(cluster_directory, controller_pid, load_seconds):
    """Use a new cluster from `coengage init`. Run this on the machine of its only controller."""
    Scenario(cluster_directory, controller_pid).run_phases(
        lambda: print("Kill a tenth of the servers and workers now.", flush=True), load_seconds
    )


if __name__ == "__main__":
    main()
