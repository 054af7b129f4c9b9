"""Runs the engine across shards. Every response with a version passes the lease and staleness checks here."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Any, Literal, TypeVar

from coengage.config.serving import ServingConfig
from coengage.core.errors import UnavailableError
from coengage.retrieval.engine import PackedResponses
from coengage.retrieval.explanation import explain
from coengage.retrieval.messages import Exchange
from coengage.retrieval.planning import PACKED_REQUEST
from coengage.retrieval.requests import Envelope, Request, Responses
from coengage.roles.server.http.request_queue import Batch
from coengage.roles.server.http.responses import get_json_response_head
from coengage.roles.server.node_state import NodeState
from coengage.roles.server.shards.client import ShardClient
from coengage.roles.server.shards.read_kernels import LIVE_READ
from coengage.roles.server.versions.loaded_version import LoadedVersion
from coengage.roles.server.versions.state import ServingState, SharedServingState

Result = TypeVar("Result")

_SLICE_SIZE = 128  # A peer's read waits for at most this many requests.
_SINGLE_SHARD_SLICE_SIZE = 256


class Retriever:
    def __init__(
        self,
        config: ServingConfig,
        node_state: NodeState,
        versions: Mapping[int, LoadedVersion],
        shards: ShardClient,
        confirm_version: Callable[[], Awaitable[bool]],
    ) -> None:
        self.config = config
        self.clock = node_state.clock
        self.shards = shards
        self.serving_state = SharedServingState(node_state.serving_state_path)
        self.versions = versions
        self.slice_lock = asyncio.Lock()  # Batches finish in order, instead of sharing the CPU.
        self._confirm_version = confirm_version

    def is_lagging(self) -> bool:
        """Return whether this server has a version, and may have missed hides and deletions in the log."""
        loaded = self.versions.get(self.serving_state.read().version)
        return loaded is not None and loaded.is_lagging()

    def get_snapshot(self, min_version: int | None) -> "ServingSnapshot | None":
        """Return the version for requests that have already arrived, or None if it must be confirmed first."""
        state = self.serving_state.read()
        is_permitted = state.has_lease() if min_version is None else state.version >= min_version
        return ServingSnapshot(self, state) if is_permitted and state.version in self.versions else None

    async def confirm_snapshot(self, min_version: int | None) -> "ServingSnapshot":
        """Return the version for requests that have already arrived, asking etcd if necessary."""
        if snapshot := self.get_snapshot(min_version):
            return snapshot
        is_confirmed = await self._confirm_version()
        state = self.serving_state.read()
        if state.version not in self.versions:
            raise UnavailableError("no graph version is ready on this server yet")
        if min_version is not None and state.version < min_version:
            raise UnavailableError(f"this server has version {state.version}, below min_version={min_version}")
        if min_version is None and not is_confirmed:
            raise UnavailableError(f"this server cannot confirm that version {state.version} is current")
        return ServingSnapshot(self, state)


class ServingSnapshot:
    """The version from which a group of requests is answered."""

    def __init__(self, retriever: Retriever, state: ServingState) -> None:
        self.state = state
        self.loaded = retriever.versions[state.version]
        self._retriever = retriever
        self._is_lagging = self.loaded.is_lagging()

    def is_stale(self) -> bool:
        return self.state.get_age() > self._retriever.config.stale_after

    def check_staleness(self) -> bool:
        """Return whether responses are stale, or raise UnavailableError if the policy refuses them."""
        config, is_stale = self._retriever.config, self.is_stale()
        if is_stale and config.stale_policy == "refuse":
            raise UnavailableError(
                f"version {self.state.version} is stale: its age of {self.state.get_age():.0f} s "
                f"exceeds serving.stale_after={config.stale_after:g} s"
            )
        return is_stale

    async def recommend(self, requests: Sequence[Request]) -> Responses:
        now_ms = self._retriever.clock.get_time_ms()
        return await self._run_exchange(self.loaded.engine.recommend(requests, self._create_envelope, now_ms))

    async def recommend_packed(self, batch: Batch, send_responses: Callable[[PackedResponses], None]) -> None:
        """Call `send_responses` with the HTTP responses of consecutive slices of `batch`."""
        now_ms, get_envelope = (
            self._retriever.clock.get_time_ms(),
            lambda: self._create_envelope(get_json_response_head()),
        )
        slice_size = _SLICE_SIZE if self.loaded.manifest.shard_count > 1 else _SINGLE_SHARD_SLICE_SIZE
        has_lists = (batch.records["seed_items"]["length"] | batch.records["exclude_items"]["length"]) > 0
        item_lists = dict(
            zip(has_lists.nonzero()[0].tolist(), batch.select_rows(has_lists).list_requests(), strict=True)
        )
        records = batch.records[list(PACKED_REQUEST.names or ())].astype(PACKED_REQUEST)
        exchange = self.loaded.engine.recommend_packed(
            records, item_lists, get_envelope, now_ms, send_responses, slice_size
        )
        await self._run_exchange(exchange)

    async def explain(self, request: Request) -> dict[str, Any]:
        now_ms = self._retriever.clock.get_time_ms()
        return await self._run_exchange(explain(self.loaded.engine, request, self._create_envelope, now_ms))

    async def find_similar(self, namespace: Literal["items", "users"], node_id: bytes, count: int) -> dict[str, Any]:
        engine = self.loaded.engine
        find_neighbors = engine.find_similar_items if namespace == "items" else engine.find_similar_users
        ids, scores = await self._run_exchange(find_neighbors(node_id, count))
        flags = {"stale": self.check_staleness(), "pool_degraded": self._is_lagging}
        return {"version": self.state.version, **flags, namespace: ids, "scores": scores}

    def _create_envelope(self, http_head: bytes = b"") -> Envelope:
        return Envelope(self.state.version, self.check_staleness(), self._is_lagging, http_head)

    async def _run_exchange(self, exchange: Exchange[Result]) -> Result:
        try:
            messages = next(exchange)
            while True:
                if not messages:
                    async with self._retriever.slice_lock:
                        while not (messages := exchange.send({})):
                            await asyncio.sleep(0)
                replies, is_lagging = await self._retriever.shards.read_shards(self.state.version, LIVE_READ, messages)
                self._is_lagging |= is_lagging
                messages = exchange.send(replies)
        except StopIteration as stop:
            return stop.value
        finally:
            exchange.close()
