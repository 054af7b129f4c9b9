"""Ingest, requests, directives, builds and rollbacks against a new cluster that uses one of `dataset.CONFIGS`."""

import asyncio
import contextlib
import functools
import gzip
import itertools
import random
import time
from collections import defaultdict

import aiohttp

from coengage import AsyncClient
from tests.faults import dataset
from tests.faults.checker import GRAPH_FIELDS
from tests.faults.history import Operation
from tests.faults.recorder import Recorder, create_trace_config, read_time
from tests.faults.routes import RECOMMENDATIONS, create_get, create_post, list_u2i2i_reads, summarize_response

BUILD_TIMEOUT = 600  # The first build compiles kernels.
_RETRY_DELAY = 0.1
_HEDGE_DELAY = 0.4
_MAX_RECORDER_LAG = 0.1
_RACE_DELAY = 0.5  # Exceeds the time within which writes may be reordered.
_RACE_TIMEOUT = 30  # Outlasts a pause.
_OBSERVATION_SECONDS = 3  # A state lasts this long, so that reads must reflect it.


def _create_directive(action, item):
    """Return the kind, key, path and body of a write."""
    return action, item, f"/v1/items/{action}", {"item_ids": [f"hideable-{item}"]}


def _create_stock_update(item, countries):
    is_stocked = "DE" in (countries or ())
    row = {"item_id": f"hideable-{item}", "country": countries, "sold_out": not is_stocked}
    return "stock" if is_stocked else "unstock", item, "/v1/items", [row]


class Workload:
    """Batches and live events are numbered from `first_index`."""

    recent_batch_count = 400  # Spans the history window, and several versions.

    def __init__(self, recorder, client, endpoints, config, seed, first_index=0):
        self._recorder, self._client, self._endpoints, self._config = recorder, client, endpoints, config
        self._random = random.Random(seed)
        self._first_index, self._batch_indexes = first_index, itertools.count(first_index)
        self._saved_batches, self._abandoned_batches, self._live_indexes = [], [], []
        self._deletable_batches, self._retried_batches, self._deleted_batches = [], [], []
        self._completed_request_id = 0
        self._is_stopping = self._has_rolled_back = self._has_retracted = False
        self._dated_indexes, self._list_indexes = [], itertools.count()
        self._write_locks = defaultdict(asyncio.Lock)  # By the function that `_repeat_write` calls.

    @contextlib.asynccontextmanager
    async def run_clients(self):
        """Load the cluster while the context is open. On exit, the cluster must be healthy."""
        if self._config.ranking.tune:
            await self._write_until_saved(
                "filler", 0, "/v1/events?backfill=true", dataset.generate_filler_events(), timeout=60
            )
        await self._write_base_events(0)
        await self._write_directive("hide", dataset.HIDEABLE_ITEM_COUNT - 1)  # It must outlast the log's retention.
        await self._write_stock(0, "DE")  # So must this.
        sellers = [
            {"item_id": f"hideable-{item}", "seller": dataset.get_seller(item)}
            for item in range(dataset.RACED_ITEMS.stop)
        ]
        await self._write_until_saved("sellers", 0, "/v1/items", sellers)
        async with asyncio.TaskGroup() as readers:
            probes = (self._read_status, self._read_readiness)
            loops = [readers.create_task(self._repeat_request(readers, read, 4)) for read in probes]
            await self._build_version()
            await self._write_library_batch(0)  # The first call imports PyArrow, which blocks the event loop.
            rates = {self._read_library: 50, self._read_graph: 60, self._read_recent_batch: 20}
            rates |= {self._read_pool: 20, self._read_hideable_items: 15, self._read_deleted_user: 20}
            rates |= {self._read_pool_as_visitor: 4, self._read_stocked_items: 12}
            rates |= {self._read_with_option: 6, self._read_live_list: 3, self._read_dated_events: 8}
            loops += [readers.create_task(self._repeat_request(readers, *entry)) for entry in rates.items()]
            intervals = {self._write_library_batch: 0.1, self._write_plain_batch: 0.1, self._write_live_events: 0.8}
            intervals |= {self._toggle_item: 1, self._delete_user: 2, self._change_version: 0, self._set_stock: 0.2}
            intervals[self._remove_dated_events] = 0
            for item in dataset.RACED_ITEMS[: 2 * len(self._endpoints)]:
                intervals[functools.partial(self._race_writes, item)] = _RACE_DELAY
            if window := self._config.build.history_window:
                intervals[self._write_base_events] = window / 10
            async with asyncio.TaskGroup() as writers:
                for write, interval in intervals.items():
                    writers.create_task(self._repeat_write(write, interval))
                yield
                await self._wait_for_commands()
                self._is_stopping = True
            await self._read_final_state()
            for loop in loops:
                loop.cancel()

    async def _wait_for_commands(self):
        """Faults can fail every rollback or retraction of a short scenario, and their checks need a case."""
        async with asyncio.timeout(BUILD_TIMEOUT):
            while not self._has_rolled_back or (self._config.log.archive and not self._has_retracted):
                await asyncio.sleep(_RETRY_DELAY)

    async def _repeat_request(self, tasks, send_request, rate):
        """Send open-loop, so that a paused server doesn't delay requests to the others."""
        for scheduled_time in itertools.count(read_time(), 1 / rate):
            await asyncio.sleep(scheduled_time - read_time())
            tasks.create_task(send_request(scheduled_time))

    async def _repeat_write(self, write, interval):
        for index in itertools.takewhile(lambda _: not self._is_stopping, itertools.count()):
            async with self._write_locks[write]:
                await write(index)
            await asyncio.sleep(interval)

    async def _send_request(self, kind, key, path, endpoints=(), **options):
        endpoint = self._random.choice(endpoints or self._endpoints)
        return await self._recorder.send_request(kind, key, endpoint, path, **options)

    async def _write_until_saved(self, kind, key, path, body, **options):
        while not (result := await self._send_request(kind, key, path, json=body, **options)):
            await asyncio.sleep(_RETRY_DELAY)
        return result

    async def _write_base_events(self, _index):
        await self._write_until_saved("base", 0, "/v1/events?backfill=true", dataset.generate_base_events())

    async def _write_library_batch(self, _index):
        batch = next(self._batch_indexes)
        events, start_time = dataset.generate_batch_events(batch), read_time()
        while not await self._recorder.call_library("batch", batch, self._client.send_events(events, backfill=True)):
            await asyncio.sleep(_RETRY_DELAY)
        self._saved_batches.append(batch)
        if read_time() - start_time > _HEDGE_DELAY:
            self._retried_batches.append(batch)

    async def _write_plain_batch(self, index):
        batch, path = next(self._batch_indexes), "/v1/events?backfill=true"
        events = dataset.generate_batch_events(batch)
        if await self._send_request("batch", batch, path, json=events):
            self._deletable_batches.append(batch)
        elif index % 3 == 0:
            self._abandoned_batches.append(batch)  # A retry would conceal a partially saved batch.
            return
        else:
            await self._write_until_saved("batch", batch, path, events)
            self._retried_batches.append(batch)
        self._saved_batches.append(batch)

    async def _write_live_events(self, index):
        """Few users are active, so no queue overflows and a request draws every entry of its cluster."""
        index += self._first_index
        await self._write_until_saved("live", index, "/v1/events", dataset.generate_live_events(index))
        self._live_indexes.append(index)

    async def _toggle_item(self, index):
        round_index, item = divmod(index, dataset.HIDEABLE_ITEM_COUNT - 1)
        await self._write_directive("unhide" if round_index % 2 else "hide", item)

    async def _write_directive(self, action, item):
        await self._write_until_saved(*_create_directive(action, item))

    async def _set_stock(self, index):
        round_index, item = divmod(index, dataset.HIDEABLE_ITEM_COUNT - 1)
        choices = [None, "FR", ["FR", "US"]] if (round_index + item) % 2 else ["DE", ["US", "DE"]]
        await self._write_stock(item + 1, self._random.choice(choices))

    async def _write_stock(self, item, countries):
        await self._write_until_saved(*_create_stock_update(item, countries))

    async def _race_writes(self, item, index):
        """Write through the item's server. If that stalls, send the opposite write through the other servers."""
        server_index, is_upsert = divmod(item - dataset.RACED_ITEMS.start, 2)
        if is_upsert:
            writes = [_create_stock_update(item, country) for country in ("DE", "FR")]
        else:
            writes = [_create_directive(action, item) for action in ("hide", "unhide")]
        other_endpoints = list(self._endpoints)
        endpoint, (kind, key, path, body) = other_endpoints.pop(server_index), writes[index % 2]
        async with asyncio.TaskGroup() as tasks:
            attempt = tasks.create_task(
                self._send_request(kind, key, path, [endpoint], json=body, timeout=_RACE_TIMEOUT)
            )
            await asyncio.sleep(_RACE_DELAY)
            if attempt.done() and attempt.result():
                return
            await self._write_until_saved(*writes[1 - index % 2], endpoints=other_endpoints)
        await asyncio.sleep(_OBSERVATION_SECONDS)

    async def _write_dated_events(self, index):
        """Send live events once, with the current time as their timestamp or their default. Return key and result."""
        timestamp = int(1000 * time.time())
        key, path = f"{index}:{timestamp}", "/v1/events"
        events = dataset.generate_dated_events(key)
        if self._random.random() < 0.5:
            events, path = [event | {"timestamp": None} for event in events], f"{path}?default_timestamp={timestamp}"
        return key, await self._send_request("dated", key, path, json=events)

    async def _remove_dated_events(self, index):
        """Delete users who have current events, and let them return."""
        self._dated_indexes.append(index := 2 * index)
        key, result = await self._write_dated_events(index)
        if not result:
            await asyncio.sleep(_OBSERVATION_SECONDS)  # Each failed write doubles the sums that the checker tries.
            return
        await asyncio.sleep(_OBSERVATION_SECONDS)
        body = {"user_ids": dataset.get_dated_users(index)}
        if await self._send_request("delete_dated", key, "/v1/users/delete", json=body):
            await asyncio.sleep(_RACE_DELAY)
            await self._write_dated_events(index)
        else:  # The failed attempt may still be saved, so these users don't return.
            await self._write_until_saved("delete_dated", key, "/v1/users/delete", body)

    async def _retract_events(self, index):
        self._dated_indexes.append(index := 2 * index + 1)
        writers = self._write_library_batch, self._write_plain_batch, self._write_live_events
        async with contextlib.AsyncExitStack() as locks:  # Concurrent events could share the retracted offset.
            for write in (self._remove_dated_events, *writers):
                await locks.enter_async_context(self._write_locks[write])
            key, result = await self._write_dated_events(index)
        if result:
            await asyncio.sleep(_OBSERVATION_SECONDS)
            bounds = dict.fromkeys(("first_offset", "last_offset"), result["offset"])
            await self._write_until_saved("retract", key, "/v1/retractions", bounds, timeout=15)
            self._has_retracted = True

    async def _delete_user(self, _index):
        """Prefer a batch with an abandoned attempt, which must not restore the user."""
        if batches := self._retried_batches or self._deletable_batches:
            batches.remove(batch := self._choose_recent(batches))
            events, user_ids = dataset.generate_deletable_events(batch), dataset.get_deletable_users(batch)
            await self._send_request("repeat", batch, "/v1/events", json=events[-1:])  # The user enters the pool.
            await self._write_until_saved("delete", batch, "/v1/users/delete", {"user_ids": user_ids})
            self._deleted_batches.append(batch)
            if path := self._random.choice([None, "/v1/events", "/v1/events?backfill=true"]):
                await self._send_request("repeat", batch, path, json=events)  # A late retry, or a repeated import.

    async def _change_version(self, index):
        await self._build_version()
        if self._config.log.archive:
            await self._retract_events(index)
        if index % 5 == 1 or (index and not self._has_rolled_back) or self._config.log.archive:
            await self._roll_back(index)
        if index % 10 == 1:
            await asyncio.sleep(dataset.STALE_AFTER)

    async def _roll_back(self, index):
        """With an archive, a retraction precedes the rollback, which then needs `force`."""
        path = "/v1/rollback?force=true" if self._config.log.archive else "/v1/rollback"
        if await self._send_request("rollback", index, path, json={}, timeout=15):
            self._has_rolled_back = True

    async def _build_version(self):
        async with asyncio.timeout(BUILD_TIMEOUT):
            request = await self._write_until_saved("build", 0, "/v1/builds", {})
            while self._completed_request_id < request["request_id"]:
                await asyncio.sleep(_RETRY_DELAY)

    async def _read_status(self, _scheduled_time):
        def summarize_status(status):
            self._completed_request_id = max(self._completed_request_id, status["build"]["completed_request_id"])
            return {name: status[name] for name in (*GRAPH_FIELDS, "graph_age_seconds", "replicated_list_share")}

        await self._send_request("status", 0, "/v1/status", summarize=summarize_status)

    async def _read_readiness(self, _scheduled_time):
        await asyncio.gather(
            *(
                self._recorder.send_request("readiness", f"server-{index}", endpoint, "/readyz")
                for index, endpoint in enumerate(self._endpoints)
            )
        )

    async def _read_items(self, kind, key, read, expected_item=None, endpoints=()):
        summarize = functools.partial(summarize_response, expected_item=expected_item)
        return await self._send_request(kind, key, read.path, endpoints, summarize=summarize, **read.options)

    def _choose_recent(self, keys, max_distance=1000):
        """Choose one of the last `max_distance` keys, with a log-uniform distance from the end."""
        return keys[-int((min(len(keys), max_distance) + 1) ** self._random.random())]

    async def _read_library(self, scheduled_time):
        group = self._random.randrange(dataset.GROUP_COUNT)
        kind, sources = self._random.choice([("u2i2i", "u2i2i"), ("candidates", None)])
        call = self._client.recommend(f"user-{group}-0", sources=sources)
        await self._recorder.call_library(kind, group, call, summarize_response, scheduled_time)

    async def _read_graph(self, _scheduled_time):
        group = self._random.randrange(dataset.GROUP_COUNT)
        reads = {
            "u2i2i": create_get(RECOMMENDATIONS, user_id=f"user-{group}-0", sources="u2i2i"),
            "similar": create_get("/v1/similar-items", item_id=f"item-{group}-own-0"),
            "candidates": create_get(RECOMMENDATIONS, user_id=f"user-{group}-0"),
        }
        kind = self._random.choice(list(reads))
        await self._read_items(kind, group, reads[kind])

    async def _read_with_option(self, _scheduled_time):
        group, seller = self._random.randrange(dataset.GROUP_COUNT), self._random.randrange(dataset.SELLER_COUNT)
        excluded = [
            f"hideable-{item}" for item in range(dataset.RACED_ITEMS.stop) if dataset.get_seller(item) == seller
        ]
        limit = self._random.randint(1, 3)
        query = {"user_id": f"user-{group}-0", "sources": "u2i2i", "exclude_seen": "false", "count": 1000}
        reads = [
            ("with_seen", group, create_get(RECOMMENDATIONS, **query)),
            ("excluding", seller, create_post(RECOMMENDATIONS, user_id="viewer", exclude_items=excluded)),
            ("limited", limit, create_post(RECOMMENDATIONS, user_id="viewer", max_per_value={"seller": limit})),
            ("limited", limit, create_get("/v1/similar-items", item_id="anchor", max_per_value=f"seller:{limit}")),
        ]
        await self._read_items(*self._random.choice(reads))

    async def _read_live_list(self, _scheduled_time):
        """Send one request, whose response can have entries of item queues, to every server."""
        key, index = next(self._list_indexes), self._random.randrange(dataset.KNOWN_ACTIVE_USER_COUNT)
        group = key % dataset.GROUP_COUNT
        user_id = f"known-{index - index % dataset.GROUP_COUNT + group}"
        read = self._random.choice(
            [
                create_get("/v1/similar-items", item_id=f"item-{group}-{index % dataset.BASE_NODE_COUNT}", count=1000),
                create_get(RECOMMENDATIONS, user_id=user_id, sources="u2i2i", count=1000),
            ]
        )
        await asyncio.gather(*(self._read_items("live_list", key, read, endpoints=[url]) for url in self._endpoints))

    async def _read_dated_events(self, _scheduled_time):
        if self._random.random() < 0.25:
            await self._read_items("trending", 0, create_get(RECOMMENDATIONS, user_id="unknown", count=1000))
        elif self._dated_indexes:
            index = self._choose_recent(self._dated_indexes)
            user_id = self._random.choice(dataset.get_dated_users(index))
            await self._read_items("dated_seeds", index, create_get("/v1/explain", user_id=user_id, sources="u2i2i"))

    async def _read_batch(self, batch, kind="batch_neighbors"):
        return await self._read_items(
            kind, batch, create_get("/v1/similar-items", item_id=dataset.get_batch_item(batch))
        )

    async def _read_recent_batch(self, _scheduled_time):
        await self._read_batch(self._random.choice(self._saved_batches[-self.recent_batch_count :]))

    async def _read_pool(self, _scheduled_time):
        if self._live_indexes:
            index = self._choose_recent(self._live_indexes, 60)
            query = {"user_id": dataset.get_active_user(index), "sources": "u2u2i", "exclude_seen": "false"}
            read = create_get(RECOMMENDATIONS, count=1000, **query)
            await self._read_items("pool", index, read, dataset.get_live_item(index))

    async def _read_pool_as_visitor(self, _scheduled_time):
        """Any server ranks a request without a user itself, so it needs the pool entries of the other shards."""
        if self._live_indexes:
            index = self._choose_recent(self._live_indexes, 60)
            own_read = create_get("/v1/explain", user_id=dataset.get_active_user(index), count=1)
            read = create_post("/v1/explain", seed_items=[dataset.get_known_item(index)], sources="u2u2i", count=1000)
            await self._read_items("visitor_pool", index, read, dataset.get_live_item(index))
            await self._read_items("active_cluster", index, own_read)

    async def _read_hideable_items(self, _scheduled_time):
        """Each "hideable" request lists every item that is not hidden."""
        reads = [("hideable", read) for read in list_u2i2i_reads("viewer")]
        reads.append(("hideable", create_get("/v1/similar-items", item_id="anchor")))
        reads.append(("hideable", create_post(RECOMMENDATIONS, seed_items=["anchor"], sources="u2i2i")))
        user_id = f"viewer-{self._random.randrange(dataset.HIDEABLE_ITEM_COUNT)}"
        reads.append(("hideable_seed", create_get("/v1/explain", user_id=user_id)))
        kind, read = self._random.choice(reads)
        await self._read_items(kind, 0, read)

    async def _read_stocked_items(self, _scheduled_time):
        """Each request lists every stocked item that is not hidden."""
        option = self._random.choice([{"filter": {"country": ["DE"]}}, {"exclude_filter": {"sold_out": ["true"]}}])
        reads = [
            create_get(RECOMMENDATIONS, user_id="viewer", filter="country:DE"),
            create_get(RECOMMENDATIONS, user_id="user-0-0", filter="country:DE"),
            create_get("/v1/similar-items", item_id="anchor", filter="country:DE"),
            create_post(RECOMMENDATIONS, seed_items=["anchor"], sources="u2i2i", **option),
            create_post(f"{RECOMMENDATIONS}/batch", user_ids=["viewer"], sources="u2i2i", **option),
        ]
        await self._read_items("filtered", 0, self._random.choice(reads))

    async def _read_deleted_user(self, _scheduled_time):
        """Read as a deleted user, or read a list that had the user or the user's own item."""
        if not self._deleted_batches:
            return
        batch = self._choose_recent(self._deleted_batches)
        users = {"deleted_user": self._random.choice(dataset.get_deletable_users(batch))}
        users["deletion_peer"] = dataset.get_peer_user(batch)
        reads = [
            (kind, read)
            for kind, user_id in users.items()
            for read in (*list_u2i2i_reads(user_id), create_get("/v1/similar-users", user_id=user_id))
        ]
        reads.append(("deletion_peer", create_get("/v1/similar-items", item_id=dataset.get_shared_items(batch)[0])))
        reads.append(("example_user", create_get("/v1/example-user")))
        kind, read = self._random.choice(reads)
        await self._read_items(kind, batch, read)

    async def _read_final_state(self):
        await self._build_version()
        async with asyncio.timeout(BUILD_TIMEOUT):
            for batch in self._abandoned_batches:
                while not await self._read_batch(batch, "abandoned_batch"):
                    await self._build_version()  # The version may have been refused as stale.


class RollbackWorkload(Workload):
    """Follows each build with three rollbacks, which resume versions that servers have kept in memory."""

    async def _change_version(self, index):
        await self._build_version()
        for _ in range(3):
            await asyncio.sleep(self._random.choice([0, 2, 5, 8]))  # A version stays active for 5 s after a switch.
            await self._roll_back(index)


class BusyWorkload(Workload):
    """Adds 2,400 requests/s per server. Above 1,000, a server defers a switch and frees old versions gradually."""

    @contextlib.asynccontextmanager
    async def run_clients(self):
        async with super().run_clients(), asyncio.TaskGroup() as tasks:
            loop = tasks.create_task(self._repeat_request(tasks, self._read_pipelined, 20))
            yield
            loop.cancel()

    async def _read_pipelined(self, scheduled_time):
        if read_time() > scheduled_time + _MAX_RECORDER_LAG:  # Catching up would delay the other requests further.
            return
        groups = self._random.sample(range(dataset.GROUP_COUNT), 2)
        paths = {group: f"{RECOMMENDATIONS}?user_id=user-{group}-0&sources=u2i2i" for group in groups}
        send_requests = functools.partial(self._recorder.send_pipelined_requests, "u2i2i", paths, 60)
        await asyncio.gather(*(send_requests(endpoint, summarize_response) for endpoint in self._endpoints))


def create_session(api_key):
    return aiohttp.ClientSession(
        headers={"Authorization": f"Bearer {api_key}"},
        connector=aiohttp.TCPConnector(limit=0),
        trace_configs=[create_trace_config()],
    )


@contextlib.asynccontextmanager
async def record_workload(
    endpoints, api_key, history_path, config, seed, create_workload=Workload, max_stall_seconds=0, has_swaps=False
):
    """`config` has the cluster's settings, which the history records for the checker."""
    settings = {name: getattr(config.serving, name) for name in ("stale_after", "stale_policy", "pool_window")}
    settings |= {"history_window": config.build.history_window, "freshness_deadline": dataset.FRESHNESS_DEADLINE}
    settings |= {"max_stall_seconds": max_stall_seconds, "has_swaps": has_swaps}
    settings["has_replicas"] = len(endpoints) >= (4 if has_swaps else 2) * config.serving.shards
    with gzip.open(history_path, "wb") as history_file:
        async with create_session(api_key) as session, AsyncClient(endpoints, api_key=api_key) as client:
            recorder = Recorder(session, history_file)
            recorder.append_operation(Operation("settings", 0, "", read_time(), result=settings))
            async with create_workload(recorder, client, endpoints, config, seed).run_clients():
                yield recorder
