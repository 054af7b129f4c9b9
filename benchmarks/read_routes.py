"""The CPU time of every read route and option, in a server and in each kind of caller. It needs Go.

The cluster has two shards and no ingest. Its callers are closed-loop, and send requests to the shards of their users.
A row has the request processes' CPU-µs per HTTP response, and their ratio to a plain GET. Its other columns
have the callers' own CPU-µs per call.
"""

import asyncio
import contextlib
import itertools
import json
import os
import random
import subprocess
import time
import uuid
from pathlib import Path
from urllib.parse import urlencode

import click
import numpy as np
import pyarrow as pa

from benchmarks.request_load import sample_users
from benchmarks.support.catalog import FILTERS, generate_catalog
from benchmarks.support.cluster_setup import build_cluster, copy_cluster, measure_cpu_seconds
from coengage import AsyncClient, Client, Recommender
from coengage.core.binary_results import BINARY_MEDIA_TYPE
from coengage.core.slots import SLOT_COUNT, compute_slot
from coengage.evaluation.synthetic import Population
from coengage.events.request_options import format_options
from coengage.transport.credentials import write_credentials
from coengage.transport.security import TlsFiles
from tests.support.cluster import LocalCluster
from tests.support.http_socket import encode_request
from tests.support.waiting import wait_until

API_KEY = "benchmark-0123456789abcdef"
LAYOUT = {"workers": 2, "shards": 2, "replicas": 1, "storage_nodes": 1}
CONFIG = {"serving": {"processes": 1}, "scenarios": {"feed": {"count": 50, "max_per_value": {"category": 5}}}}
GO_LOAD_PATH = Path(__file__).with_name("bin") / "go_load"
PATHS = {
    "recommend": "/v1/recommendations",
    "recommend_batch": "/v1/recommendations/batch",
    "get_similar_items": "/v1/similar-items",
    "get_similar_users": "/v1/similar-users",
    "explain": "/v1/explain",
}
# By name: the headers of a request, and whether it is a POST although a GET would do. The clients lack these.
HTTP_STYLES = {
    "binary": lambda: ([f"Accept: {BINARY_MEDIA_TYPE}"], False),
    "POST": lambda: ([], True),
    "X-Request-ID": lambda: ([f"X-Request-ID: {uuid.uuid4()}"], False),
    "varying headers": lambda: (
        [f"X-Header-{number}: {uuid.uuid4()}é" for number in random.sample(range(20), random.randrange(10))],
        False,
    ),
    "Connection: close": lambda: (["Connection: close"], False),
}


def list_cases(population):
    """Return, by name, a method of the clients and a function that draws its keyword arguments."""
    users, items = (
        itertools.cycle(map(str, sample_users(count, 200_000, seed=0).tolist()))
        for count in (population.user_count, population.item_count)
    )

    def draw_items(count):
        return list(itertools.islice(items, count))

    def draw_filter(name):
        return format_options(None, FILTERS[name]())

    user_options = {
        "200 items": dict,
        "count=20": lambda: {"count": 20},
        "count=1000": lambda: {"count": 1000},
        "unknown user": lambda: {"user_id": f"新-{next(users)}"},
        "sources=u2i2i": lambda: {"sources": ["u2i2i"]},
        "exclude_seen=false": lambda: {"exclude_seen": False},
        "scenario": lambda: {"scenario": "feed"},
        **{f"{count} seed_items": lambda count=count: {"seed_items": draw_items(count)} for count in (5, 256)},
        **{f"{count} exclude_items": lambda count=count: {"exclude_items": draw_items(count)} for count in (20, 4096)},
        "4096 excluded UUIDs": lambda: {"exclude_items": [random.randbytes(18).hex() for _ in range(4096)]},
        **{f"filter: {name}": lambda name=name: draw_filter(name) for name in FILTERS},
    }
    return {
        **{
            name: ("recommend", lambda draw=draw: {"user_id": next(users)} | draw())
            for name, draw in user_options.items()
        },
        "batch of 100": ("recommend_batch", lambda: {"user_ids": list(itertools.islice(users, 100))}),
        "20 similar items": ("get_similar_items", lambda: {"item_id": next(items), "count": 20}),
        "200 similar items": ("get_similar_items", lambda: {"item_id": next(items)}),
        "similar items, filtered": ("get_similar_items", lambda: {"item_id": next(items)} | draw_filter("half")),
        "20 similar users": ("get_similar_users", lambda: {"user_id": next(users), "count": 20}),
        "200 similar users": ("get_similar_users", lambda: {"user_id": next(users), "count": 200}),
        "explain": ("explain", lambda: {"user_id": next(users)}),
    }


def encode_call(method, arguments, headers=(), is_post=False):
    headers = [f"Authorization: Bearer {API_KEY}", *headers]
    if is_post or arguments.keys() & {"seed_items", "exclude_items", "user_ids"}:
        return encode_request(PATHS[method], "POST", json.dumps(arguments).encode(), headers)
    query = {
        option: [f"{name}:{element}" for name in value for element in np.ravel(value[name])]
        if isinstance(value, dict)
        else json.dumps(value)
        if isinstance(value, bool)
        else value
        for option, value in arguments.items()
    }
    return encode_request(f"{PATHS[method]}?{urlencode(query, doseq=True)}", headers=headers)


class Callers:
    """Each method returns CPU-µs per call."""

    def __init__(self, cluster, ca_file, seconds):
        self._cluster, self._ca_file, self._seconds = cluster, ca_file, seconds

    def measure_server(self, method, calls, draw_style=tuple):
        messages = [[] for _ in self._cluster.endpoints]
        for arguments in calls:
            slot = compute_slot(arguments.get("user_id", str(random.random())).encode())
            messages[slot * len(messages) // SLOT_COUNT].append(encode_call(method, arguments, *draw_style()).decode())
        initial_seconds = measure_cpu_seconds(self._cluster)["request"]
        call_count, _ = self._run_go(method, messages=messages)
        return 1e6 * (measure_cpu_seconds(self._cluster)["request"] - initial_seconds) / call_count

    def measure_go(self, method, calls):
        if method == "explain":
            return float("nan")
        call_count, cpu_seconds = self._run_go(method, calls=calls)
        return 1e6 * cpu_seconds / call_count

    def measure_blocking(self, caller, method, calls):
        started_at, call_count = time.process_time(), 0
        for arguments in self._repeat_calls(calls):
            getattr(caller, method)(**arguments)
            call_count += 1
        return 1e6 * (time.process_time() - started_at) / call_count

    async def measure_async(self, method, calls):
        async def send_calls():
            return sum([bool(await getattr(client, method)(**arguments)) for arguments in repeated_calls])

        async with self.connect(AsyncClient) as client:
            started_at, repeated_calls = time.process_time(), self._repeat_calls(calls)
            call_count = sum(await asyncio.gather(*(send_calls() for _ in range(self._get_concurrency(method)))))
            return 1e6 * (time.process_time() - started_at) / call_count

    def connect(self, client_type, endpoints=None):
        return client_type(endpoints or self._cluster.endpoints, api_key=API_KEY, ca_file=self._ca_file, timeout=300)

    def _repeat_calls(self, calls):
        deadline = time.monotonic() + self._seconds
        return itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.cycle(calls))

    def _get_concurrency(self, method):
        return 4 if method in ("recommend_batch", "explain") else 32

    def _run_go(self, method, **fields):
        job = {"endpoints": self._cluster.endpoints, "key": API_KEY, "seconds": self._seconds, "method": method}
        job |= {"concurrency": self._get_concurrency(method), **fields}
        environment = os.environ | {"GOMAXPROCS": "2", "SSL_CERT_FILE": str(self._ca_file or "")}
        return map(
            float, subprocess.check_output(GO_LOAD_PATH, input=json.dumps(job).encode(), env=environment).split()
        )


@contextlib.contextmanager
def start_callers(population, directory, seconds, has_tls):
    build_cluster(population, CONFIG, directory, **LAYOUT)
    with copy_cluster(directory) as copy_directory:
        write_credentials(copy_directory / "tls", ["127.0.0.1"])
        files = TlsFiles.from_directory(copy_directory / "tls")
        security = {"tls_certificate": str(files.certificate), "tls_key": str(files.key)} if has_tls else {}
        config = CONFIG | {"security": security | {"api_keys": {"admin": [API_KEY]}}}
        with LocalCluster(copy_directory, config, **LAYOUT) as cluster:
            callers = Callers(cluster, files.authority if has_tls else None, seconds)
            for endpoint in cluster.endpoints:
                with callers.connect(Client, endpoint) as client:
                    wait_until(lambda: not client.recommend(0).pool_degraded, f"{endpoint} to answer", 300)
            yield callers


def measure_graph(population, directory, seconds, has_tls, patterns):
    with start_callers(population, directory, seconds, has_tls) as callers, callers.connect(Client) as client:
        recommender = Recommender.fit(directory / "log", {"scenarios": CONFIG["scenarios"]}, on_progress=None)
        for items in generate_catalog(pa.array(np.arange(population.item_count))):
            client.upsert_items(items)
            recommender.upsert_items(items)
        time.sleep(2)  # A server that is still applying them then reports its lag.
        print(f"| {population.node_count:,} nodes | Server | Ratio | Go | AsyncClient | Client | Recommender |")
        plain_cost = None
        for name, (method, draw_arguments) in list_cases(population).items():
            if plain_cost and patterns and not any(pattern in name for pattern in patterns):
                continue
            calls = [draw_arguments() for _ in range(10_000 // (1 + len(str(draw_arguments())) // 1000))]
            if not plain_cost:
                callers.measure_server(method, calls)  # Warms the servers' caches.
            cost = callers.measure_server(method, calls)
            costs = [callers.measure_go(method, calls), asyncio.run(callers.measure_async(method, calls))]
            costs += [callers.measure_blocking(caller, method, calls) for caller in (client, recommender)]
            styles, plain_cost = {} if plain_cost else HTTP_STYLES, plain_cost or cost
            print(
                f"| {name} | {cost:.0f} | {cost / plain_cost:.1f} |", *(f"{other:.0f} |" for other in costs), flush=True
            )
            for style, draw_style in styles.items():
                cost = callers.measure_server(method, calls, draw_style)
                print(f"| The same, {style} | {cost:.0f} | {cost / plain_cost:.1f} | | | | |", flush=True)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", "node_counts", multiple=True, default=[50_000, 2_000_000], help="Repeatable.")
@click.option("--case", "patterns", multiple=True, help="Besides the plain GET, only names with this. Repeatable.")
@click.option("--seconds", default=1.0, help="For each figure.")
@click.option("--tls", is_flag=True)
@click.option("--directory", required=True, type=Path, help="Keeps the clusters for later runs.")
def main(node_counts, patterns, seconds, tls, directory):
    command = ["go", "build", "-buildvcs=false", "-o", GO_LOAD_PATH]
    subprocess.run(command, cwd=Path(__file__).with_name("go_load"), check=True)
    for node_count in node_counts:
        measure_graph(Population(node_count), directory / str(node_count), seconds, tls, patterns)


if __name__ == "__main__":
    main()
