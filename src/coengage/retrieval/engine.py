"""The request engine of one server and version. It reads only this server's memory, and does no I/O."""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.config.ranking import RankingConfig
from coengage.core.rows import Buffer, compute_offsets
from coengage.index.encoded_ids import COPY_SIZE, ID_HEADER_SIZE, MAX_ENCODED_SIZE
from coengage.index.formats import NO_INDEX
from coengage.index.tables import LOOKUP_BLOCK_LENGTH, Lookup
from coengage.jit.memory import allocate_array
from coengage.jit.types import Array, Bytes, Float32, Int32, UInt8, UInt32
from coengage.live.counters import SCALE_COUNT
from coengage.retrieval.attributes.conditions import create_conditions
from coengage.retrieval.attributes.names import check_attribute_names
from coengage.retrieval.batch_ranking import rank_requests
from coengage.retrieval.context import Batch, Context, Ranking, RequestState, SharedList, SourceRange
from coengage.retrieval.feedback import create_user_feedback
from coengage.retrieval.hop import MAX_SEED_COUNT
from coengage.retrieval.local_responses import LocalSteps
from coengage.retrieval.messages import MAX_MESSAGE_SIZE, MessageBuilder
from coengage.retrieval.options import hash_scenario
from coengage.retrieval.planning import choose_seeds, open_batch
from coengage.retrieval.profiles import Profile
from coengage.retrieval.requests import MAX_BATCH_SIZE, MAX_COUNT, MAX_SEED_ITEMS, Envelope, Request, Responses
from coengage.retrieval.response_parts import ResponseWriter, ResultId, encode_fragments
from coengage.retrieval.response_writer import write_responses
from coengage.retrieval.result_messages import read_results, write_results
from coengage.retrieval.routing import Router, pack_requests, route_requests
from coengage.retrieval.scoring.accumulator import create_accumulator
from coengage.retrieval.scoring.filters import create_head_bitmap
from coengage.retrieval.scoring.fusion import create_fusion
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
from coengage.retrieval.similar_items import create_similar_item_memory
from coengage.retrieval.sources import popular, trending
from coengage.retrieval.sources.table import SOURCES
from coengage.retrieval.sources.value_lists import create_value_lists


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


def _create_batch() -> Batch:
    result_count = (MAX_BATCH_SIZE + 2) * MAX_COUNT  # A request uses the memory after its results.
    return Batch(
        requests=allocate_array(RequestState, MAX_BATCH_SIZE),
        profiles=allocate_array(Profile, MAX_BATCH_SIZE),
        listed_keys=allocate_array(UInt32, MAX_MESSAGE_SIZE // ID_HEADER_SIZE),
        seeds=allocate_array(Seed, MAX_BATCH_SIZE * (MAX_USER_SEEDS + MAX_SEED_ITEMS) + 1),
        queue_seeds=allocate_array(QueueSeed, MAX_BATCH_SIZE * 2 * MAX_QUEUE_SEEDS),
        result_keys=allocate_array(UInt32, result_count),
        result_values=allocate_array(Int32, result_count),
    )


class Engine:
    """Use an engine from one thread."""

    def __init__(self, shard: Shard) -> None:
        self.shard, shard_count = shard, shard.manifest.shard_count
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
            lookups=allocate_array(Lookup, LOOKUP_BLOCK_LENGTH),
            user_ids=allocate_array(UInt8, MAX_BATCH_SIZE * MAX_ENCODED_SIZE + COPY_SIZE),
            seed_selector=create_seed_selector(),
            user_feedback=create_user_feedback(),
            extended_seeds=allocate_array(Seed, MAX_SEED_COUNT),
            accumulator=create_accumulator(),
            similar_items=create_similar_item_memory(shard.manifest.ranking),
            head_queue=create_head_queue(shard.live.items),
            source_ranges=allocate_array(SourceRange, len(SOURCES)),
            leaders=_create_shared_list(SCALE_COUNT * trending.MAX_LENGTH),
        )
        self._vectors = np.zeros((MAX_BATCH_SIZE, 2), np.int64)
        self.vectors: Array[int] = Array(int, self._vectors)  # The address and size of each of the latest responses.
        self._writer, local_writer = (
            ResponseWriter(output=shard.output_bytes, vectors=self.vectors, ids=allocate_array(ResultId, MAX_COUNT))
            for _ in range(2)
        )
        self._batch = _create_batch()
        self.local_steps = LocalSteps(
            router=self._router,
            message=self._messages.view_message(shard.number),
            context=self._context,
            batch=self._batch,
            writer=local_writer,
        )
        self._envelope: Envelope | None = None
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

    def set_scenario_counts(self, counts: Array[int], names: Iterable[str]) -> None:
        """Count the requests that this engine ranks in `counts`: a row for no scenario, and one for each of `names`."""
        self._context.scenario_counts = counts
        self._context.scenario_hashes = Array.convert(UInt32, [hash_scenario(name) for name in ("", *names)])

    def expire_trending(self) -> None:
        self._context.trending_time_ms = -(1 << 62)
        self._context.value_lists.generation += 1

    def set_local_envelope(self, envelope: Envelope) -> None:
        """Set what `write_responses` writes around the results of `local_steps`."""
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

    def respond(self, group: RequestGroup, envelope: Envelope, reply: Buffer | None = None) -> int:
        """Fill `vectors` with the responses of `group`, and return how many are degraded.

        Another shard's group needs that shard's `reply`. The responses are valid until the next use of the engine.
        """
        if reply is None:
            self._rank_message(group.message)
        else:
            read_results(self._batch, len(group.rows), Array(UInt8, reply))
        if envelope != self._envelope:
            self._envelope, self._writer.fragments = envelope, Array(UInt8, encode_fragments(envelope))
        degraded_count = write_responses(self._context, self._batch, self._writer)
        return len(group.rows) if envelope.pool_degraded else degraded_count

    def collect_responses(
        self, groups: Sequence[RequestGroup], replies: Mapping[int, Buffer], envelope: Envelope
    ) -> Responses:
        """Return the responses in row order. `replies` has those of other shards, by the index of their group."""
        bodies, degraded_count = [b""] * sum(len(group.rows) for group in groups), 0
        output, output_address = self.shard.output, self.shard.output_bytes.span[0]
        for index, group in enumerate(groups):
            reply = None if group.shard == self.shard.number else replies[index]
            degraded_count += self.respond(group, envelope, reply)
            for row, (address, size) in zip(group.rows, self._vectors[: len(group.rows)].tolist(), strict=True):
                bodies[row] = output[address - output_address : address - output_address + size]
        return Responses(bodies, degraded_count)

    def rank_for_peer(self, message: Buffer) -> bytes:
        """Return the reply to RANK_REQUESTS, or raise ValueError if the message is malformed."""
        self._rank_message(message)
        size = write_results(self._context, self._batch, 0, self._batch.request_count, self.shard.output_bytes)
        return self.shard.output[:size]

    def rank(self, group: RequestGroup) -> Candidates:
        """Return the results of a group of this shard as item keys."""
        self._rank_message(group.message)
        batch = self._batch
        offsets = compute_offsets(batch.requests.values["result_count"][: len(group.rows)])
        scores, sources = np.divmod(batch.result_values.values[: offsets[-1]], 1 << SOURCE_BIT_COUNT)
        keys = batch.result_keys.values[: offsets[-1]].copy()
        return Candidates(offsets, keys, (scores / 1e6).astype(np.float32), sources.astype(np.uint8))

    def read_seeds(self, group: RequestGroup) -> tuple[int, list[int], list[float], NDArray[np.uint32]]:
        """Return the cluster of the only request, its seeds' indexes and weights, and the keys of its new seeds."""
        batch, selector = self._batch, self._context.seed_selector
        self._plan_message(group.message)
        request = batch.requests.values[0]
        seeds = batch.seeds.values[: request["seeds"]["length"]]
        newest_keys = selector.newest_items.values["key"][: selector.newest_count]
        keys = np.append(batch.listed_keys.values[: request["listed_seed_count"]], newest_keys)
        new_keys = keys[(keys >= self.shard.live.items.known_count) & (keys != NO_INDEX)]
        return int(request["cluster"]), seeds["key"].tolist(), seeds["weight"].tolist(), new_keys

    def _plan_message(self, message: Buffer) -> None:
        """The batch then points into `message`, which the caller must keep alive."""
        open_batch(self._context, self._batch, Array(UInt8, message))
        choose_seeds(self._context, self._batch)

    def _rank_message(self, message: Buffer) -> None:
        self._plan_message(message)
        rank_requests(self._context, self._batch)
