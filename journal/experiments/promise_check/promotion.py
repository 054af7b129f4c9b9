"""Promotes a chain of followers under faults, with events, hides, attributes, deletions and feedback in flight.

Usage: `PYTHONPATH=. python journal/experiments/promise_check/promotion.py DIRECTORY SEED planned,forced,...`.
Every response lists all of the 60 items that aren't excluded, so it shows each hide, impression and dislike.
"""

import asyncio
import contextlib
import itertools
import json
import math
import random
import signal
import sys
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

import aiohttp

from coengage import AsyncClient, CoengageError
from tests.support.cluster import LocalCluster, run_cli
from tests.support.slow_link import SlowLink

KEY = "admin-key-0123456789abcdef"
ITEMS = [f"video-{number}" for number in range(60)]
HIDEABLE_ITEMS, FEEDBACK_ITEMS = ITEMS[:10], ITEMS[10:]
MAX_LAG, TIMEOUT = 1.0, 180
CONFIG = {
    "events": {
        "weights": {"click": 1, "note": 0, "impression": 0, "dislike": -1},
        "seen_durations": {"impression": "1h"},
    },
    "ranking": {"tune": False},
    "serving": {"processes": 1},
}


@dataclass
class Write:
    value: object
    start: float
    end: float = math.inf
    may_be_lost: bool = False


@dataclass
class Read:
    cluster: str
    user_id: str
    start: float
    end: float
    version: int
    is_degraded: bool
    items: set


def list_allowed_values(writes, start, end, initial_value):
    """Return the values that a register may have for a read, whose writes are sequential."""
    values = {initial_value}
    for write in writes:
        if write.end < start - MAX_LAG and not write.may_be_lost:
            values = {write.value}
        elif write.start < end:
            values.add(write.value)
    return values


class Run:
    def __init__(self, seed, session):
        self.random, self.session = random.Random(seed), session
        self.registers, self.reads, self.counts, self.violations = defaultdict(list), [], Counter(), defaultdict(list)
        self.notes, self.users, self.numbers = {}, [], itertools.count()
        self.forced_at = {}  # By the name of the old primary, whose later reads promise nothing.
        self.is_stopping = False

    def record_case(self, name, is_valid, details):
        self.counts[name] += 1
        if not is_valid:
            self.violations[name].append(details)

    async def write_registers(self, values, call):
        start = time.time()
        writes = {key: Write(value, start) for key, value in values.items()}
        for key, write in writes.items():
            self.registers[key].append(write)
        await call
        for write in writes.values():
            write.end = time.time()

    async def toggle_item(self, item_id):
        for is_hidden in itertools.takewhile(lambda _: not self.is_stopping, itertools.cycle([True, False])):
            call = self.client.hide_items if is_hidden else self.client.unhide_items
            await self.write_registers({item_id: is_hidden}, call([item_id]))
            await asyncio.sleep(self.random.uniform(0, 4))

    async def set_attributes(self):
        while not self.is_stopping:
            item_id, name = self.random.choice(ITEMS), self.random.choice(["color", "size"])
            value = self.random.choice([None, "a", "b", "c"])
            call = self.client.upsert_items([{"item_id": item_id, name: value}])
            await self.write_registers({("attribute", item_id, name): value}, call)
            await asyncio.sleep(0.1)

    async def send_feedback(self):
        while not self.is_stopping:
            self.users.append(user_id := f"viewer-{next(self.numbers)}")
            item_ids = self.random.sample(FEEDBACK_ITEMS, 12)
            for index in range(0, 12, 3):
                types = zip(item_ids[index : index + 3], ["impression", "impression", "dislike"], strict=True)
                events = [{"user_id": user_id, "item_id": item_id, "event_type": name} for item_id, name in types]
                values = {(user_id, event["item_id"]): True for event in events}
                await self.write_registers(values, self.client.send_events(events))
                await asyncio.sleep(self.random.choice([0, 0.1, 1.5]))
                if self.random.random() < 0.3:
                    values = {(user_id, item_id): False for item_id in item_ids[: index + 3]}
                    await self.write_registers(values, self.client.delete_users([user_id]))
                    await asyncio.sleep(self.random.choice([0.01, 1.5]))

    async def send_plain(self, path, cluster=None, headers=None, **options):
        cluster = cluster or self.random.choice(self.clusters)
        url, method = self.random.choice(cluster.endpoints) + path, "POST" if "json" in options else "GET"
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with self.session.request(method, url, headers=headers, **options) as response:
                self.record_case("statuses", response.status in (200, 503), (path, response.status))
                if response.status == 200:
                    return cluster.name, await response.json()
        return cluster.name, None

    async def send_note(self, has_id):
        """An event with a write ID is sent until it has three acknowledgements, from any cluster."""
        item_id = f"{'identified' if has_id else 'plain'}-{next(self.numbers)}"
        event = {"user_id": "writer", "item_id": item_id, "event_type": "note"}
        write_id = f"{int(1000 * (time.time() + 600)):015d}-{self.random.getrandbits(64):016x}"
        headers, count = {"Coengage-Write-ID": write_id} if has_id else None, 0
        while count < (3 if has_id else 1):
            start = time.time()
            name, body = await self.send_plain("/v1/events", headers=headers, json=[event])
            if body:
                self.notes.setdefault(item_id, Write(name, start, time.time()))
            count += bool(body) or not has_id
            await asyncio.sleep(self.random.random() if has_id else 0)

    def choose_user(self):
        return self.users[-int(len(self.users) ** self.random.random())]

    async def read_plain(self):
        user_id, start = self.choose_user(), time.time()
        name, body = await self.send_plain("/v1/recommendations", params={"user_id": user_id})
        if body:
            fields = body["version"], body["pool_degraded"], set(body["items"])
            self.reads.append(Read(name, user_id, start, time.time(), *fields))

    async def read_library(self):
        user_id, start = self.choose_user(), time.time()
        body = await self.client.recommend(user_id)
        self.reads.append(Read("library", user_id, start, time.time(), body.version, body.pool_degraded, {*body.items}))

    async def repeat_call(self, tasks, call, rate):
        while not self.is_stopping:
            await asyncio.sleep(1 / rate)
            tasks.create_task(call())

    def start_clients(self, tasks, rates):
        writers = [*map(self.toggle_item, HIDEABLE_ITEMS), *(self.send_feedback() for _ in range(6))]
        rates = rates | {self.read_plain: 150, self.read_library: 30}
        for call in (*writers, self.set_attributes(), *(self.repeat_call(tasks, *entry) for entry in rates.items())):
            tasks.create_task(call)

    def print_results(self):
        print("RESULT", dict(self.counts), flush=True)
        for name, cases in self.violations.items():
            print("VIOLATIONS", name, len(cases), *cases[:: max(len(cases) // 6, 1)], sep="\n  ", flush=True)
        self.violations.clear()

    async def inject_fault(self, primary, follower, links):
        cluster = self.random.choice([primary, follower])
        role = self.random.choice(["server", "server", "storage", "controller", "link"])
        is_pause, duration = self.random.random() < 0.5, self.random.choice([0.5, 2, 7])
        if role == "link":
            print(f"{time.time():.2f} cut the links for {duration} s", flush=True)
            cut_links(links, True)
            await asyncio.sleep(duration)
            cut_links(links, False)
            return
        name = self.random.choice(cluster.get_nodes(role))["name"]
        print(f"{time.time():.2f} {'pause' if is_pause else 'kill'} {cluster.name} {name} {duration} s", flush=True)
        with contextlib.suppress(ProcessLookupError):
            cluster.signal_node(name, signal.SIGSTOP if is_pause else signal.SIGKILL)
            await asyncio.sleep(duration)
            cluster.signal_node(name, signal.SIGCONT)

    async def wait_for_status(self, cluster, predicate):
        async with asyncio.timeout(TIMEOUT):
            while not ((status := (await self.send_plain("/v1/status", cluster))[1]) and predicate(status)):
                await asyncio.sleep(0.3)
        return status

    async def promote_follower(self, primary, follower, links, is_forced):
        for cluster in (follower, primary, follower):
            await self.send_build(cluster)
            await self.inject_fault(primary, follower, links)
            await asyncio.sleep(4)
        if is_forced:
            cut_links(links, True)
            await asyncio.sleep(self.random.uniform(0, 3))
            self.forced_at[primary.name] = time.time()
        arguments = (
            "promote",
            *["--force"] * is_forced,
            "--url",
            ",".join(follower.endpoints),
            "--api-key",
            KEY,
            "--json",
        )
        while True:
            print(f"{time.time():.2f} promote, {is_forced=}", flush=True)
            command = asyncio.create_task(asyncio.to_thread(run_cli, *arguments))
            if not is_forced:
                await self.wait_for_status(follower, lambda status: status["site"]["min_version"])
                await asyncio.sleep(self.random.uniform(0, 3))
                await self.inject_fault(primary, follower, links)
            result = await command
            print(f"{time.time():.2f}", result.stdout.replace("\n", ""), result.stderr, flush=True)
            if result.returncode == 0:
                break
        await asyncio.sleep(3)
        cut_links(links, False)
        await self.wait_for_status(follower, lambda status: status["site"]["follow"]["phase"] == "promoted")
        if is_forced:
            copied_until, fenced_at = json.loads(result.stdout)["copied_until"], time.time()
            for write in itertools.chain(self.notes.values(), *self.registers.values()):
                write.may_be_lost |= write.end > copied_until and write.start < fenced_at
        await asyncio.sleep(4)
        await self.send_build(follower)
        await asyncio.sleep(6)

    async def send_build(self, cluster):
        with contextlib.suppress(CoengageError):
            async with AsyncClient(cluster.url, api_key=KEY) as client:
                await client.send_request("POST", "/v1/builds", b"{}")

    async def run_round(self, primary, follower, links, is_forced):
        self.clusters, self.is_stopping = [primary, follower], False
        await self.wait_for_status(follower, lambda status: status["version"] and not status["pool_degraded"])
        async with AsyncClient(primary.endpoints + follower.endpoints, api_key=KEY, timeout=TIMEOUT) as self.client:
            await self.client.get_status()
            async with asyncio.TaskGroup() as tasks:
                self.start_clients(tasks, {lambda: self.send_note(True): 4, lambda: self.send_note(False): 20})
                await self.promote_follower(primary, follower, links, is_forced)
                self.is_stopping = True
        await self.check_log(primary, follower, is_forced)
        self.check_reads()

    async def check_log(self, primary, follower, is_forced):
        async with (
            AsyncClient(follower.endpoints, api_key=KEY, timeout=TIMEOUT) as client,
            AsyncClient(primary.url, api_key=KEY, timeout=TIMEOUT) as old_client,
        ):
            saved, old_saved = await count_items(client, "writer"), await count_items(old_client, "writer")
            first_end = min(write.end for write in self.notes.values() if write.value == follower.name)
            for item_id, write in list(self.notes.items()):
                is_kept = write.may_be_lost and saved[item_id] == 0 and old_saved[item_id] == 1
                self.record_case("saved_once", saved[item_id] == 1 or is_kept, (item_id, write, saved[item_id]))
                if is_kept:
                    self.counts["only_on_old_primary"] += bool(self.notes.pop(item_id))
                if write.value == primary.name and not is_forced:
                    self.record_case("one_primary", write.start < first_end, (item_id, write))
            hidden = set(await client.list_hidden_items())
            attributes = {item_id: (await client.get_item(item_id)).attributes for item_id in ITEMS}
            events = {user_id: await count_items(client, user_id) for user_id in self.users}
        for key, writes in self.registers.items():
            if key in ITEMS:
                name, value, initial_value = "final_hides", key in hidden, False
            elif key[0] == "attribute":
                name, value, initial_value = (
                    "final_attributes",
                    next(iter(attributes[key[1]].get(key[2], [])), None),
                    None,
                )
            else:
                name, value, initial_value = "final_feedback", key[1] in events[key[0]], False
            allowed = list_allowed_values(writes, time.time() + MAX_LAG, math.inf, initial_value)
            self.record_case(name, value in allowed, (key, value, writes[-3:]))

    def check_reads(self):
        reads, self.reads = self.reads, []
        for read in reads:
            self.counts[f"reads of {read.cluster}"] += 1
            self.counts[f"flagged reads of {read.cluster}"] += read.is_degraded
            if read.is_degraded or read.start > self.forced_at.get(read.cluster, math.inf):
                continue
            for item_id in ITEMS:
                writes = self.registers.get(item_id if item_id in HIDEABLE_ITEMS else (read.user_id, item_id), [])
                is_excluded = item_id not in read.items
                is_valid = is_excluded in list_allowed_values(writes, read.start, read.end, False)
                name = "hides" if item_id in HIDEABLE_ITEMS else "feedback" if writes else "other_items"
                earlier = [write for write in writes if write.start < read.end][-2:]
                self.record_case(name, is_valid, (read.cluster, read.user_id, item_id, read.start, read.end, earlier))
        for name in {read.cluster for read in reads}:
            selected = [read for read in reads if read.cluster == name]
            times = [(read.start, False, read.version) for read in selected]
            highest = 0
            for at, is_end, version in sorted(times + [(read.end, True, read.version) for read in selected]):
                highest = max(highest, version * is_end)
                self.record_case("monotonic_versions", is_end or version >= highest, (name, at, version, highest))


def cut_links(links, is_cut):
    for link in links:
        link.is_cut = is_cut


async def count_items(client, user_id):
    counts, page = Counter(), {"next_offset": 0}
    while page["next_offset"] is not None:
        body = json.dumps({"user_id": user_id, "after_offset": page["next_offset"]}).encode()
        page = json.loads(await client.send_request("POST", "/v1/users/export", body))
        counts.update(event["item_id"] for event in page["events"])
    return counts


def create_cluster(directory, index, links=()):
    config = CONFIG | {"security": {"api_keys": {"admin": [KEY]}} | ({"follow_api_key": KEY} if links else {})}
    config |= {"log": {"follow": ",".join(link.url for link in links)}} if links else {}
    sizes = {"shards": 2, "replicas": 2} if index % 2 == 0 else {"shards": 3, "replicas": 1}
    cluster = LocalCluster(directory / f"cluster-{index}", config, storage_nodes=3 - index % 2 * 2, workers=1, **sizes)
    cluster.name = f"cluster-{index}"
    return cluster


async def build_first_version(client):
    generator = random.Random(0)
    pairs = [(f"user-{user}", item_id) for user in range(200) for item_id in generator.sample(ITEMS, 6)]
    await client.send_events([{"user_id": user_id, "item_id": item_id} for user_id, item_id in pairs], backfill=True)
    await client.build()


async def run_promotions(directory, seed, modes):
    headers = {"Authorization": f"Bearer {KEY}"}
    async with aiohttp.ClientSession(headers=headers, timeout=aiohttp.ClientTimeout(10)) as session:
        run = Run(seed, session)
        with contextlib.ExitStack() as stack:
            primary = stack.enter_context(create_cluster(directory, 0))
            async with AsyncClient(primary.endpoints, api_key=KEY, timeout=TIMEOUT) as client:
                await build_first_version(client)
            for index, mode in enumerate(modes, 1):
                links = [stack.enter_context(SlowLink(url)) for url in primary.endpoints]
                follower = await asyncio.to_thread(stack.enter_context, create_cluster(directory, index, links))
                await run.run_round(primary, follower, links, mode == "forced")
                run.print_results()
                await asyncio.to_thread(primary.stop)
                primary = follower


if __name__ == "__main__":
    asyncio.run(run_promotions(Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3].split(",")))
