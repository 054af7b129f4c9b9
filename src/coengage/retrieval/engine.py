"""The request engine of one server and version. It does no I/O: calls that may need other shards are generators."""

from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from coengage.config.ranking import RankingConfig
from coengage.core.rows import Buffer, compute_offsets
from coengage.index.encoded_ids import COPY_SIZE, ID_HEADER_SIZE, MAX_ENCODED_SIZE
from coengage.index.formats import ITEM_IDS, ITEM_LISTS, NO_INDEX
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Bytes, Float32, Int32, UInt8, UInt32
from coengage.live.counters import SCALE_COUNT
from coengage.model.fusion import FusionInputs
from coengage.retrieval.attributes.conditions import create_conditions
from coengage.retrieval.attributes.names import check_attribute_names
from coengage.retrieval.batch_ranking import rank_requests
from coengage.retrieval.context import Batch, Context, Ranking, RequestState, SharedList, SourceRange
from coengage.retrieval.graph_reads import Span
from coengage.retrieval.hop import MAX_SEED_COUNT
from coengage.retrieval.local_responses import LocalSteps
from coengage.retrieval.messages import (
    MAX_MESSAGE_SIZE,
    RANK_REQUESTS,
    READ_SEEDS,
    Exchange,
    MessageBuilder,
    exchange_with_peers,
    get_message_kind,
)
from coengage.retrieval.options import hash_scenario
from coengage.retrieval.planning import open_batch, plan_list_reads
from coengage.retrieval.profiles import Profile
from coengage.retrieval.requests import MAX_BATCH_SIZE, MAX_COUNT, MAX_SEED_ITEMS, Envelope, Request, Responses
from coengage.retrieval.response_json import ResponseWriter, ResultId, encode_fragments, plan_id_reads, write_responses
from coengage.retrieval.result_messages import read_results, write_results
from coengage.retrieval.routing import Router, pack_requests, route_requests
from coengage.retrieval.scoring.accumulator import create_accumulator
from coengage.retrieval.scoring.filters import create_head_bitmap
from coengage.retrieval.scoring.fusion import create_fusion, take_fusion_inputs
from coengage.retrieval.scoring.head_limit import create_head_queue
from coengage.retrieval.scoring.selection import SOURCE_BIT_COUNT
from coengage.retrieval.seeds import (
    AGE_OCTAVE_COUNT,
    MAX_QUEUE_SEEDS,
    MAX_USER_SEEDS,
    QueueSeed,
    Seed,
    create_seed_selector,
)
from coengage.retrieval.shard import Shard
from coengage.retrieval.sources import popular, trending
from coengage.retrieval.sources.table import SOURCES
from coengage.retrieval.sources.value_lists import create_value_lists

_MAX_IDLE_BATCHES = 8


class RequestGroup(NamedTuple):
    """Requests whose users belong to one shard."""

    shard: int
    rows: Sequence[int]
    message: bytes


class Candidates(NamedTuple):
    """Each request's results in CSR form. An item at or above the item count is unknown to the version."""

    offsets: NDArray[np.int64]
    items: NDArray[np.uint32]
    scores: NDArray[np.float32]
    sources: NDArray[np.uint8]


def _create_shared_list(capacity: int) -> SharedList:
    return SharedList(keys=allocate_array(UInt32, capacity), weights=allocate_array(Float32, capacity))


def _create_batch(shard_count: int) -> Batch:
    result_count = (MAX_BATCH_SIZE + 1) * MAX_COUNT  # A request uses the memory after its results.
    return Batch(
        requests=allocate_array(RequestState, MAX_BATCH_SIZE),
        profiles=allocate_array(Profile, MAX_BATCH_SIZE),
        listed_keys=allocate_array(UInt32, MAX_MESSAGE_SIZE // ID_HEADER_SIZE),
        seeds=allocate_array(Seed, MAX_BATCH_SIZE * (MAX_USER_SEEDS + MAX_SEED_ITEMS) + 1),
        queue_seeds=allocate_array(QueueSeed, MAX_BATCH_SIZE * 2 * MAX_QUEUE_SEEDS),
        result_keys=allocate_array(UInt32, result_count),
        result_values=allocate_array(Int32, result_count),
        replies=allocate_array(Span, shard_count),
    )


class Engine:
    """Use an engine from one thread. Any number of its generators may be in flight, or be abandoned."""

    def __init__(self, shard: Shard) -> None:
        self.shard, shard_count = shard, shard.manifest.shard_count
        self._has_all_item_ids = shard.files.is_replicated(ITEM_IDS)
        self.needs_rounds = not (self._has_all_item_ids and shard.files.is_replicated(ITEM_LISTS))
        self._messages = MessageBuilder(shard_count)
        self._router = Router(
            own_shard=shard.number,
            outbox=self._messages.outbox,
            shards=allocate_array(UInt8, MAX_BATCH_SIZE),
            encoded_user_id=allocate_array(UInt8, MAX_ENCODED_SIZE + COPY_SIZE),
            conditions=create_conditions(shard.live.attributes),
        )
        self._request_shards = self._router.shards.values.data
        self._context = Context(
            graph=shard.graph,
            live=shard.live,
            head_items=create_head_bitmap(shard.graph, shard.live.items),
            trending=_create_shared_list(trending.MAX_LENGTH),
            popular=SharedList(keys=allocate_array(UInt32, popular.MAX_LENGTH), weights=shard.graph.popular_weights),
            value_lists=create_value_lists(),
            conditions=self._router.conditions,
            blocked_change_count=-1,
            lookups=shard.reader.lookups,
            user_ids=allocate_array(UInt8, MAX_BATCH_SIZE * MAX_ENCODED_SIZE + COPY_SIZE),
            seed_selector=create_seed_selector(),
            extended_seeds=allocate_array(Seed, MAX_SEED_COUNT),
            accumulator=create_accumulator(),
            head_queue=create_head_queue(shard.live.items),
            source_ranges=allocate_array(SourceRange, len(SOURCES)),
            leaders=_create_shared_list(SCALE_COUNT * trending.MAX_LENGTH),
            outbox=self._messages.outbox,
        )
        self._vectors = np.zeros((MAX_BATCH_SIZE, 2), np.int64)
        self.vectors: Array[int] = Array(int, self._vectors)  # The address and size of each of the latest responses.
        self._writer, local_writer = (
            ResponseWriter(
                output=shard.reader.output, vectors=self.vectors, ids=allocate_array(ResultId, 2 * MAX_COUNT)
            )
            for _ in range(2)
        )
        self.local_steps = LocalSteps(
            router=self._router,
            message=self._messages.view_message(shard.number),
            context=self._context,
            batch=_create_batch(shard_count),
            writer=local_writer,
        )
        self._envelope: Envelope | None = None
        self._idle_batches: list[Batch] = []
        self.set_ranking(shard.manifest.ranking)

    def set_ranking(self, ranking: RankingConfig) -> None:
        self._context.ranking = Ranking(**{name: getattr(ranking, name) for name in Ranking.__annotations__})
        rank_weights = np.arange(1.0, ranking.seed_rank_limit + 1) ** -ranking.seed_recency_exponent
        self._context.seed_selector.rank_weights = Array.convert(Float32, rank_weights)
        age_weights = 2 ** (-ranking.seed_age_exponent * np.arange(AGE_OCTAVE_COUNT))
        self._context.seed_selector.age_weights = Array.convert(Float32, age_weights)
        shares = np.divide(ranking.trending_shares, sum(ranking.trending_shares))
        self._context.trending_shares, self._context.fusion = Array(float, shares), create_fusion(ranking.fusion)
        self.expire_trending()

    def take_fusion_inputs(self) -> tuple[NDArray[np.uint32], FusionInputs] | None:
        """Return the candidates and the network's inputs if a request was rescored since the last call."""
        return take_fusion_inputs(self._context.fusion)

    def set_scenario_counts(self, counts: Array[int], names: Iterable[str]) -> None:
        """Count the requests that this engine ranks in `counts`: a row for no scenario, and one for each of `names`."""
        self._context.scenario_counts = counts
        self._context.scenario_hashes = Array.convert(UInt32, [hash_scenario(name) for name in ("", *names)])

    def expire_trending(self) -> None:
        self._context.trending_time_ms = -(1 << 62)
        self._context.value_lists.generation += 1

    def set_local_envelope(self, envelope: Envelope) -> None:
        """Set what `respond_locally` writes around the results of `local_steps`."""
        self.local_steps.writer.fragments = Array(UInt8, encode_fragments(envelope))

    def group_requests(self, records: NDArray[np.void]) -> list[RequestGroup]:
        """Split contiguous `records`, each of which starts with a PACKED_REQUEST, by the shard of their users."""
        groups, start, record_bytes = [], 0, Array[int](UInt8, records.view(np.uint8).data)
        self._router.has_unknown_name = False
        while start < len(records):
            count = route_requests(self._router, record_bytes, records.itemsize, start)
            messages = self._messages.copy_messages()
            rows: dict[int, list[int]] = {shard: [] for shard in messages}
            for row, shard in enumerate(self._request_shards[:count], start):
                rows[shard].append(row)
            groups += [RequestGroup(shard, rows[shard], message) for shard, message in messages.items()]
            start += count
        return groups

    def has_unknown_name(self) -> bool:
        """Return whether any request of the last `group_requests` call needs `check_attribute_names`."""
        return self._router.has_unknown_name

    def group_valid_requests(self, requests: Sequence[bytes | Request]) -> list[RequestGroup]:
        """Raise InvalidInputError for an invalid request. A `bytes` request is a user ID with default options."""
        buffers: list[Bytes] = []
        groups = self.group_requests(pack_requests(requests, buffers))
        for request in requests if self.has_unknown_name() else ():
            if isinstance(request, Request):
                check_attribute_names(self.shard.live.attributes, request)
        return groups

    def respond(self, group: RequestGroup, get_envelope: Callable[[], Envelope]) -> Exchange[int]:
        """Fill `vectors` with the responses of `group`, which its shard ranks, and return how many are degraded.

        `get_envelope` is called after the last round. The responses are valid until the next use of the engine.
        """
        if group.shard != self.shard.number:
            replies = yield from exchange_with_peers({group.shard: group.message})
            return (yield from self._respond_from_reply(group, replies[group.shard], get_envelope))
        batch = self._take_batch()
        inputs = yield from self._plan_batch(batch, group.message)
        rank_requests(self._context, batch)
        del inputs
        return (yield from self._write_responses(batch, len(group.rows), get_envelope))

    def answer(self, message: Buffer) -> Exchange[bytes]:
        """Return the reply to a peer's message, or raise ValueError if the message is malformed."""
        kind = get_message_kind(message)
        if kind == READ_SEEDS:
            return (yield from self._answer_seed_read(message))
        if kind != RANK_REQUESTS:
            return self.shard.answer_read(message)
        batch = self._take_batch()
        inputs = yield from self._plan_batch(batch, message)
        rank_requests(self._context, batch)
        reply = self.shard.output[: write_results(self._context, batch, self.shard.reader.output)]
        del inputs
        self._release_batch(batch)
        return reply

    def _answer_seed_read(self, message: Buffer) -> Exchange[bytes]:
        batch, selector, shard = self._take_batch(), self._context.seed_selector, self.shard
        inputs: list[Bytes] = [Array(UInt8, message)]
        if open_batch(self._context, batch, inputs[0]):
            inputs += yield from self._run_round(batch)
        plan_list_reads(self._context, batch)  # No round follows, during which other batches would change `selector`.
        request = batch.requests.values[0]
        seeds = batch.seeds.values[: request["seeds"]["length"]]
        reply = int(request["cluster"]), seeds["key"].tolist(), seeds["weight"].tolist()
        newest_keys = selector.newest_items.values["key"][: selector.newest_count]
        keys = np.append(batch.listed_keys.values[: request["listed_seed_count"]], newest_keys)
        del inputs
        self._release_batch(batch)
        new_keys = keys[(keys >= shard.live.items.known_count) & (keys != NO_INDEX)]
        new_ids = yield from shard.read_item_ids(new_keys[~shard.find_blocked(new_keys)])
        return msgspec.msgpack.encode((*reply, new_ids))

    def recommend(
        self, requests: Sequence[bytes | Request], get_envelope: Callable[[], Envelope]
    ) -> Exchange[Responses]:
        """Return one response per request. A `bytes` request is a user ID with default options."""
        bodies, degraded_count, output_address = [b""] * len(requests), 0, self.shard.reader.output.span[0]
        groups = self.group_valid_requests(requests)
        # One round ranks a group on each other shard. Only a very large batch has further groups for a shard.
        messages = {group.shard: group.message for group in groups if group.shard != self.shard.number}
        replies = yield from exchange_with_peers(messages)
        for group in groups:
            if messages.get(group.shard) is group.message:
                degraded_count += yield from self._respond_from_reply(group, replies[group.shard], get_envelope)
            else:
                degraded_count += yield from self.respond(group, get_envelope)
            for row, (address, size) in zip(group.rows, self._vectors[: len(group.rows)].tolist(), strict=True):
                bodies[row] = self.shard.output[address - output_address : address - output_address + size]
        return Responses(bodies, degraded_count)

    def rank(self, group: RequestGroup) -> Exchange[Candidates]:
        """Return the results of a group of this shard as item keys."""
        batch = self._take_batch()
        inputs = yield from self._plan_batch(batch, group.message)
        rank_requests(self._context, batch)
        del inputs
        offsets = compute_offsets(batch.requests.values["result_count"][: len(group.rows)])
        scores, sources = np.divmod(batch.result_values.values[: offsets[-1]], 1 << SOURCE_BIT_COUNT)
        keys = batch.result_keys.values[: offsets[-1]].copy()
        self._release_batch(batch)
        return Candidates(offsets, keys, (scores / 1e6).astype(np.float32), sources.astype(np.uint8))

    def _plan_batch(self, batch: Batch, message: Buffer) -> Exchange[list[Bytes]]:
        """Return the buffers that must stay alive until the batch is ranked."""
        inputs: list[Bytes] = [Array(UInt8, message)]
        if open_batch(self._context, batch, inputs[0]):
            inputs += yield from self._run_round(batch)
        if plan_list_reads(self._context, batch):
            inputs += yield from self._run_round(batch)
        return inputs

    def _respond_from_reply(
        self, group: RequestGroup, reply: Buffer, get_envelope: Callable[[], Envelope]
    ) -> Exchange[int]:
        batch = self._take_batch()
        read_results(batch, len(group.rows), Array(UInt8, reply))
        return (yield from self._write_responses(batch, len(group.rows), get_envelope))

    def _write_responses(self, batch: Batch, count: int, get_envelope: Callable[[], Envelope]) -> Exchange[int]:
        has_remote_ids = not self._has_all_item_ids and plan_id_reads(self._context, batch)
        inputs = (yield from self._run_round(batch)) if has_remote_ids else None
        degraded_count = self._finish_batch(batch, count, get_envelope())
        del inputs
        return degraded_count

    def _finish_batch(self, batch: Batch, count: int, envelope: Envelope) -> int:
        """Write the responses, release `batch`, and return the number of degraded responses."""
        if envelope != self._envelope:
            self._envelope, self._writer.fragments = envelope, Array(UInt8, encode_fragments(envelope))
        degraded_count = write_responses(self._context, batch, self._writer)
        self._release_batch(batch)
        return count if envelope.pool_degraded else degraded_count

    def _run_round(self, batch: Batch) -> Exchange[list[Bytes]]:
        """Have the outbox's messages answered, point the batch at the replies, and return them."""
        replies = yield from exchange_with_peers(self._messages.copy_messages())
        arrays: list[Bytes] = [Array(UInt8, reply) for reply in replies.values()]
        batch.replies.values["data"][list(replies)] = [array.span for array in arrays]
        return arrays

    def _take_batch(self) -> Batch:
        return self._idle_batches.pop() if self._idle_batches else _create_batch(self.shard.manifest.shard_count)

    def _release_batch(self, batch: Batch) -> None:
        if len(self._idle_batches) < _MAX_IDLE_BATCHES:
            self._idle_batches.append(batch)
