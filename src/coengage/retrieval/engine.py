"""The request engine of one (version, shard). It does no I/O: calls that need other shards are generators."""

import array
import math
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.config.ranking import RankingConfig
from coengage.core.errors import InvalidInputError
from coengage.core.manifest import Manifest
from coengage.core.rows import Rows
from coengage.events.schema import MAX_ID_BYTES
from coengage.index.formats import ENTRY_SIZE, ITEM_IDS, ITEM_LISTS, NO_INDEX, USER_IDS, USER_LISTS
from coengage.index.texts import COPY_SIZE
from coengage.jit.intrinsics import get_address
from coengage.jit.memory import fill_struct, map_private_memory
from coengage.retrieval.accumulator import create_accumulator
from coengage.retrieval.context import WEIGHT_FIELDS
from coengage.retrieval.filters import create_head_bitmap
from coengage.retrieval.live_state import DEFAULT_LIVE_BYTES
from coengage.retrieval.messages import (
    MESSAGE,
    MESSAGE_HEADER_SIZE,
    OUTBOX_STRIDE,
    Exchange,
    RawReplies,
    exchange_with_peers,
)
from coengage.retrieval.planning import (
    PACKED_REQUEST,
    REQUEST,
    SEED_LIST_SIZE,
    plan_id_reads,
    plan_list_reads,
    plan_profile_reads,
)
from coengage.retrieval.profiles import MAX_SEEDS
from coengage.retrieval.ranking import rank_requests
from coengage.retrieval.request_profiles import encode_request_profiles
from coengage.retrieval.requests import (
    ALL_SOURCES,
    DEFAULT_COUNT,
    MAX_BATCH_SIZE,
    MAX_COUNT,
    MAX_SEED_ITEMS,
    Envelope,
    Neighbors,
    Request,
    Responses,
    check_range,
)
from coengage.retrieval.response_json import WRITER, attach_remote_ids, encode_fragments, write_responses
from coengage.retrieval.selection import RESULT, RESULT_SIZE, SOURCE_BIT_COUNT
from coengage.retrieval.shard import Shard
from coengage.retrieval.trending import TRENDING_LENGTH
from coengage.retrieval.warmup import compile_kernels

TRENDING_REFRESH_MS = 250
_MAX_IDLE_BATCHES = 8
_TRENDING_SIZE = TRENDING_LENGTH * (ENTRY_SIZE + MAX_ID_BYTES + COPY_SIZE)


class Candidates(NamedTuple):
    """Each request's results in CSR form. An item at or above the item count is unknown to the version."""

    offsets: NDArray[np.int64]
    items: NDArray[np.uint32]
    scores: NDArray[np.float32]
    sources: NDArray[np.uint8]


class PackedResponses(NamedTuple):
    """`vectors` has each response's address and size. Both are valid until the next use of the engine."""

    vectors: NDArray[np.int64]
    degraded_count: int


def pack_requests(requests: Sequence[bytes | Request]) -> tuple[NDArray[np.void], dict[int, Request]]:
    records, item_lists = [], {}
    for row, value in enumerate(requests):
        if isinstance(value, bytes) and len(value) <= MAX_ID_BYTES:
            records.append((DEFAULT_COUNT, ALL_SOURCES, True, len(value), value))
            continue
        request = value if isinstance(value, Request) else Request(value)
        request.validate()
        records.append((request.count, request.sources, request.exclude_seen, len(request.user_id), request.user_id))
        if request.seed_items or request.exclude_items:
            item_lists[row] = request
    return np.array(records, PACKED_REQUEST), item_lists


class _Batch:
    """The memory of one batch in flight. `buffers` keeps alive what its records point to."""

    def __init__(self, shard_count: int) -> None:
        self.requests = np.zeros(MAX_BATCH_SIZE, REQUEST)
        self.lists = np.frombuffer(map_private_memory(SEED_LIST_SIZE * MAX_BATCH_SIZE * (MAX_SEEDS + MAX_SEED_ITEMS)))
        self.results = np.frombuffer(map_private_memory(RESULT_SIZE * (MAX_BATCH_SIZE + 1) * MAX_COUNT), RESULT)
        self.requests_address, self.lists_address = self.requests.ctypes.data, self.lists.ctypes.data
        self.results_address = self.results_end = self.results.ctypes.data
        self.buffers: list[object] = []
        self.cursors = array.array("q", [0] * 2 * shard_count)  # Into the replies, then into their queues.
        self.cursors_address = self.cursors.buffer_info()[0]
        self.with_trending, self.time_ms = False, 0


class Engine:
    """Use an engine from one thread. Any number of its generators may be in flight, or be abandoned."""

    def __init__(
        self,
        manifest: Manifest,
        shard: int,
        files_path: Path,
        live_path: Path | None = None,
        *,
        pool_window: float = 900.0,
        live_bytes: int = DEFAULT_LIVE_BYTES,
    ) -> None:
        """Processes share the live state by passing the same, initially empty `live_path` and the same options."""
        self.shard = Shard(manifest, shard, files_path, live_path, pool_window, live_bytes)
        self.answer = self.shard.answer
        self._context = self.shard.context_address
        self._outbox = map_private_memory(OUTBOX_STRIDE * manifest.shard_count)
        headers = np.ndarray(manifest.shard_count, MESSAGE, self._outbox, 0, OUTBOX_STRIDE)
        self._message_sizes = headers["byte_count"].data
        self._vectors = np.zeros((MAX_BATCH_SIZE, 2), np.int64)
        writer = fill_struct(WRITER, output=self.shard.output_address, vectors=self._vectors.ctypes.data)
        self._writer, self._writer_address = writer[0], writer.ctypes.data
        self._degraded_count = writer["degraded_count"].data
        self.rank_weights = np.zeros(MAX_SEEDS, np.float32)
        self._trending = bytearray(_TRENDING_SIZE)
        self._trending_time_ms = -math.inf
        self._envelope: Envelope | None = None
        self._null_cursors = array.array("q", [0] * 2 * manifest.shard_count)
        self._idle_batches: list[_Batch] = []

        context, allocator = self.shard.context, self.shard.allocator
        context["accumulator"] = create_accumulator(manifest.item_count, allocator)
        context["outbox"] = allocator.pin(np.frombuffer(self._outbox, np.uint8))
        context["rank_weights"] = self.rank_weights.ctypes.data
        context["head_items"] = allocator.pin(
            create_head_bitmap(self.shard.files.common["popular"], manifest.item_count)
        )
        self.set_ranking(manifest.ranking)

    def set_ranking(self, ranking: RankingConfig) -> None:
        context = self.shard.context
        for name in (*WEIGHT_FIELDS, "entry_budget", "seed_rank_limit", "head_limit"):
            context[name] = getattr(ranking, name)
        context["probe_factor"] = round(256 * math.sqrt(ranking.probe_weight))
        self.rank_weights[:] = np.arange(1.0, MAX_SEEDS + 1) ** -ranking.seed_recency_exponent

    def warm(self) -> None:
        """Load the kernels, and map the pages of the files."""
        compile_kernels()
        self.shard.touch_pages()

    def expire_trending(self) -> None:
        self._trending_time_ms = -math.inf

    def recommend(
        self, requests: Sequence[bytes | Request], get_envelope: Callable[[], Envelope], now_ms: int
    ) -> Exchange[Responses]:
        """Return one response per request. A `bytes` request is a user ID with default options.

        `get_envelope` is called after the last round.
        """
        slices: list[PackedResponses] = []
        yield from self.recommend_packed(*pack_requests(requests), get_envelope, now_ms, slices.append)
        bounds = [part.vectors.cumsum(axis=1) - self.shard.output_address for part in slices]
        bodies = [self.shard.output[start:end] for part in bounds for start, end in part.tolist()]
        return Responses(bodies, sum(part.degraded_count for part in slices))

    def recommend_packed(
        self,
        records: NDArray[np.void],
        item_lists: Mapping[int, Request],
        get_envelope: Callable[[], Envelope],
        now_ms: int,
        send_responses: Callable[[PackedResponses], None],
        slice_size: int | None = None,
    ) -> Exchange[None]:
        """Recommend without a Python object per request.

        Each of `records` starts with the layout of PACKED_REQUEST. `item_lists` has, by row, the validated
        requests with `seed_items` or `exclude_items`. With `slice_size`, that many requests are answered at a
        time, and a round without messages precedes each slice, in which the caller can do other work.
        """
        batch = yield from self._read_inputs(records, item_lists, now_ms)
        step, has_all_ids = slice_size or MAX_BATCH_SIZE, self.shard.has_all_item_ids
        slices = [(start, min(start + step, len(records))) for start in range(0, len(records), step)]
        if not has_all_ids:
            for start, end in slices:
                if slice_size:
                    yield {}
                self._rank_rows(batch, start, end)
            plan_id_reads(self._context, batch.results_address, batch.results_end)
            yield from self._run_round(batch)
            attach_remote_ids(batch.cursors_address, batch.results_address, batch.results_end)
        for start, end in slices:
            if slice_size:
                yield {}
            if (envelope := get_envelope()) != self._envelope:
                self._envelope, self._fragments = envelope, encode_fragments(envelope)
                self._writer["fragments"] = get_address(self._fragments)
            if has_all_ids:
                self._rank_rows(batch, start, end, self._writer_address)
            else:
                write_responses(self._writer_address, batch.requests_address, start, end)
            degraded_count = end - start if envelope.pool_degraded else self._degraded_count[0]
            send_responses(PackedResponses(self._vectors[: end - start], degraded_count))
        self._release(batch)

    def rank(self, requests: Sequence[bytes | Request], now_ms: int) -> Exchange[Candidates]:
        """Return what `recommend` would, as indexes."""
        batch = yield from self._read_inputs(*pack_requests(requests), now_ms)
        self._rank_rows(batch, 0, len(requests))
        ends = batch.requests["results_end"][: len(requests)]
        offsets = np.concatenate([[0], (ends - batch.results_address) // RESULT_SIZE])
        results = batch.results[: offsets[-1]]
        scores, sources = np.divmod(results["score_and_sources"], 1 << SOURCE_BIT_COUNT)
        self._release(batch)
        return Candidates(offsets, results["key"].copy(), (scores / 1e6).astype(np.float32), sources.astype(np.uint8))

    def find_similar_items(self, item_id: bytes, count: int) -> Exchange[Neighbors]:
        return self._find_neighbors(item_id, count, ITEM_IDS, ITEM_LISTS, "hidden_items")

    def find_similar_users(self, user_id: bytes, count: int) -> Exchange[Neighbors]:
        return self._find_neighbors(user_id, count, USER_IDS, USER_LISTS, "deleted_users")

    def _find_neighbors(
        self, node_id: bytes, count: int, id_table: int, list_table: int, bitmap: str
    ) -> Exchange[Neighbors]:
        check_range("byte length of the ID", len(node_id), 1, MAX_ID_BYTES)
        check_range("count", count, 1, MAX_COUNT)
        shard = self.shard
        node_indexes = (yield from shard.find_nodes(id_table, Rows.from_buffers([node_id])))["index"]
        if node_indexes[0] == NO_INDEX or shard.live_state.read_bits(bitmap, node_indexes)[0]:
            return Neighbors([], [])
        ((indexes, weights),) = yield from shard.read_lists(list_table, node_indexes)
        rows = np.flatnonzero(~shard.live_state.read_bits(bitmap, indexes))[:count]
        ids = yield from shard.read_ids(id_table, indexes[rows])
        return Neighbors(ids, [float(f"{weight:.4g}") for weight in weights[rows].tolist()])

    def _read_inputs(
        self, records: NDArray[np.void], item_lists: Mapping[int, Request], now_ms: int
    ) -> Exchange[_Batch]:
        check_range("batch size", len(records), 0, MAX_BATCH_SIZE)
        profiles = (yield from encode_request_profiles(self.shard, item_lists)) if item_lists else {}
        batch = self._idle_batches.pop() if self._idle_batches else _Batch(len(self._message_sizes))
        arguments = self._context, batch.requests_address, len(records)
        if not plan_profile_reads(*arguments, get_address(records), records.strides[0]):
            raise InvalidInputError("a request's count or user_id_length is out of range")
        for row, profile in profiles.items():
            batch.requests["request_profile"][row] = get_address(profile)
            batch.buffers.append(profile)
        yield from self._run_round(batch)

        batch.with_trending = bool(abs(now_ms - self._trending_time_ms) >= TRENDING_REFRESH_MS)
        plan_list_reads(*arguments, batch.cursors_address, batch.lists_address, batch.with_trending)
        yield from self._run_round(batch, batch.with_trending)
        batch.time_ms, batch.results_end = now_ms, batch.results_address
        return batch

    def _rank_rows(self, batch: _Batch, start: int, end: int, writer: int = 0) -> None:
        """Rank the batch's next rows. Other batches may have used the engine since its previous ones."""
        if with_trending := start == 0 and batch.with_trending:
            # The results of batches in flight may point into the previous list.
            self._trending, self._trending_time_ms = bytearray(_TRENDING_SIZE), batch.time_ms
            self.shard.context["trending"] = get_address(memoryview(self._trending))
        batch.buffers.append(self._trending)
        addresses = self._context, batch.cursors_address, batch.requests_address
        batch.results_end = rank_requests(*addresses, start, end, batch.results_end, with_trending, writer)

    def _run_round(self, batch: _Batch, includes_empty: bool = False) -> Exchange[None]:
        """Have the messages in the outbox answered, and point the batch's cursors at the replies."""
        messages = {
            shard: self._outbox[OUTBOX_STRIDE * shard : OUTBOX_STRIDE * shard + size + COPY_SIZE]
            for shard, size in enumerate(self._message_sizes.tolist())
            if size > MESSAGE_HEADER_SIZE or includes_empty
        }
        own_message, cursors = messages.pop(self.shard.number, None), batch.cursors
        cursors[:] = self._null_cursors
        if messages:
            replies = yield from exchange_with_peers(messages)
            batch.buffers.append(replies)
            spans = replies.spans if isinstance(replies, RawReplies) else None
            for shard in messages:
                cursors[shard] = spans[shard][0] if spans else get_address(replies[shard])
        if own_message:
            batch.buffers.append(reply := self.shard.answer(own_message))
            cursors[self.shard.number] = get_address(reply)

    def _release(self, batch: _Batch) -> None:
        batch.buffers.clear()
        if len(self._idle_batches) < _MAX_IDLE_BATCHES:
            self._idle_batches.append(batch)
