"""Ingest, requests, directives, builds and rollbacks against a new cluster that uses one of `dataset.CONFIGS`."""

import asyncio
import contextlib
import functools
import gzip
import itertools
import random

import aiohttp

from coengage import AsyncClient
from tests.faults import dataset
from tests.faults.checker import GRAPH_FIELDS
from tests.faults.history import Operation
from tests.faults.recorder import Recorder, read_time
from tests.faults.routes import RECOMMENDATIONS, create_get, create_post, list_u2i2i_reads, summarize_response

BUILD_TIMEOUT = 600  # The first build compiles kernels.
_RETRY_DELAY = 0.1
_HEDGE_DELAY = 0.4
_MAX_RECORDER_LAG = 0.1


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
        self._is_stopping = False

    @contextlib.asynccontextmanager
    async def run_clients(self):
        """Load the cluster while the context is open. On exit, the cluster must be healthy."""
        await self._write_base_events(0)
        await self._write_directive("hide", dataset.HIDEABLE_ITEM_COUNT - 1)  # It must outlast the log's retention.
        await self._write_stock(0, "DE")  # So must this.
        async with asyncio.TaskGroup() as readers:
            probes = (self._read_status, self._read_readiness)
            loops = [readers.create_task(self._repeat_request(readers, read, 4)) for read in probes]
            await self._build_version()
            await self._write_library_batch(0)  # The first call imports PyArrow, which blocks the event loop.
            rates = {self._read_library: 50, self._read_graph: 60, self._read_recent_batch: 20}
            rates |= {self._read_pool: 20, self._read_hideable_items: 15, self._read_deleted_user: 20}
            rates |= {self._read_pool_as_visitor: 4, self._read_stocked_items: 12}
            loops += [readers.create_task(self._repeat_request(readers, *entry)) for entry in rates.items()]
            intervals = {self._write_library_batch: 0.1, self._write_plain_batch: 0.1, self._write_live_events: 0.8}
            intervals |= {self._toggle_item: 1, self._delete_user: 2, self._change_version: 0, self._set_stock: 0.2}
            if window := self._config.build.history_window:
                intervals[self._write_base_events] = window / 10
            async with asyncio.TaskGroup() as writers:
                for write, interval in intervals.items():
                    writers.create_task(self._repeat_write(write, interval))
                yield
                self._is_stopping = True
            await self._read_final_state()
            for loop in loops:
                loop.cancel()

    async def _repeat_request(self, tasks, send_request, rate):
        """Send open-loop, so that a paused server doesn't delay requests to the others."""
        for scheduled_time in itertools.count(read_time(), 1 / rate):
            await asyncio.sleep(scheduled_time - read_time())
            tasks.create_task(send_request(scheduled_time))

    async def _repeat_write(self, write, interval):
        for index in itertools.takewhile(lambda _: not self._is_stopping, itertools.count()):
            await write(index)
            await asyncio.sleep(interval)

    async def _send_request(self, kind, key, path, **options):
        return await self._recorder.send_request(kind, key, self._random.choice(self._endpoints), path, **options)

    async def _write_until_saved(self, kind, key, path, body):
        while not (result := await self._send_request(kind, key, path, json=body)):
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
        await self._write_until_saved(action, item, f"/v1/items/{action}", {"item_ids": [f"hideable-{item}"]})

    async def _set_stock(self, index):
        round_index, item = divmod(index, dataset.HIDEABLE_ITEM_COUNT - 1)
        choices = [None, "FR", ["FR", "US"]] if (round_index + item) % 2 else ["DE", ["US", "DE"]]
        await self._write_stock(item + 1, self._random.choice(choices))

    async def _write_stock(self, item, countries):
        is_stocked = "DE" in (countries or ())
        row = {"item_id": f"hideable-{item}", "country": countries, "sold_out": not is_stocked}
        await self._write_until_saved("stock" if is_stocked else "unstock", item, "/v1/items", [row])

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
        if index % 5 == 1:
            await self._send_request("rollback", index, "/v1/rollback", json={}, timeout=15)
        if index % 10 == 1:
            await asyncio.sleep(dataset.STALE_AFTER)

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

    async def _read_items(self, kind, key, read, expected_item=None):
        summarize = functools.partial(summarize_response, expected_item=expected_item)
        return await self._send_request(kind, key, read.path, summarize=summarize, **read.options)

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
            await self._send_request("rollback", index, "/v1/rollback", json={}, timeout=15)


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
        headers={"Authorization": f"Bearer {api_key}"}, connector=aiohttp.TCPConnector(limit=0)
    )


@contextlib.asynccontextmanager
async def record_workload(endpoints, api_key, history_path, config, seed, create_workload=Workload):
    """`config` has the cluster's settings, which the history records for the checker."""
    settings = {name: getattr(config.serving, name) for name in ("stale_after", "stale_policy")}
    settings["is_fully_replicated"] = config.serving.replicated_memory is None
    settings["history_window"] = config.build.history_window
    with gzip.open(history_path, "wb") as history_file:
        async with create_session(api_key) as session, AsyncClient(endpoints, api_key=api_key) as client:
            recorder = Recorder(session, history_file)
            recorder.append_operation(Operation("settings", 0, "", read_time(), result=settings))
            async with create_workload(recorder, client, endpoints, config, seed).run_clients():
                yield recorder
