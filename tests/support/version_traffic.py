"""Events of disjoint user groups, and clients that check the versions and items of their responses.

New items shift the indexes of all others, so a response that mixed two versions would list another group's items.
"""

import contextlib
import itertools
import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import httpx

from coengage import Client

GROUP_COUNT = 10


def generate_group_events(generation):
    """Return events of new users, on new items and on those of generation 0."""
    generator = random.Random(generation)
    return [
        {"user_id": f"user-{group}-{generation}-{user}", "item_id": f"item-{group}-{item % 2 * generation}-{item}"}
        for group in range(GROUP_COUNT)
        for user in range(20)
        for item in generator.sample(range(30), 6)
    ]


def check_group_items(items, group):
    assert items and all(item.startswith(f"item-{group}-") for item in items), (group, items)


@contextlib.contextmanager
def repeat_in_threads(*functions, interval=0.01):
    """Call each function with 0, 1, ... in its own thread. Its first exception is raised on exit."""
    stopped = threading.Event()

    def repeat_function(function):
        for index in itertools.count():
            function(index)
            if stopped.wait(interval):
                return

    with ThreadPoolExecutor(len(functions)) as pool:
        futures = [pool.submit(repeat_function, function) for function in functions]
        try:
            yield
        finally:
            stopped.set()
        for future in futures:
            future.result()


@contextlib.contextmanager
def check_requests(endpoints):
    """Require that no library request fails and no plain HTTP client goes backward.

    Yields the counts of the plain client's responses by status, or by cause for a 503.
    """
    statuses, highest_version = Counter(), 0

    def send_plain_request(index):
        nonlocal highest_version
        parameters = {"user_id": f"user-{index % GROUP_COUNT}-0-0", "sources": "u2i2i"}
        try:
            response = http.get(f"{endpoints[index % len(endpoints)]}/v1/recommendations", params=parameters)
        except httpx.TransportError:
            statuses["no response"] += 1
            return
        if response.status_code == 503:
            statuses[response.json()["detail"]] += 1
        else:
            statuses[response.status_code] += 1
            body = response.raise_for_status().json()
            assert body["version"] >= highest_version
            highest_version = body["version"]
            check_group_items(body["items"], index % GROUP_COUNT)

    def send_library_request(index):
        group = index % GROUP_COUNT
        check_group_items(client.recommend(f"user-{group}-0-0", sources=["u2i2i"]).items, group)

    with (
        httpx.Client(timeout=2, trust_env=False) as http,
        Client(endpoints) as client,
        repeat_in_threads(send_plain_request, send_library_request),
    ):
        yield statuses
    assert statuses[200] > 0
