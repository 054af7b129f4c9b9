"""The rankers that `coengage evaluate` compares: the serving kernels, and a popularity baseline."""

import heapq
import itertools
import math
from collections import defaultdict

import msgspec
import numpy as np
import pyarrow as pa

from coengage.evaluation.protocols import CANDIDATE_COUNT
from coengage.events.schema import add_log_columns
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import ALL_SOURCES, SOURCE_BITS, Request

ID_LIST_TYPE = pa.list_(pa.string())


class _Response(msgspec.Struct):
    items: list[str]


class EngineRanker:
    """Ranks with each candidate source alone, and with their fusion."""

    def __init__(self, engine: LocalEngine) -> None:
        self._engine = engine
        self._offsets = itertools.count(1)

    def apply_events(self, events: pa.Table, now_ms: int) -> None:
        self._engine.apply_events(add_log_columns(events, next(self._offsets), events["timestamp"]), now_ms)

    def rank_items(self, user_ids: pa.Array, now_ms: int) -> dict[str, pa.ListArray]:
        users, decoder, results = user_ids.cast(pa.binary()).to_pylist(), msgspec.json.Decoder(_Response), {}
        for name, sources in ({"fused": ALL_SOURCES} | SOURCE_BITS).items():
            bodies = self._engine.recommend([Request(user, CANDIDATE_COUNT, sources) for user in users], now_ms)
            results[name] = pa.array((decoder.decode(body).items for body in bodies), ID_LIST_TYPE)
        return results


class PopularityRanker:
    """Ranks items by their distinct engagers, live events included, with an optional time decay."""

    def __init__(self, train: pa.Table, half_life_ms: float = math.inf, name: str = "popularity") -> None:
        self._half_life_ms, self._name = half_life_ms, name
        self._log_scores: dict[str, float] = defaultdict(lambda: -math.inf)
        self._seen_items: dict[str, set[str]] = defaultdict(set)
        self.apply_events(train, 0)

    def apply_events(self, events: pa.Table, now_ms: int) -> None:
        columns = (events[name].to_pylist() for name in ("user_id", "item_id", "timestamp"))
        for user, item, timestamp in zip(*columns, strict=True):
            if item not in self._seen_items[user]:
                self._seen_items[user].add(item)
                self._log_scores[item] = np.logaddexp2(self._log_scores[item], timestamp / self._half_life_ms)

    def rank_items(self, user_ids: pa.Array, now_ms: int) -> dict[str, pa.ListArray]:
        histories = [self._seen_items[user] for user in user_ids.to_pylist()]
        length = CANDIDATE_COUNT + max(map(len, histories))
        items = heapq.nlargest(length, self._log_scores, self._log_scores.__getitem__)
        unseen_items = (itertools.filterfalse(history.__contains__, items) for history in histories)
        return {
            self._name: pa.array([list(itertools.islice(row, CANDIDATE_COUNT)) for row in unseen_items], ID_LIST_TYPE)
        }
