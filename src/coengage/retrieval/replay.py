"""Replays the events after a version's log cut through the engine, and ranks before each query's event."""

from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.config.ranking import RankingConfig
from coengage.core.manifest import Manifest
from coengage.core.rows import Rows
from coengage.events.replay_log import NO_ITEM, Indexes, ReplayLog
from coengage.events.schema import add_log_columns
from coengage.index.formats import ITEM_IDS
from coengage.jit.types import Array, UInt8
from coengage.model.fusion import FusionInputs
from coengage.retrieval.batch_ranking import rank_requests
from coengage.retrieval.engine import Engine
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.planning import choose_seeds, open_batch
from coengage.retrieval.requests import ALL_SOURCES
from coengage.retrieval.routing import pack_requests, route_requests
from coengage.retrieval.scoring.fusion import create_fusion_inputs, move_fusion_inputs
from coengage.retrieval.scoring.selection import SOURCE_BIT_COUNT
from coengage.retrieval.shard import Shard

# Computing the trending list costs as much as five queries, so the network's training queries share it for this long.
_TRENDING_STEP_MS = 30_000


class Variant(NamedTuple):
    ranking: RankingConfig  # Only the values that serving reads have an effect.
    sources: int = ALL_SOURCES


class ReplayResult(NamedTuple):
    """One variant's responses, by query and rank."""

    items: NDArray[np.int32]  # As the log numbers them, padded with NO_ITEM. Those that it lacks share one number.
    scores: NDArray[np.float32]  # In millionths.
    is_new_item: NDArray[np.bool_]  # The version lacks it.
    # Empty unless requested. A rescored query's `items` are then in the order of its inputs. Other totals are 0.
    fusion_inputs: FusionInputs


def _create_result(query_count: int, count: int, keep_fusion_inputs: bool) -> ReplayResult:
    shape, inputs = (query_count, count), create_fusion_inputs(query_count * keep_fusion_inputs)
    return ReplayResult(np.full(shape, NO_ITEM, np.int32), np.zeros(shape, np.float32), np.zeros(shape, bool), inputs)


def _create_ranker(
    shard: Shard, variant: Variant, requests: NDArray[np.void], result: ReplayResult
) -> Callable[[int, bool], None]:
    """Return a function that fills one query's row of `result`. `Engine.rank` has four times its overhead."""
    engine, requests = Engine(shard), requests.copy()
    engine.set_ranking(variant.ranking)
    requests["count"], requests["sources"] = result.items.shape[1], variant.sources
    steps, records = engine.local_steps, requests[:, None].view(np.uint8)
    context, batch = steps.context, steps.batch
    counts, keys, values = batch.requests.values["result_count"], batch.result_keys.values, batch.result_values.values

    def rank_query(query: int, keeps_trending: bool) -> None:
        if keeps_trending:
            context.trending_time_ms = shard.live.clock.now_ms
        route_requests(steps.router, Array(UInt8, records[query].data), requests.itemsize, 0)
        open_batch(context, batch, steps.message)
        choose_seeds(context, batch)
        rank_requests(context, batch)
        count, ranked_keys = counts[0], keys
        result.scores[query, :count] = values[:count] >> SOURCE_BIT_COUNT
        if len(result.fusion_inputs.totals) and context.fusion.candidate_count:
            ranked_keys = move_fusion_inputs(context.fusion, result.fusion_inputs, query)
            count = len(ranked_keys)
        result.items[query, :count] = ranked_keys[:count]

    return rank_query


def _find_item_keys(engine: LocalEngine, item_ids: pa.Array) -> pa.Array:
    """Return each item's key in the version or in the live state, or else NO_INDEX."""
    shard = engine.engines[0].shard
    keys = shard.find_nodes(ITEM_IDS, Rows.from_arrow(item_ids))["index"].astype(np.int64)
    new_keys = shard.manifest.item_count + np.arange(shard.live.items.totals.new_count, dtype=np.uint32)
    new_ids = pa.array(shard.read_item_ids(new_keys), item_ids.type)
    keys[pc.index_in(new_ids, item_ids).to_numpy()] = new_keys
    return pa.array(keys)


class Replay(NamedTuple):
    """A version with one shard, which has read the first `cut` events of `log`, and any events before those."""

    log: ReplayLog
    cut: int
    manifest: Manifest
    directory: Path
    pool_window: float

    @property
    def event_count(self) -> int:
        return self.manifest.event_count + len(self.log.times) - self.cut

    def rank_queries(
        self, rows: Indexes, variants: Sequence[Variant], count: int, keep_fusion_inputs: bool = False
    ) -> list[ReplayResult]:
        """Return each variant's best `count` items for the ascending `rows`, none of which precedes the cut."""
        results = [_create_result(len(rows), count, keep_fusion_inputs) for _ in variants]
        log, engine = self.log, LocalEngine(self.manifest, self.directory, pool_window=self.pool_window)
        shard, cut_time_ms = engine.engines[0].shard, self.manifest.cut_time_ms
        requests = pack_requests(log.events["user_id"].take(rows).cast(pa.binary()).to_pylist(), [])
        rankers = [
            _create_ranker(shard, variant, requests, result) for variant, result in zip(variants, results, strict=True)
        ]
        # Like a server, start with the events of the last pool window, which the version has read.
        window_start = np.searchsorted(log.times, cut_time_ms - 1000 * self.pool_window)
        engine.apply_events(self._read_events(int(window_start), self.cut, 0), cut_time_ms)
        (writer,) = engine.writers
        apply_events = writer.prepare_replay(self._read_events(self.cut, len(log.times), 1))
        live_counts, times = (log.count_earlier_events(rows) - self.cut).tolist(), log.times[rows].tolist()
        for query, (live_count, now_ms) in enumerate(zip(live_counts, times, strict=True)):
            writer.set_clock(now_ms)
            apply_events(live_count)
            is_same_step = query > 0 and now_ms // _TRENDING_STEP_MS == times[query - 1] // _TRENDING_STEP_MS
            for rank_query in rankers:
                rank_query(query, keep_fusion_inputs and is_same_step)

        item_keys = _find_item_keys(engine, log.item_ids)
        for result in results:
            numbers = pc.index_in(result.items.ravel(), item_keys).fill_null(len(item_keys)).to_numpy()
            result.is_new_item[:] = result.items >= self.manifest.item_count
            np.copyto(result.items, numbers.reshape(result.items.shape), where=result.items != NO_ITEM)
        return results

    def _read_events(self, start: int, end: int, offset: int) -> pa.Table:
        """Return the rows as if each was acknowledged at its timestamp, `offset` commits after the log cut."""
        events = self.log.events[start:end]
        return add_log_columns(events, self.manifest.log_offset + offset, events["timestamp"])
