"""A plain, slow implementation of the ranking, on the same serving files. Items are identified by their IDs."""

import bisect
import functools
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

import msgspec
import numpy as np

from coengage.core.ids import hash_rows
from coengage.core.rows import Rows
from coengage.index import formats
from coengage.index.formats import NO_INDEX
from coengage.index.shard_files import ShardFiles
from coengage.retrieval.requests import FALLBACK, U2I2I, U2U2I, Request
from tests.support.pool_reference import ReferencePool


@functools.cache
def hash_id(node_id):
    return int(hash_rows(Rows.from_buffers([node_id.encode()]), 0)[0])


def compute_level(event_weight):
    return min(max(round(24 * math.log1p(event_weight)), 1), 127)


class ReferenceGraph:
    def __init__(self, manifest, directory):
        shards = [ShardFiles(manifest, shard, directory) for shard in range(manifest.shard_count)]
        self.files = shards[0]
        self._parts = [
            sorted({part.first_index: part for files in shards for part in files.get_parts(table)}.values())
            for table in range(len(formats.TABLE_NAMES))
        ]
        self.read_id = functools.cache(self._read_id)

    def _locate_row(self, table, index):
        part = self._parts[table][bisect.bisect(self._parts[table], index, key=lambda part: part.end_index)]
        return part.arrays, index - part.first_index

    def _read_id(self, table, index):
        arrays, row = self._locate_row(table, index)
        text = arrays["cells"][row * arrays["shape"][0] :].data
        if text[:2] == b"\0\0":
            text = text[int.from_bytes(text[2:8], "little") :]
        return str(text[2 : 2 + int.from_bytes(text[:2], "little") % 0x8000], "utf-8")

    def find_node(self, table, node_id):
        """Return the index (or None) and the codes."""
        indexes = range(self.files.get_boundaries(table)[-1])
        index = bisect.bisect_left(indexes, hash_id(node_id), key=lambda index: hash_id(self.read_id(table, index)))
        if index not in indexes or self.read_id(table, index) != node_id:
            return None, []
        arrays, row = self._locate_row(table, index)
        codes = arrays["codes"][row].tolist()
        while codes and codes[-1] == NO_INDEX:
            codes.pop()
        return index, codes

    def decode_list(self, data, offset=0, length=None):
        indexes, weights = formats.decode_row(data.data, offset)
        item_ids = [self.read_id(formats.ITEM_IDS, index) for index in indexes[:length].tolist()]
        return list(zip(item_ids, weights.tolist(), strict=False))

    def read_list(self, table, index, length=None):
        arrays, row = self._locate_row(table, index)
        return self.decode_list(arrays["data"], arrays["offsets"][row], length)

    def read_history(self, index):
        """Return (item, level, whether the next older item has the same timestamp), newest first."""
        arrays, row = self._locate_row(formats.HISTORIES, index)
        start, end = arrays["offsets"][row : row + 2]
        entries = arrays["data"][start + formats.ROW_HEADER_SIZE : end].view(formats.ENTRY).tolist()
        return [(self.read_id(formats.ITEM_IDS, item), level % 128, level >= 128) for item, level in entries]


@dataclass
class LiveUser:
    events: list = field(default_factory=list)  # (item, type, timestamp), oldest first.
    inferred_codes: list = field(default_factory=list)
    activity: int = 0
    activity_period: int = 0


class ReferenceEngine:
    def __init__(self, manifest, directory, pool_window=900):
        self.manifest, self.ranking = manifest, manifest.ranking
        self.graph = ReferenceGraph(manifest, directory)
        self.pool = ReferencePool(self.graph.files.branch_count, pool_window)
        self.popular = self.graph.decode_list(self.graph.files.common["popular"])
        self.users = {}

    def apply_events(self, events, now_ms):
        for event in events.sort_by([("offset", "ascending"), ("timestamp", "ascending")]).to_pylist():
            if not event["backfill"]:
                self._apply_event(event, now_ms)

    def _apply_event(self, event, now_ms):
        user, item_id = self.users.setdefault(event["user_id"], LiveUser()), event["item_id"]
        if len(user.events) == 1280:
            del user.events[:-1024]
        if event["offset"] > self.manifest.log_offset:
            identity = (item_id, event["event_type"], event["timestamp"])
            if identity in user.events:
                return
            user.events.append(identity)
        item_index, item_codes = self.graph.find_node(formats.ITEM_IDS, item_id)
        user.inferred_codes = user.inferred_codes or item_codes
        time_ms = min(event["acknowledged_at"], now_ms)
        period = max(user.activity_period, time_ms // 900_000)
        user.activity, user.activity_period = (user.activity >> (period - user.activity_period)) + 1, period
        level = max(1, 255 * 64 // max(64, user.activity))
        choice = hash_id(item_id) if item_index is None else item_index
        cluster, user_hash = self._get_codes(event["user_id"])[0], hash_id(event["user_id"])
        self.pool.add_entry(cluster, user_hash, item_id, choice, level, time_ms // 1000, item_index is not None)

    def _get_codes(self, user_id):
        _, codes = self.graph.find_node(formats.USER_IDS, user_id)
        if codes or user_id not in self.users:
            return codes
        return self.users[user_id].inferred_codes or [hash_id(user_id) % 2**32 % self.graph.files.cluster_count]

    def _select_seeds(self, events, history):
        """Return (item, weight) for the distinct items of the newest live events and of the history."""
        older_timestamps = [None, *(timestamp for _, _, timestamp in events)]
        live = [
            (item_id, compute_level(self.manifest.event_weights.get(event_type, 1)), timestamp == older)
            for (item_id, event_type, timestamp), older in zip(events, older_timestamps, strict=False)
        ][::-1][:256]
        levels, ranks, rank = {}, {}, 1
        for position, (item_id, level, is_tied) in enumerate(live + history):
            if item_id in levels and position < len(live):
                levels[item_id] = compute_level(math.expm1(levels[item_id] / 24) + math.expm1(level / 24))
            elif self.graph.find_node(formats.ITEM_IDS, item_id)[0] is not None:
                levels[item_id] = max(level, levels.get(item_id, 0))
                ranks.setdefault(item_id, rank)
            rank = rank if is_tied else len(levels) + 1
            if rank > self.ranking.seed_rank_limit or len(levels) == 256:
                break
        return [(item, levels[item] * ranks[item] ** -self.ranking.seed_recency_exponent) for item in levels]

    def _read_seed_lists(self, request, seeds):
        budget = self.ranking.entry_budget * max(1, request.count / 200) if request.sources & FALLBACK else math.inf
        total_weight = sum(weight for _, weight in seeds)
        for seed_id, seed_weight in seeds:
            index, _ = self.graph.find_node(formats.ITEM_IDS, seed_id)
            length = max(4, int(min(budget, 32768) * seed_weight / total_weight + 0.2371))
            for item_id, weight in self.graph.read_list(formats.ITEM_LISTS, index, length):
                yield item_id, seed_weight * weight

    def _compute_trending(self, now):
        """Return the trending list and its fusion weight."""
        sample, sums = list(self.pool.read_trending_sample(now)), Counter()
        for item_id, weight in sample:
            sums[item_id] += round(weight * 255**2) + (item_id in sums)
        user_counts = Counter({item_id: total // 1024 * 1024 / 255**2 for item_id, total in sums.items()})
        total = sum(weight for _, weight in sample)
        top = {
            item: users * min(1, users / 4)
            for item, users in user_counts.most_common(200)
            if users > max(1, total / 2048)
        }
        new_weight = sum(top[item] for item in top if self.graph.find_node(formats.ITEM_IDS, item)[0] is None)
        scale = max(top.values(), default=0) / 255**2
        entries = [(item, scale * math.ceil(math.sqrt(top[item] / scale) - 1e-12) ** 2) for item in top]
        return entries, self.ranking.trending_weight / (1 - min(new_weight / max(total, 256), 0.7)) ** 4

    def score_candidates(self, request, now_ms):
        """Return the score and the sources of every eligible item."""
        ranking, user_id = self.ranking, request.user_id.decode()
        user_index, _ = self.graph.find_node(formats.USER_IDS, user_id)
        history = [] if user_index is None else self.graph.read_history(user_index)
        events = self.users.get(user_id, LiveUser()).events
        seed_nodes = {
            item.decode(): self.graph.find_node(formats.ITEM_IDS, item.decode()) for item in request.seed_items
        }
        excluded = [item.decode() for item in request.exclude_items]
        if request.exclude_seen:
            excluded += [item.decode() for item in request.seed_items] + [entry[0] for entry in events + history]
        trending, trending_weight = self._compute_trending(now_ms // 1000)
        weights = [1, ranking.cluster_weight, ranking.pool_weight, trending_weight, ranking.popular_weight]
        scores, sources = defaultdict(float), defaultdict(int)

        def add_source(entries, source, fusion_weight, min_total=None):
            entries = list(entries)
            total = 1 if min_total is None else max(min_total, sum(weight for _, weight in entries))
            for item_id, weight in entries if request.sources & source else []:
                scores[item_id] += 0.99 * fusion_weight / sum(weights) * weight / total
                sources[item_id] |= source

        seeds = [(item, compute_level(1)) for item, (index, _) in seed_nodes.items() if index is not None]
        add_source(self._read_seed_lists(request, seeds + self._select_seeds(events, history)), U2I2I, 1, 1e-30)
        if codes := self._get_codes(user_id) or next((codes for _, codes in seed_nodes.values() if codes), []):
            home_weight = ranking.cluster_weight
            if codes[formats.CODE_COUNT - 1 :]:
                add_source(self.graph.read_list(formats.CLUSTER_LISTS, codes[-1], 64), U2U2I, 0.3 * home_weight)
                home_weight *= 0.7
            add_source(self.graph.read_list(formats.CLUSTER_LISTS, codes[0]), U2U2I, home_weight)
            entries = self.pool.read_queues(codes, hash_id(user_id), now_ms // 1000, ranking.probe_weight)
            add_source(entries, U2U2I, ranking.pool_weight, 32)
        add_source(trending if trending_weight else [], FALLBACK, trending_weight, 256)
        add_source(self.popular[:200] if ranking.popular_weight else [], FALLBACK, ranking.popular_weight)
        if len(scores.keys() - excluded) < request.count:
            add_source(trending + self.popular[: request.count + len(excluded)], FALLBACK, 0)
        return {item_id: (scores[item_id], sources[item_id]) for item_id in scores.keys() - excluded}

    def _demote_head_items(self, candidates, count, returned_items):
        """Give the head items past the limit a score of zero. Ties are broken in favor of `returned_items`."""
        head_items = {item_id for item_id, _ in self.popular[: self.manifest.item_count // 100]} & candidates.keys()
        ordered = sorted(head_items, key=lambda item: -candidates[item][0] - 2e-6 * (item in returned_items))
        for item_id in ordered[math.ceil(self.ranking.head_limit * count - 1e-9) :]:
            candidates[item_id] = 0, candidates[item_id][1]

    def check_response(self, request, body, now_ms):
        """Raise AssertionError unless `body` is a correct response, up to rounding and the order of ties."""
        request = request if isinstance(request, Request) else Request(request)
        expected, response = self.score_candidates(request, now_ms), msgspec.json.decode(body)
        items, scores = response["items"], response["scores"]
        self._demote_head_items(expected, request.count, set(items[: sum(score > 1e-6 for score in scores)]))
        assert len(set(items)) == len(items) == min(request.count, len(expected)), (request, len(items), len(expected))
        assert set(items) <= expected.keys(), (request, set(items) - expected.keys())
        assert scores == sorted(scores, reverse=True), request
        assert response["sources"] == [expected[item_id][1] for item_id in items], request
        best_scores = sorted((score for score, _ in expected.values()), reverse=True)[: len(items)]
        for expected_scores in ([expected[item_id][0] for item_id in items], best_scores):
            np.testing.assert_allclose(scores, expected_scores, rtol=1e-3, atol=2e-6, err_msg=str(request))
