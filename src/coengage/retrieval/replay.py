"""Replays the events after a version's log cut through the engine, and ranks before each query's event."""

from collections.abc import Sequence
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
from coengage.jit.types import Bytes
from coengage.model.fusion import FusionInputs
from coengage.retrieval.engine import Engine
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import ALL_SOURCES, Request
from coengage.retrieval.routing import pack_requests


class Variant(NamedTuple):
    ranking: RankingConfig  # Only the values that serving reads have an effect.
    sources: int = ALL_SOURCES


class ReplayResult(NamedTuple):
    """One variant's responses, by query and rank."""

    items: NDArray[np.int32]  # As the log numbers them, padded with NO_ITEM. Those that it lacks share one number.
    scores: NDArray[np.float32]
    is_new_item: NDArray[np.bool_]  # The version lacks it.
    # If requested, by rescored query. The `items` of those queries are then in the order of the inputs.
    fusion_inputs: dict[int, FusionInputs]


def _find_item_keys(engine: LocalEngine, item_ids: pa.Array) -> pa.Array:
    """Return each item's key in the version or in the live state, or else NO_INDEX."""
    shard = engine.engines[0].shard
    keys = engine.run(shard.find_nodes(ITEM_IDS, Rows.from_arrow(item_ids)))["index"].astype(np.int64)
    new_keys = shard.manifest.item_count + np.arange(shard.live.items.totals.new_count, dtype=np.uint32)
    new_ids = pa.array(engine.run(shard.read_item_ids(new_keys)), item_ids.type)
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
        log, local_engine = self.log, LocalEngine(self.manifest, self.directory, pool_window=self.pool_window)
        shard, shape = local_engine.engines[0].shard, (len(rows), count)
        engines = [Engine(shard) for _ in variants]
        for engine, variant in zip(engines, variants, strict=True):
            engine.set_ranking(variant.ranking)
        results = [
            ReplayResult(np.full(shape, NO_ITEM, np.int32), np.zeros(shape, np.float32), np.zeros(shape, np.bool_), {})
            for _ in variants
        ]

        # Like a server, start with the events of the last pool window, which the version has read.
        window_start = np.searchsorted(log.times, self.manifest.cut_time_ms - 1000 * self.pool_window)
        local_engine.apply_events(self._read_events(int(window_start), self.cut, 0), self.manifest.cut_time_ms)
        live_events, applied_count = self._read_events(self.cut, len(log.times), 1), 0
        user_ids = log.events["user_id"].take(rows).cast(pa.binary()).to_pylist()
        live_counts, times = (log.count_earlier_events(rows) - self.cut).tolist(), log.times[rows].tolist()
        for query, (user_id, live_count, now_ms) in enumerate(zip(user_ids, live_counts, times, strict=True)):
            if applied_count < live_count:
                local_engine.apply_events(live_events[applied_count:live_count], now_ms)
            applied_count, groups = live_count, {}
            for engine, (_, sources), result in zip(engines, variants, results, strict=True):
                if sources not in groups:
                    buffers: list[Bytes] = []
                    [groups[sources]] = engine.group_requests(
                        pack_requests([Request(user_id, count, sources)], buffers)
                    )
                _, keys, scores, _ = local_engine.run(engine.rank(groups[sources]))
                if keep_fusion_inputs and (rescored := engine.take_fusion_inputs()):
                    keys, result.fusion_inputs[query] = rescored
                result.items[query, : len(keys)], result.scores[query, : len(scores)] = keys, scores

        item_keys = _find_item_keys(local_engine, log.item_ids)
        for result in results:
            result.is_new_item[:] = result.items >= self.manifest.item_count
            numbers = pc.index_in(result.items.ravel(), item_keys).fill_null(len(item_keys)).to_numpy()
            np.copyto(result.items, numbers.reshape(shape), where=result.items != NO_ITEM)
        return results

    def _read_events(self, start: int, end: int, offset: int) -> pa.Table:
        """Return the rows as if each was acknowledged at its timestamp, `offset` commits after the log cut."""
        events = self.log.events[start:end]
        return add_log_columns(events, self.manifest.log_offset + offset, events["timestamp"])
