"""The Python clients' CPU cost."""

import asyncio
import random
import tempfile
import time
from pathlib import Path

import aiohttp
import click
import msgspec

from coengage import AsyncClient, Client
from coengage.cli.local_cluster.supervisor import LocalClusterOptions, run_local_cluster
from coengage.core.results import Recommendations
from coengage.evaluation.synthetic import Population
from coengage.events.timestamps import get_time_ms

POPULATION = Population(node_count=50_000, string_ids=True)
CONCURRENCY = 64
REQUEST_COUNT = 19_200
REPEAT_COUNT = 3


def draw_user_id():
    return f"user-{int(POPULATION.user_count * random.random() ** 3)}"


async def measure_requests_per_cpu_second(recommend):
    async def send_requests():
        for _ in range(REQUEST_COUNT // CONCURRENCY):
            assert len((await recommend(draw_user_id())).items) == 200

    started_at = time.process_time()
    await asyncio.gather(*(send_requests() for _ in range(CONCURRENCY)))
    return REQUEST_COUNT / (time.process_time() - started_at)


async def compare_async_clients(endpoints):
    async def recommend_with_aiohttp(user_id):
        async with session.get(f"{random.choice(endpoints)}/v1/recommendations?user_id={user_id}") as response:
            return msgspec.json.decode(await response.read(), type=Recommendations)

    async with AsyncClient(endpoints) as client, aiohttp.ClientSession() as session:
        for name, recommend in [("AsyncClient", client.recommend), ("aiohttp", recommend_with_aiohttp)] * REPEAT_COUNT:
            print(f"{name}: {await measure_requests_per_cpu_second(recommend):.0f} requests per CPU-second")


def measure_blocking_client(client, request_count=2000):
    started_at, cpu_started_at = time.monotonic(), time.process_time()
    for _ in range(request_count):
        client.recommend(draw_user_id())
    rate = request_count / (time.process_time() - cpu_started_at)
    milliseconds = 1000 * (time.monotonic() - started_at) / request_count
    print(f"Client: {rate:.0f} requests per CPU-second, {milliseconds:.2f} ms each")


@click.command(context_settings={"show_default": True})
@click.option("--port", default=8400, help="The first port of the temporary cluster.")
def main(port):
    with (
        tempfile.TemporaryDirectory() as directory,
        run_local_cluster(LocalClusterOptions(Path(directory), port)) as cluster,
        Client(cluster.endpoints) as client,
    ):
        client.send_events(POPULATION.generate_chunk(0, get_time_ms()), backfill=True)
        client.build()
        asyncio.run(compare_async_clients(cluster.endpoints))
        for _ in range(REPEAT_COUNT):
            measure_blocking_client(client)


if __name__ == "__main__":
    main()
