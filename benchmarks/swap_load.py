"""Swaps by halves and bursts of events beside requests, on servers that use TLS and have their own memory cgroups.

The cgroups need a writable v1 hierarchy. Half of the requests are routed, and half go to the least busy ready server.
Each phase prints one line. The memory figures are the peaks of the largest process or server.
"""

import asyncio
import contextlib
import json
import multiprocessing
import os
import re
import tempfile
import time
import tomllib
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import httpx
import numpy as np
import psutil

from benchmarks.live_load import START_DELAY, run_sender
from benchmarks.remote_load import CLIENT_STYLES, RAMP_SECONDS, WARMUP_SECONDS
from benchmarks.request_load import RequestLoad, sample_user_ids, summarize_windows
from benchmarks.support.cluster_setup import list_processes
from coengage import Client
from coengage.evaluation.synthetic import Population
from coengage.events.timestamps import get_time_ms
from tests.faults.deployment import Deployment
from tests.faults.growth_run import do_servers_answer
from tests.faults.memory_run import Cgroup
from tests.support.ports import reserve_ports
from tests.support.version_traffic import repeat_in_threads
from tests.support.waiting import wait_until

DEFAULT_PHASES = "300000:30", "300000:60:build", "1500000:15"


def list_labeled_processes(deployment):
    for node in deployment.nodes:
        for index, process in enumerate(list_processes({"pid": node.process.pid})):
            with contextlib.suppress(psutil.Error):
                module = re.search(r"(ingest|request)_process|etcd", " ".join(process.cmdline()))
                yield (module[1] or "etcd") if module and index else node.role, process


class Sampler:
    def __init__(self, deployment, cgroups, http):
        self.deployment, self.cgroups, self.http, self.start_time = deployment, cgroups, http, time.monotonic()
        self.peak_mib, self.cpu_seconds, self.changes = Counter(), {}, []
        self.processes = list(list_labeled_processes(deployment))

    def sample_processes(self, _):
        for label, process in self.processes:
            with contextlib.suppress(psutil.Error):
                memory, seconds = process.memory_info(), sum(process.cpu_times()[:2])
                self.peak_mib[label] = max(self.peak_mib[label], memory.rss - memory.shared >> 20)
                self.cpu_seconds.setdefault((label, process.pid), [seconds, seconds])[1] = seconds
        for cgroup in self.cgroups:
            self.peak_mib["cgroup"] = max(self.peak_mib["cgroup"], cgroup.read_used_bytes() >> 20)
        time.sleep(0.2)

    def sample_state(self, _):
        """Record the second of each change of the version, the build's state or the number of ready servers."""
        with contextlib.suppress(httpx.TransportError, KeyError):
            status = self.http.get(f"{self.deployment.endpoints[0]}/v1/status").json()
            ready_count = sum(do_servers_answer(self.http, [url], "/readyz") for url in self.deployment.endpoints)
            state = f"v{status['version']} {status['build']['state']} {ready_count}"
            if not self.changes or state != self.changes[-1][1]:
                self.changes.append((round(time.monotonic() - self.start_time), state))
        time.sleep(1)

    def summarize_samples(self, seconds):
        cores = Counter()
        for (label, _), (first, last) in self.cpu_seconds.items():
            cores[label] += (last - first) / seconds
        labels = "server", "ingest", "request", "storage", "cgroup"
        return {
            "states": ", ".join(f"{second}s {state}" for second, state in self.changes),
            "peak_mib": {label: self.peak_mib[label] for label in labels},
            "cores": {label: round(value, 1) for label, value in cores.items() if value > 0.05},
        }


def summarize_requests(load):
    windows = [window for window in load.wait_for_result().windows if window["second"] >= WARMUP_SECONDS]
    summary = summarize_windows(windows)
    seconds = {window["second"] - WARMUP_SECONDS for window in windows if summarize_windows([window])["failures"]}
    runs = np.split(ordered := sorted(seconds), np.flatnonzero(np.diff(ordered) > 1) + 1)
    periods = " ".join(f"{run[0]}-{run[-1] + 1}" for run in runs if len(run))
    return {name: summary[name] for name in ("correct", "failures", "p99_ms")} | {"failure_seconds": periods}


def measure_phase(phase, create_sampler, endpoints, population, request_rate, sender_count):
    rate, seconds, *actions = phase.split(":")
    rate, seconds, start_time = int(rate), int(seconds), time.monotonic() + START_DELAY + WARMUP_SECONDS
    user_ids = sample_user_ids(population, 1_000_000, seed := time.time_ns() % 2**31)
    with ProcessPoolExecutor(sender_count, multiprocessing.get_context("spawn")) as pool:
        arguments = endpoints, population, rate / sender_count, start_time, seconds
        senders = [pool.submit(run_sender, *arguments, seed + number) for number in range(sender_count)]
        loads, request_start_time = {}, time.time() + start_time - WARMUP_SECONDS - time.monotonic()
        for style in "routing", "least-busy":
            options, failover_ms = CLIENT_STYLES[style]
            options = *options, "--poll-us=1000", f"--start-time={request_start_time}"
            loads[style] = RequestLoad(
                endpoints, user_ids, request_rate // 2, WARMUP_SECONDS + seconds, failover_ms, 0, RAMP_SECONDS, options
            )
        time.sleep(max(start_time - time.monotonic(), 0))
        sampler = create_sampler()
        with repeat_in_threads(sampler.sample_processes, sampler.sample_state):
            if actions:
                sampler.http.post(f"{endpoints[0]}/v1/builds").raise_for_status()
            time.sleep(seconds)
        latencies = np.concatenate([sender.result() for sender in senders])
    report = {style: summarize_requests(load) for style, load in loads.items()} | {
        "refused_batches": int(np.isinf(latencies).sum()),
        "acknowledgement_p99_ms": round(1000 * np.percentile(latencies[np.isfinite(latencies)], 99)),
    }
    print(phase, json.dumps(report | sampler.summarize_samples(seconds), separators=(",", ":")), flush=True)


def run_phases(deployment, cgroups, population, phases, *arguments):
    endpoints, os.environ["COENGAGE_API_KEY"] = deployment.endpoints, deployment.api_key
    with (
        Client(endpoints, api_key=deployment.api_key, timeout=1800) as client,
        httpx.Client(headers={"authorization": f"Bearer {deployment.api_key}"}, timeout=5, trust_env=False) as http,
    ):
        wait_until(lambda: do_servers_answer(http, endpoints, "/v1/status"), "the cluster", 300)
        for chunk in range(population.chunk_count):
            client.send_events(population.generate_chunk(chunk, get_time_ms()), backfill=True)
        client.build()
        wait_until(lambda: do_servers_answer(http, endpoints, "/readyz"), "all servers", 900)
        for phase in phases:
            measure_phase(phase, lambda: Sampler(deployment, cgroups, http), endpoints, population, *arguments)


async def run_cluster(directory, settings, server_count, limit_mib, has_cgroups, *arguments):
    hosts = {"servers": [f"127.0.0.{5 + index}" for index in range(server_count)]}
    hosts |= {"storage": [f"127.0.0.{2 + index}" for index in range(3)]}
    hosts |= dict.fromkeys(("controllers", "workers"), ("127.0.0.1",))
    with reserve_ports() as first_port, contextlib.ExitStack() as stack:
        deployment, cgroups = Deployment(directory, hosts, first_port, settings=settings), []
        for node in deployment.get_nodes("server") if has_cgroups else ():
            cgroups.append(
                stack.enter_context(contextlib.closing(Cgroup(f"{first_port}-{node.name}", limit_mib << 20)))
            )
            node.command = ["sh", "-c", 'echo $$ > "$0" && exec "$@"', cgroups[-1].members_path, *node.command]
        async with deployment.run_nodes():
            await asyncio.to_thread(run_phases, deployment, cgroups, *arguments)
        assert not deployment.restarted_names and not any(cgroup.read_kill_count() for cgroup in cgroups)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", default=1_500_000)
@click.option("--shards", default=3)
@click.option("--replicas", default=4)
@click.option("--limit-mib", default=2048)
@click.option("--cgroups/--no-cgroups", default=True, help="Without them, servers only declare the limit.")
@click.option("--phase", "phases", multiple=True, default=DEFAULT_PHASES, help="EVENTS_PER_SECOND:SECONDS[:build]")
@click.option("--request-rate", default=24_000)
@click.option("--senders", default=2, help="Processes.")
@click.option("--threads", default=8, help="Of the worker.")
@click.option("--set", "lines", multiple=True, help="A line of TOML, such as serving.live_memory='1GiB'. Repeatable.")
@click.option("--directory", type=Path, help="An empty one, which keeps the nodes' logs.")
def main(nodes, shards, replicas, limit_mib, cgroups, phases, request_rate, senders, threads, lines, directory):
    defaults = f"serving.{shards=}", "serving.processes=1", f"node.{threads=}", "ranking.tune=false"
    defaults += (f"serving.memory='{limit_mib}MiB'",)
    defaults += "build.exportable_versions=0", "build.quality_gate=false"  # The events exceed the imported ones.
    settings, population = tomllib.loads("\n".join((*defaults, *lines))), Population(nodes, user_share=0.7)
    with tempfile.TemporaryDirectory() as name:
        arguments = shards * replicas, limit_mib, cgroups, population, phases, request_rate, senders
        asyncio.run(run_cluster(directory or Path(name), settings, *arguments))


if __name__ == "__main__":
    main()
