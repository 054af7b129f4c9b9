"""The asyncio client. `Client` runs the same code on a background thread."""

import asyncio
import contextlib
import functools
import importlib.util
import itertools
import math
import os
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from typing import TYPE_CHECKING, Any, Self, TypeVar, Unpack
from urllib.parse import quote

import msgspec

from coengage.client.connection import Endpoint, Request
from coengage.client.failover import EndpointPool, get_body
from coengage.client.json_events import send_json_events, send_json_rows
from coengage.client.json_records import convert_item
from coengage.client.routing import ShardRouter
from coengage.client.shared_version import SharedVersion
from coengage.client.threads import load_arrow_module, run_callback, run_in_thread
from coengage.client.upload_progress import UploadProgress
from coengage.client.write_order import MAX_WRITE_SECONDS, WriteOrder
from coengage.core.errors import BatchTooLargeError, CoengageError, UnavailableError
from coengage.core.results import (
    MAX_BATCH_USERS,
    MAX_DIRECTIVE_IDS,
    Acknowledgement,
    HiddenItems,
    ImportProgress,
    ImportResult,
    Item,
    RecommendationBatch,
    Recommendations,
    SimilarItems,
    SimilarUsers,
)
from coengage.core.tasks import map_concurrently
from coengage.events.id_text import Id, format_directive_ids, format_id, format_ids
from coengage.events.request_options import FilterKeywords, RecommendationKeywords, format_options

if TYPE_CHECKING:
    import pyarrow as pa

    from coengage.events.read_options import EventInput

Batch = TypeVar("Batch")
Versioned = TypeVar("Versioned", Recommendations, SimilarItems, SimilarUsers)

DEFAULT_TIMEOUT_SECONDS = 10.0
EVENT_TYPE_CACHE_SECONDS = 60.0  # A status costs etcd more than a batch of events does.
READ_HEDGE_SECONDS = 0.015
READ_HEDGE_FACTOR = 3  # Times the median latency. A server that batches is silent for up to twice that median.
WRITE_HEDGE_SECONDS = 0.4  # With RESPONSIVE_HEDGE_FACTOR, a server that answers only reads delays a write by 4 s.
BULK_HEDGE_SECONDS = 3.0
BACKFILL_HEDGE_SECONDS = 2.4
MIN_WRITE_BYTES_PER_SECOND = 4 << 20  # A busy server saves a batch at least this fast.
MIN_BULK_BYTES = 64 << 10
MIN_BULK_TIMEOUT_SECONDS = 60.0
ROLLBACK_TIMEOUT_SECONDS = 600.0
CLOSE_TIMEOUT_SECONDS = 2.0
BUILD_POLL_SECONDS = 0.2
BUILD_POLL_TIMEOUT_SECONDS = 60.0  # A build outlives a brief outage of the servers.
CONCURRENT_BATCHES = 4
IS_FULL_DISTRIBUTION = bool(importlib.util.find_spec("coengage.client.importer"))  # False in coengage-client.


def split_ids(values: Id | Iterable[Id], batch_size: int) -> list[list[str]]:
    ids = format_ids(values)
    return [ids[start : start + batch_size] for start in range(0, len(ids), batch_size)]


def format_id_parameters(
    user_id: Id | None, seed_items: Iterable[Id] | None, exclude_items: Iterable[Id] | None
) -> dict[str, Any]:
    parameters: dict[str, Any] = {} if user_id is None else {"user_id": format_id(user_id)}
    for name, item_ids in (("seed_items", seed_items), ("exclude_items", exclude_items)):
        if item_ids is not None:
            parameters[name] = format_ids(item_ids)
    return parameters


def create_read_request(path: str, parameters: dict[str, Any]) -> Request:
    if not {list, dict}.isdisjoint(map(type, parameters.values())):
        return create_post_request(path, parameters)
    pairs = [
        f"{name}={quote(value, safe='') if isinstance(value, str) else str(value).lower()}"
        for name, value in parameters.items()
    ]
    return Request("GET", f"{path}?{'&'.join(pairs)}")


def create_post_request(path: str, parameters: dict[str, Any]) -> Request:
    return Request("POST", path, msgspec.json.encode(parameters))


async def send_within_limit(send_ids: Callable[[list[str]], Awaitable[Batch]], ids: list[str]) -> list[Batch]:
    """Halve `ids` until each request fits the body limits of the servers, and of any proxy."""
    try:
        return [await send_ids(ids)]
    except BatchTooLargeError:
        if len(ids) == 1:
            raise
    middle = len(ids) // 2
    return await send_within_limit(send_ids, ids[:middle]) + await send_within_limit(send_ids, ids[middle:])


class AsyncClient:
    """A client of one cluster. The versions that it returns never decrease.

    A call retries, fails over and hedges across `endpoints` for up to `timeout` seconds, and then raises
    UnavailableError. A read that an overloaded server sheds raises it at once if the retry budget is spent.
    An invalid request raises InvalidInputError. `api_key` defaults to $COENGAGE_API_KEY.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str],
        *,
        api_key: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        timeout: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> None:
        urls = [endpoints] if isinstance(endpoints, str) else endpoints
        api_key = os.environ.get("COENGAGE_API_KEY") if api_key is None else api_key
        servers = [Endpoint(url, api_key, os.fspath(ca_file) if ca_file else None) for url in urls]
        self._pool = EndpointPool(servers)
        self._router = ShardRouter(servers)
        self._write_order = WriteOrder(self._pool)
        self._timeout = timeout
        self._bulk_timeout = max(timeout, MIN_BULK_TIMEOUT_SECONDS)
        self._min_version = SharedVersion()
        self._event_types: list[str] = []
        self._event_types_expiry = 0.0
        self._is_importer_loaded = False
        self._median_read_seconds = READ_HEDGE_SECONDS / READ_HEDGE_FACTOR
        self._median_write_seconds: dict[float, float] = {}  # By the minimum hedge delay of the kind of batch.

    def __deepcopy__(self, _memo: object) -> Self:
        """Copies share the connections, the highest version and the order of writes."""
        return self

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close the connections, after a brief attempt to cancel the writes of failed calls."""
        try:
            with contextlib.suppress(CoengageError):
                await self._write_order.cancel_failed_writes(min(self._timeout, CLOSE_TIMEOUT_SECONDS))
        finally:
            self._pool.close()
        await asyncio.sleep(0)  # Transports release their sockets in a callback.

    async def recommend(
        self,
        user_id: Id | None = None,
        count: int | None = None,
        *,
        seed_items: Iterable[Id] | None = None,
        exclude_items: Iterable[Id] | None = None,
        **options: Unpack[RecommendationKeywords],
    ) -> Recommendations:
        """Return candidates for a user, for `seed_items`, or for both."""
        parameters = format_id_parameters(user_id, seed_items, exclude_items)
        parameters |= format_options(count, options) | self._get_version_parameter()
        request = create_read_request("/v1/recommendations", parameters)
        return await self._read(request, Recommendations, parameters.get("user_id"))

    async def recommend_batch(
        self,
        user_ids: Iterable[Id],
        count: int | None = None,
        **options: Unpack[RecommendationKeywords],
    ) -> list[Recommendations]:
        """Return candidates for each user, in order. A long call can span versions."""
        batches = await self._request_batches(user_ids, count, options, lambda _, results: results)
        return [result for batch in batches for result in batch]

    async def recommend_table(
        self,
        user_ids: Iterable[Id],
        count: int | None = None,
        **options: Unpack[RecommendationKeywords],
    ) -> "pa.Table":
        """Return the results of `recommend_batch` as an Arrow table with one row per candidate."""
        tables = await run_in_thread(load_arrow_module, "coengage.core.result_tables")
        batches = await self._request_batches(user_ids, count, options, tables.convert_results)
        return tables.concatenate_tables(batches)

    async def get_similar_items(
        self, item_id: Id, count: int | None = None, **options: Unpack[FilterKeywords]
    ) -> SimilarItems:
        parameters = {"item_id": format_id(item_id)} | format_options(count, options, FilterKeywords)
        parameters |= self._get_version_parameter()
        return await self._read(create_read_request("/v1/similar-items", parameters), SimilarItems)

    async def get_similar_users(self, user_id: Id, count: int = 200) -> SimilarUsers:
        parameters = {"user_id": format_id(user_id)} | format_options(count, {}) | self._get_version_parameter()
        return await self._read(create_read_request("/v1/similar-users", parameters), SimilarUsers)

    async def explain(
        self,
        user_id: Id | None = None,
        count: int | None = None,
        *,
        seed_items: Iterable[Id] | None = None,
        exclude_items: Iterable[Id] | None = None,
        **options: Unpack[RecommendationKeywords],
    ) -> dict[str, Any]:
        """Return the candidates of `recommend` with the seed items and the cluster behind each."""
        parameters = format_id_parameters(user_id, seed_items, exclude_items)
        parameters |= format_options(count, options) | self._get_version_parameter()
        return self._decode_versioned(await self._send(create_post_request("/v1/explain", parameters)))

    async def send_events(
        self,
        /,
        events: "EventInput",
        *,
        backfill: bool = False,
        on_progress: Callable[[ImportProgress], None] | None = None,
        **read_options: Any,
    ) -> ImportResult:
        """Save events. Large inputs are split into batches, each of which is saved whole or not at all.

        `read_options` are the keywords of ReadOptions. Events without a timestamp get the cluster's time, or with
        `backfill` the value for "unknown", before the first attempt, so that a retry counts once.
        """
        timeout = min(self._bulk_timeout, MAX_WRITE_SECONDS) if backfill else self._timeout
        # The next batch goes to the server that reported the time, and shares that request's timeout.
        time_requests: list[tuple[Endpoint | None, float]] = []

        async def read_time() -> int:
            started_at = time.monotonic()
            await self._write_order.cancel_failed_writes(timeout, started_at)  # No failed deletion may follow the time.
            time_ms, endpoint = await self._write_order.read_time(timeout, WRITE_HEDGE_SECONDS, started_at)
            time_requests.append((endpoint, started_at))
            return time_ms

        async def send_hedged(request: Request, endpoint: Endpoint | None, started_at: float) -> bytes:
            is_large, progress = len(request.body) >= MIN_BULK_BYTES, UploadProgress()
            min_delay = BACKFILL_HEDGE_SECONDS if is_large and backfill else WRITE_HEDGE_SECONDS
            # All servers share the log, so hedging while the log is slow only multiplies its load.
            median_seconds = self._median_write_seconds.setdefault(min_delay, min_delay / 3)
            hedge_delay = max(min_delay + len(request.body) / MIN_WRITE_BYTES_PER_SECOND, 3 * median_seconds)
            request = request._replace(progress=progress if is_large else None)
            body, attempt = await self._pool.send(request, timeout, hedge_delay, endpoint, started_at)
            is_slower = time.monotonic() - max(attempt.started_at, progress.progressed_at) > median_seconds
            self._median_write_seconds[min_delay] *= 1.2 if is_slower else 1 / 1.2
            return body

        async def send_batch(request: Request) -> bytes:
            endpoint, started_at = time_requests.pop() if time_requests else (None, time.monotonic())
            if backfill:  # A late copy would be outside the offsets that retract the import.
                async with self._write_order.start_write(request, timeout, WRITE_HEDGE_SECONDS, started_at) as write:
                    return await send_hedged(*write, started_at)
            await self._write_order.cancel_failed_writes(timeout, started_at)
            return await send_hedged(request, endpoint, started_at)

        if not IS_FULL_DISTRIBUTION:
            return await send_json_events(send_batch, events, backfill, on_progress, read_options, read_time)
        await self._load_importer()
        from coengage.client.importer import Importer
        from coengage.events.read_options import ReadOptions

        importer = Importer(send_batch, read_time, backfill, on_progress)
        options = ReadOptions(**read_options)
        get_event_types = functools.partial(self.get_event_types, refresh=options.skip_invalid_rows)
        return await importer.send_events(events, options, get_event_types)

    async def upsert_items(
        self,
        /,
        items: "EventInput",
        *,
        on_progress: Callable[[ImportProgress], None] | None = None,
        **read_options: Any,
    ) -> ImportResult:
        """Set attributes from rows such as {"item_id": "tent", "country": ["DE", "FR"]}, within a second.

        None and [] remove an attribute, and an absent one is kept. Large inputs are saved in batches, in order.
        Those batches have the timeout of a backfill. `read_options` are the keywords of ItemReadOptions.
        """
        is_bulk = False

        async def send_batch(request: Request) -> bytes:
            nonlocal is_bulk
            if is_bulk := is_bulk or len(request.body) >= MIN_BULK_BYTES:  # A small last batch meets the same load.
                return await self._send_ordered(request, self._bulk_timeout, hedge_delay=DEFAULT_TIMEOUT_SECONDS)
            return await self._send_ordered(request)

        if not IS_FULL_DISTRIBUTION:
            return await send_json_rows(send_batch, "/v1/items", items, convert_item, on_progress, read_options)
        await self._load_importer()
        from coengage.client.importer import ItemImporter
        from coengage.events.read_options import ItemReadOptions

        return await ItemImporter(send_batch, on_progress).send_items(items, ItemReadOptions(**read_options))

    async def get_item(self, item_id: Id) -> Item:
        """Return an item's saved attributes, and whether it is hidden."""
        request = create_read_request("/v1/items", {"item_id": format_id(item_id)})
        return msgspec.json.decode(await self._send(request, BULK_HEDGE_SECONDS), type=Item)

    async def list_hidden_items(self) -> list[str]:
        item_ids, page = [], HiddenItems([], "")
        while page.next_after is not None:
            request = create_read_request("/v1/items/hidden", {"after": page.next_after})
            page = msgspec.json.decode(await self._send(request, BULK_HEDGE_SECONDS), type=HiddenItems)
            item_ids += page.item_ids
        return item_ids

    async def hide_items(self, item_ids: Id | Iterable[Id]) -> Acknowledgement:
        """Remove items from all responses, within a second and without a build."""
        return await self._send_directives("/v1/items/hide", "item_ids", item_ids)

    async def unhide_items(self, item_ids: Id | Iterable[Id]) -> Acknowledgement:
        return await self._send_directives("/v1/items/unhide", "item_ids", item_ids)

    async def delete_users(self, user_ids: Id | Iterable[Id]) -> Acknowledgement:
        """Remove the users' events so far from responses, from later versions and from the log."""
        return await self._send_directives("/v1/users/delete", "user_ids", user_ids)

    async def get_status(self) -> dict[str, Any]:
        return self._decode_versioned(await self._send(Request("GET", "/v1/status")))

    async def build(self, on_progress: Callable[[dict[str, Any]], None] | None = None) -> dict[str, Any]:
        """Return once a version that holds all events saved so far is served. `on_progress` receives each status."""
        body = await self._send_ordered(Request("POST", "/v1/builds"), hedge_delay=WRITE_HEDGE_SECONDS)
        request_id = msgspec.json.decode(body)["request_id"]
        while True:
            request = Request("GET", "/v1/status")
            status = self._decode_versioned(
                await self._send(request, timeout=max(self._timeout, BUILD_POLL_TIMEOUT_SECONDS))
            )
            await run_callback(on_progress, status)
            if status["version"] and status["build"]["completed_request_id"] >= request_id:
                return {name: status[name] for name in ("version", "log_offset", "event_count")}
            failure = status["build"]["last_error"]
            if failure and failure["request_id"] >= request_id:
                raise CoengageError(f"the build failed in stage {failure['stage']}: {failure['cause']}")
            await asyncio.sleep(BUILD_POLL_SECONDS)

    async def rollback(self, *, force: bool = False) -> dict[str, Any]:
        """Republish the previous version. One that predates a retraction needs `force`."""
        return await self._send_version_command("/v1/rollback?force=true" if force else "/v1/rollback")

    async def publish_held_graph(self) -> dict[str, Any]:
        return await self._send_version_command("/v1/held-graph/publish")

    async def discard_held_graph(self) -> dict[str, Any]:
        return await self._send_version_command("/v1/held-graph/discard")

    async def retract_events(
        self,
        *,
        first_offset: int | None = None,
        last_offset: int | None = None,
        start_time: int | None = None,
        end_time: int | None = None,
        backfill_only: bool = False,
        undo: bool = False,
        dry_run: bool = False,
    ) -> dict[str, Any]:
        """Leave a range of the events saved so far out of the live state and of later versions.

        Times are those of the acknowledgement, in Unix milliseconds. Only `end_time` is exclusive.
        """
        bounds = {
            "first_offset": first_offset,
            "last_offset": last_offset,
            "start_time": start_time,
            "end_time": end_time,
        }
        options = {"backfill_only": backfill_only, "undo": undo, "dry_run": dry_run}
        request = create_post_request("/v1/retractions", bounds | options)
        return msgspec.json.decode(await self._send_ordered(request, self._bulk_timeout))

    async def list_retractions(self) -> list[dict[str, Any]]:
        return msgspec.json.decode(await self._send(Request("GET", "/v1/retractions")))["retractions"]

    async def send_request(self, method: str, target: str, body: bytes = b"") -> bytes:
        """Call any idempotent route, and return the response body. `target` must be percent-encoded."""
        return await self._send(Request(method, target, body), BULK_HEDGE_SECONDS, self._bulk_timeout)

    async def _request_batches(
        self,
        user_ids: Iterable[Id],
        count: int | None,
        options: Mapping[str, Any],
        convert_results: Callable[[list[str], list[Recommendations]], Batch],
    ) -> list[Batch]:
        options = format_options(count, options)  # Once, because a value may be an iterator.

        async def request_batch(ids: list[str]) -> tuple[list[str], int, Batch]:
            parameters = {"user_ids": ids} | options | self._get_version_parameter()
            body = await self._send(create_post_request("/v1/recommendations/batch", parameters), BULK_HEDGE_SECONDS)
            results = msgspec.json.decode(body, type=RecommendationBatch).results
            self._observe_version(results[0].version)
            return ids, results[0].version, convert_results(ids, results)

        request_batches = functools.partial(send_within_limit, request_batch)
        groups = await map_concurrently(request_batches, split_ids(user_ids, MAX_BATCH_USERS // 2), CONCURRENT_BATCHES)
        batches, last_version = [], 0
        for ids, version, batch in itertools.chain.from_iterable(groups):
            if version < last_version:  # The requests overlapped a version switch.
                _, version, batch = await request_batch(ids)
            batches.append(batch)
            last_version = version
        return batches

    async def get_event_types(self, *, refresh: bool = False) -> list[str]:
        """Return the cluster's event types. Without `refresh`, they may be EVENT_TYPE_CACHE_SECONDS old."""
        if (now := time.monotonic()) > self._event_types_expiry or refresh:
            self._event_types = (await self.get_status())["event_types"]
            self._event_types_expiry = now + EVENT_TYPE_CACHE_SECONDS
        return self._event_types

    def _get_version_parameter(self) -> dict[str, Any]:
        return {"min_version": version} if (version := self._min_version.get_version()) else {}

    def _observe_version(self, version: int) -> None:
        self._min_version.record_version(version)

    def _decode_versioned(self, body: bytes) -> dict[str, Any]:
        result = msgspec.json.decode(body)
        self._observe_version(result["version"] or 0)
        return result

    async def _send(
        self, request: Request, hedge_delay: float = WRITE_HEDGE_SECONDS, timeout: float | None = None
    ) -> bytes:
        return (await self._pool.send(request, timeout or self._timeout, hedge_delay)).body

    async def _read(self, request: Request, result_type: type[Versioned], user_id: str | None = None) -> Versioned:
        # Tracking the median keeps a distant client from hedging every request.
        hedge_delay = max(READ_HEDGE_SECONDS, READ_HEDGE_FACTOR * self._median_read_seconds)
        owners = self._router.list_owners(user_id)
        body, attempt = await self._pool.send(request, self._timeout, hedge_delay, owners=owners)
        is_slower = time.monotonic() - attempt.started_at > self._median_read_seconds
        self._median_read_seconds *= 1.05 if is_slower else 1 / 1.05
        result = msgspec.json.decode(body, type=result_type)
        self._observe_version(result.version)
        attempt.endpoint.record_degradation(result.pool_degraded)
        return result

    async def _load_importer(self) -> None:
        """An application that only reads never loads PyArrow. Loading it on the event loop would stall other calls."""
        if not self._is_importer_loaded:
            await run_in_thread(load_arrow_module, "coengage.client.importer")
            self._is_importer_loaded = True

    async def _send_ordered(
        self, request: Request, timeout: float | None = None, hedge_delay: float = math.inf
    ) -> bytes:
        timeout, started_at = min(timeout or self._timeout, MAX_WRITE_SECONDS), time.monotonic()
        async with self._write_order.start_write(request, timeout, READ_HEDGE_SECONDS, started_at) as (write, endpoint):
            return (await self._pool.send(write, timeout, hedge_delay, endpoint, started_at)).body

    async def _send_version_command(self, target: str) -> dict[str, Any]:
        """The request is never retried, because another server can't tell what its first copy has done."""
        request, now = Request("POST", target), time.monotonic()
        async with self._write_order.start_write(request, self._timeout, READ_HEDGE_SECONDS, now) as (write, endpoint):
            response = endpoint.send(write)
            await asyncio.wait([response], timeout=max(self._timeout, ROLLBACK_TIMEOUT_SECONDS))
            if response.cancel():
                raise UnavailableError(
                    f"no response from {endpoint.url}; check the status before you repeat the command"
                )
            return self._decode_versioned(get_body(response, endpoint))

    async def _send_directives(self, path: str, field: str, ids: Id | Iterable[Id]) -> Acknowledgement:
        async def send_ids(batch: list[str]) -> bytes:
            return await self._send_ordered(create_post_request(path, {field: batch}))

        total = Acknowledgement(0, 0)
        for batch in split_ids(format_directive_ids(ids), MAX_DIRECTIVE_IDS):
            for body in await send_within_limit(send_ids, batch):
                total = total.combine(msgspec.json.decode(body, type=Acknowledgement))
        return total
