"""The cost of each way to request recommendations, on the default cluster of `coengage up`. It needs wrk.

The clients are closed-loop, and there is no ingest. The CPU time is that of all the cluster's processes.
"""

import functools
import json
import random
import subprocess
import tempfile
import time
import uuid
from pathlib import Path
from urllib.parse import quote

import click
import numpy as np
import pyarrow as pa

from benchmarks.request_load import sample_user_ids
from benchmarks.support.catalog import FILTERS, generate_catalog
from benchmarks.support.cluster_setup import build_cluster, copy_cluster, measure_cpu_seconds, start_loaded_cluster
from coengage import Client
from coengage.evaluation.synthetic import Population
from coengage.transport.credentials import write_credentials
from coengage.transport.security import TlsFiles
from tests.support.cluster import LocalCluster
from tests.support.http_socket import encode_request
from tests.support.waiting import wait_until

PATH = "/v1/recommendations"
API_KEY = "benchmark-0123456789abcdef"
HEADERS = [f"Authorization: Bearer {API_KEY}"]
BATCH_SIZE = 100
WRK_SCRIPT = """
local requests, index = {}, 0
function init(arguments)
  for message in io.open(arguments[1]):read("*a"):gmatch("[^|]+") do requests[#requests + 1] = message end
end
function request()
  index = index % #requests + 1
  return requests[index]
end
function done(summary, latency)
  print(summary.requests - summary.errors.status, latency:percentile(50), latency:percentile(99))
end
"""


def encode_get(user_id, query="", headers=()):
    return encode_request(f"{PATH}?user_id={user_id}{query}", headers=[*HEADERS, *headers])


def encode_post(path=PATH, **body):
    return encode_request(path, "POST", json.dumps(body).encode(), [*HEADERS, "Content-Type: application/json"])


def sample_ids(count):
    return [str(random.randrange(100_000)) for _ in range(count)]


def encode_filtered_get(name, user_id):
    terms = [
        f"&{option}={attribute}:{value}"
        for option, attributes in FILTERS[name]().items()
        for attribute, values in attributes.items()
        for value in np.ravel(values)
    ]
    return encode_get(user_id, "".join(terms))


STYLES = {
    "get": encode_get,
    "count-1000": lambda user_id: encode_get(user_id, "&count=1000"),
    "varying-count": lambda user_id: encode_get(user_id, f"&count={random.randint(150, 250)}"),
    "post": lambda user_id: encode_post(user_id=user_id, count=200),
    "exclusions": lambda user_id: encode_post(user_id=user_id, exclude_items=sample_ids(20)),
    "seeds": lambda _: encode_post(seed_items=sample_ids(5)),
    "unknown": lambda user_id: encode_get(f"new-{user_id}"),
    "non-ascii": lambda user_id: encode_get(
        quote(f"新-{user_id}")
    ),  # The graph lacks these users: compare with "unknown".
    "request-id": lambda user_id: encode_get(user_id, headers=[f"X-Request-ID: {uuid.uuid4()}"]),
    "close": lambda user_id: encode_get(user_id, headers=["Connection: close"]),
    **{f"filter-{name}": functools.partial(encode_filtered_get, name) for name in FILTERS},
    "filter-half-post": lambda user_id: encode_post(user_id=user_id, **FILTERS["half"]()),
    "batch": lambda _: encode_post(f"{PATH}/batch", user_ids=sample_ids(BATCH_SIZE)),
}


def measure_style(cluster, user_ids, style, connection_count, seconds):
    """Return one line of results. `connection_count` is per server."""
    with tempfile.TemporaryDirectory() as directory:
        script_path, requests_path = Path(directory, "script.lua"), Path(directory, "requests")
        script_path.write_text(WRK_SCRIPT)
        requests_path.write_bytes(b"|".join(map(STYLES[style], user_ids)))
        command = ["wrk", "-t1", f"-c{connection_count}", f"-d{seconds}", "-s", script_path]
        initial_cpu_seconds = measure_cpu_seconds(cluster)
        processes = [
            subprocess.Popen([*command, url, "--", requests_path], stdout=subprocess.PIPE) for url in cluster.endpoints
        ]
        results = [map(int, process.communicate()[0].splitlines()[-1].split()) for process in processes]
        cpu_seconds = (measure_cpu_seconds(cluster) - initial_cpu_seconds).total()
    counts, medians, p99s = zip(*results, strict=True)
    list_count = sum(counts) * (BATCH_SIZE if style == "batch" else 1)
    return (
        f"{style:>14} {connection_count:>5} {list_count / seconds:>7.0f} "
        f"{max(medians) / 1000:>5.1f}/{max(p99s) / 1000:<5.1f} {list_count / cpu_seconds:>6.0f}"
    )


def wait_until_serving(cluster, ca_file):
    for endpoint in cluster.endpoints:
        with Client(endpoint, api_key=API_KEY, ca_file=ca_file, timeout=120) as client:
            wait_until(lambda: not client.recommend(0).pool_degraded, f"{endpoint} to answer")


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", default=1_000_000)
@click.option("--shards", default=2)
@click.option("--replicas", default=2)
@click.option("--style", "styles", type=click.Choice(list(STYLES)), multiple=True, default=list(STYLES))
@click.option("--connections", "connection_counts", multiple=True, default=[64], help="Per server. Repeatable.")
@click.option("--seconds", default=4)
@click.option("--tls", is_flag=True, help="Use TLS and an API key.")
@click.option("--directory", required=True, type=Path, help="Keeps the cluster for later runs.")
def main(nodes, shards, replicas, styles, connection_counts, seconds, tls, directory):
    population, options = Population(nodes), {"workers": 2, "shards": shards, "replicas": replicas}
    user_ids = sample_user_ids(population, 20_000, seed=0)

    def measure_styles(cluster, ca_file=None):
        if any(style.startswith("filter") for style in styles):
            with Client(cluster.endpoints, api_key=API_KEY, ca_file=ca_file, timeout=120) as client:
                for items in generate_catalog(pa.array(np.arange(population.item_count))):
                    client.upsert_items(items)
            time.sleep(2)  # A server that is still applying them then reports its lag.
        wait_until_serving(cluster, ca_file)
        print("style, connections per server, lists/s, p50/p99 ms, lists per CPU-second")
        for style in styles:
            for count in connection_counts:
                print(measure_style(cluster, user_ids, style, count, seconds), flush=True)

    if not tls:
        with start_loaded_cluster(population, {}, directory=directory, **options) as (cluster, _):
            return measure_styles(cluster)
    build_cluster(population, {}, directory, **options)
    with copy_cluster(directory) as directory:
        write_credentials(directory / "tls", ["127.0.0.1"])
        files = TlsFiles.from_directory(directory / "tls")
        paths = {"tls_certificate": str(files.certificate), "tls_key": str(files.key)}
        with LocalCluster(directory, {"security": paths | {"api_keys": {"admin": [API_KEY]}}}, **options) as cluster:
            return measure_styles(cluster, files.authority)


if __name__ == "__main__":
    main()
