"""The rankers of a fixed split: the serving kernels, and a popularity baseline."""

import itertools
from collections import Counter, defaultdict

import msgspec
import pyarrow as pa

from coengage.evaluation.metrics import CANDIDATE_COUNT
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import ALL_SOURCES, SOURCE_BITS, Request

ID_LIST_TYPE = pa.list_(pa.string())
FUSED = "fused"
METHOD_SOURCES = {FUSED: ALL_SOURCES} | SOURCE_BITS


class _Response(msgspec.Struct):
    items: list[str]


class EngineRanker:
    """Ranks at the time of the build, with each candidate source alone and with their fusion."""

    def __init__(self, engine: LocalEngine) -> None:
        self._engine, self._now_ms = engine, engine.engines[0].shard.manifest.cut_time_ms

    def rank_items(self, user_ids: pa.Array) -> dict[str, pa.ListArray]:
        users, decoder, results = user_ids.cast(pa.binary()).to_pylist(), msgspec.json.Decoder(_Response), {}
        for name, sources in METHOD_SOURCES.items():
            bodies = self._engine.recommend([Request(user, CANDIDATE_COUNT, sources) for user in users], self._now_ms)
            results[name] = pa.array((decoder.decode(body).items for body in bodies), ID_LIST_TYPE)
        return results


class PopularityRanker:
    """Ranks items by their distinct engagers."""

    def __init__(self, train: pa.Table) -> None:
        pairs = dict.fromkeys(zip(train["user_id"].to_pylist(), train["item_id"].to_pylist(), strict=True))
        self._items = [item for item, _ in Counter(item for _, item in pairs).most_common()]
        self._seen_items: dict[str, set[str]] = defaultdict(set)
        for user, item in pairs:
            self._seen_items[user].add(item)

    def rank_items(self, user_ids: pa.Array) -> dict[str, pa.ListArray]:
        rows = (
            itertools.filterfalse(self._seen_items[user].__contains__, self._items) for user in user_ids.to_pylist()
        )
        return {"popularity": pa.array([list(itertools.islice(row, CANDIDATE_COUNT)) for row in rows], ID_LIST_TYPE)}
