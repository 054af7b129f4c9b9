"""A plain, slow implementation of the ranking, on the same serving files. Items are identified by their IDs."""

import bisect
import functools
import itertools
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np

from coengage.config.events import get_type_mask, get_weight_unit
from coengage.core.ids import hash_rows
from coengage.core.rows import Rows
from coengage.index import formats
from coengage.index.formats import NO_INDEX
from coengage.index.lists import decode_list
from coengage.index.shard_files import ShardFiles
from coengage.retrieval.requests import FALLBACK, U2I2I, U2U2I, Request
from tests.support.pool_reference import ReferencePool


@functools.cache
def hash_id(node_id):
    return int(hash_rows(Rows.from_buffers([node_id.encode()]), 0)[0])


def quantize(strength):
    return 2 ** (min(max(round(12 * math.log2(strength)), -199), 55) / 12)


class Engagement(NamedTuple):
    item_id: str
    strength: float
    time_ms: int
    type_mask: int = 0
    is_tied: bool = False  # With the previous, newer entry of a history.


class ReferenceGraph:
    def __init__(self, manifest, directory):
        shards = [ShardFiles(manifest, shard, directory) for shard in range(manifest.shard_count)]
        self.files = shards[0]
        self._parts = [
            sorted({part.first_index: part for files in shards for part in files.get_parts(table)}.values())
            for table in range(len(formats.TABLE_NAMES))
        ]
        self.read_id, self.find_node = functools.cache(self._read_id), functools.cache(self._find_node)

    def _locate_row(self, table, index):
        part = self._parts[table][bisect.bisect(self._parts[table], index, key=lambda part: part.end_index)]
        return part.arrays, index - part.first_index

    def _read_id(self, table, index):
        arrays, row = self._locate_row(table, index)
        text = arrays["cells"][row * arrays["shape"][0] :].data
        if text[:2] == b"\0\0":
            text = text[int.from_bytes(text[2:8], "little") :]
        return str(text[2 : 2 + int.from_bytes(text[:2], "little") % 0x8000], "utf-8")

    def _find_node(self, table, node_id):
        """Return the index (or None) and the codes."""
        indexes = range(self.files.get_boundaries(table)[-1])
        index = bisect.bisect_left(indexes, hash_id(node_id), key=lambda index: hash_id(self.read_id(table, index)))
        if index not in indexes or self.read_id(table, index) != node_id:
            return None, []
        arrays, row = self._locate_row(table, index)
        codes = arrays["codes"][row].tolist()[: 1 if table == formats.ITEM_IDS else None]
        while codes and codes[-1] == NO_INDEX:
            codes.pop()
        return index, codes

    def is_known(self, item_id):
        return self.find_node(formats.ITEM_IDS, item_id)[0] is not None

    def read_list(self, table, index):
        arrays, row = self._locate_row(table, index)
        indexes, weights = decode_list(arrays["data"].data, arrays["offsets"][row], self.files.get_index_bits(table))
        return [
            (self.read_id(formats.ITEM_IDS, index), weight)
            for index, weight in zip(indexes.tolist(), weights.tolist(), strict=True)
        ]

    def read_history(self, user_id):
        """Return the user's engagements, newest first."""
        index, _ = self.find_node(formats.USER_IDS, user_id)
        if index is None:
            return []
        arrays, row = self._locate_row(formats.HISTORIES, index)
        newest_time, _, *words = arrays["data"][slice(*arrays["offsets"][row : row + 2])].view("<u4").tolist()
        history = []
        for item, detail in zip(words, words[len(words) // 2 :], strict=False):
            exponent, mantissa = divmod(detail >> 17, 1024)
            age = (1024 + mantissa) << (exponent - 1) if exponent else mantissa
            item_id, strength = self.read_id(formats.ITEM_IDS, item), 2 ** ((detail % 256 - 200) / 12)
            history.append(
                Engagement(item_id, strength, 1000 * (newest_time - age), (detail >> 8) % 256, (detail >> 16) % 2)
            )
        return history


@dataclass
class LiveUser:
    events: set = field(default_factory=set)  # (item, type, timestamp)
    engagements: dict = field(default_factory=dict)  # By item, in the order of their latest events' arrival.
    inferred_codes: list = field(default_factory=list)
    activity: int = 0
    activity_period: int = 0


class ReferenceEngine:
    def __init__(self, manifest, directory, pool_window=900):
        self.manifest, self.ranking = manifest, manifest.ranking
        self.graph = ReferenceGraph(manifest, directory)
        self.pool = ReferencePool(self.graph.files.branch_count, pool_window)
        self.users, self.hidden_items = {}, set()
        self.user_counts = Counter()
        self.count_terms = defaultdict(list)  # By item: (Unix seconds, count per half-life).
        self._compute_trending = functools.cache(self._compute_trending)
        for counts in self.graph.files.get_item_counts():
            for item, user_count, _, log_counts in zip(*(column.tolist() for column in counts), strict=True):
                item_id = self.graph.read_id(formats.ITEM_IDS, item)
                self.user_counts[item_id] = user_count
                self.count_terms[item_id].append((manifest.cut_time_ms // 1000, [2**value for value in log_counts]))

    def apply_events(self, events, now_ms):
        self._compute_trending.cache_clear()
        for event in events.to_pylist():
            if event["event_type"] in self.manifest.event_weights:
                self._apply_event(event, min(event["acknowledged_at"], now_ms))

    def hide_items(self, item_ids):
        self._compute_trending.cache_clear()
        self.hidden_items.update(item_ids)

    def _apply_event(self, event, acknowledged_at):
        user, item_id, weights = (
            self.users.setdefault(event["user_id"], LiveUser()),
            event["item_id"],
            self.manifest.event_weights,
        )
        weight, period = (
            weights[event["event_type"]] / get_weight_unit(weights),
            max(user.activity_period, acknowledged_at // 900_000),
        )
        user.activity, user.activity_period = user.activity >> (period - user.activity_period), period
        if event["offset"] <= self.manifest.log_offset or self._add_engagement(
            user, event, weight, min(event["timestamp"], acknowledged_at)
        ):
            user.activity += 1
        user.inferred_codes = user.inferred_codes or self.graph.find_node(formats.ITEM_IDS, item_id)[1]
        level = (
            255 * (64 / max(64, user.activity)) * math.sqrt(min(weight, 1)) / (4 if self.graph.is_known(item_id) else 1)
        )
        cluster, user_hash = self._get_codes(event["user_id"])[0], hash_id(event["user_id"])
        self.pool.add_entry(cluster, user_hash, item_id, math.ceil(level), acknowledged_at // 1000)

    def _add_engagement(self, user, event, weight, time_ms):
        """Return false for a retry."""
        item_id, identity = event["item_id"], (event["item_id"], event["event_type"], event["timestamp"])
        history = self.graph.read_history(event["user_id"])
        stored = next((entry for entry in history if entry.item_id == item_id), Engagement(item_id, 0, 0))
        has_type = stored.type_mask & get_type_mask(event["event_type"], self.manifest.event_weights)
        if identity in user.events or (has_type and time_ms < stored.time_ms + 1000):
            return False
        user.events.add(identity)
        earlier = user.engagements.pop(item_id, stored)
        strength = math.log1p(math.expm1(earlier.strength) + weight)
        user.engagements[item_id] = Engagement(item_id, quantize(strength), max(time_ms, earlier.time_ms))
        count = quantize((strength - earlier.strength) * (64 / max(64, user.activity + 1)) ** 2)
        self.count_terms[item_id].append((time_ms // 1000, [count] * 4))
        self.user_counts[item_id] = max(self.user_counts[item_id] + (earlier.strength == 0), 1)
        return True

    def _get_codes(self, user_id):
        (_, codes), files = self.graph.find_node(formats.USER_IDS, user_id), self.graph.files
        if codes or user_id not in self.users:
            return codes
        first_uncoded_cluster = math.ceil(files.cluster_count / files.branch_count) * files.branch_count
        return self.users[user_id].inferred_codes or [
            first_uncoded_cluster + hash_id(user_id) % 2**32 % min(files.cluster_count, 4096)
        ]

    def _select_seeds(self, engagements, history):
        """Return (item, weight) of each seed."""
        live = sorted(
            (entry for entry in reversed(engagements.values()) if self.graph.is_known(entry.item_id)),
            key=lambda entry: -entry.time_ms,
        )
        live = [
            entry._replace(is_tied=row > 0 and entry.time_ms == live[row - 1].time_ms) for row, entry in enumerate(live)
        ]
        stored = [entry._replace(strength=0) if entry.item_id in engagements else entry for entry in history]
        seeds, newer_strength, total_strength = [], 0, 0
        for entry in sorted(live + stored, key=lambda entry: -entry.time_ms):
            newer_strength = newer_strength if entry.is_tied else total_strength
            total_strength += entry.strength
            if (
                entry.strength
                and (rank := int(newer_strength / entry.strength + 0.4871)) < self.ranking.seed_rank_limit
            ):
                rank_weight = float(np.float32((rank + 1) ** -self.ranking.seed_recency_exponent))
                seeds.append((entry.item_id, float(np.float32(entry.strength * rank_weight))))
                if len(seeds) > 256:  # The last of the weakest is replaced.
                    seeds[min(range(256, -1, -1), key=lambda row: seeds[row][1])] = seeds[-1]
                    seeds.pop()
        return seeds

    def _read_seed_lists(self, seeds, budget):
        """Return the entries within `budget`, and whether a larger budget would read more."""
        lists = [
            self.graph.read_list(formats.ITEM_LISTS, self.graph.find_node(formats.ITEM_IDS, item_id)[0])
            for item_id, _ in seeds
        ]
        total_weight, total_length = sum(weight for _, weight in seeds), sum(map(len, lists))
        entry_count = 1e100 if total_length <= budget == 32768 else budget
        entries = [
            (item_id, seed_weight * weight)
            for (_, seed_weight), neighbors in zip(seeds, lists, strict=True)
            for item_id, weight in neighbors[: max(4, int(entry_count * seed_weight / total_weight + 0.2371))]
        ]
        return entries, len(entries) < total_length and budget < 32768

    def _compute_trending(self, now):
        """Return the trending list, whose weights sum to at most 1."""
        for scale, half_life in enumerate((900, 4 * 3600, 72 * 3600)):
            counts = Counter(
                {
                    item_id: sum(values[scale] * 2 ** ((time - now) / half_life) for time, values in terms)
                    for item_id, terms in self.count_terms.items()
                    if self.user_counts[item_id] >= 2 and item_id not in self.hidden_items
                }
            )
            top = [(item_id, count) for item_id, count in counts.most_common(200) if count >= 1]
            if (total := sum(count for _, count in top)) >= 180:
                break
        return [(item_id, count / max(total, 180)) for item_id, count in top]

    def _list_popular(self, length):
        item_ids = (
            self.graph.read_id(formats.ITEM_IDS, int(index)) for index in self.graph.files.common["popular_items"]
        )
        return list(itertools.islice((item_id for item_id in item_ids if item_id not in self.hidden_items), length))

    def _list_other_sources(self, request, now):
        """Yield the entries, bit and fusion weight of each source after U2I2I, and its minimum total."""
        ranking, user_id = self.ranking, request.user_id.decode()
        seed_codes = (self.graph.find_node(formats.ITEM_IDS, item.decode())[1] for item in request.seed_items)
        if codes := self._get_codes(user_id) or next(filter(None, seed_codes), []):
            home_weight = ranking.cluster_weight
            if codes[formats.CODE_COUNT - 1 :]:
                yield self.graph.read_list(formats.CLUSTER_LISTS, codes[-1])[:64], U2U2I, 0.3 * home_weight, None
                home_weight *= 0.7
            if codes[0] < self.graph.files.cluster_count:
                yield self.graph.read_list(formats.CLUSTER_LISTS, codes[0]), U2U2I, home_weight, None
            yield (
                list(self.pool.read_queues(codes, hash_id(user_id), now, ranking.probe_weight)),
                U2U2I,
                ranking.pool_weight,
                32,
            )
        yield self._compute_trending(now), FALLBACK, ranking.trending_weight, None
        popular = zip(self._list_popular(200), self.graph.files.common["popular_weights"].tolist(), strict=False)
        yield list(popular), FALLBACK, ranking.popular_weight, None

    def _sum_sources(self, request, sources):
        ranking, candidates = self.ranking, {}
        unit = 0.99 / (
            1 + ranking.cluster_weight + ranking.pool_weight + ranking.trending_weight + ranking.popular_weight
        )
        for entries, bit, fusion_weight, min_total in sources:
            total = 1 if min_total is None else max(min_total, sum(weight for _, weight in entries))
            for item_id, weight in entries if request.sources & bit and fusion_weight else []:
                score, mask = candidates.get(item_id, (0, 0))
                candidates[item_id] = score + unit * fusion_weight * weight / total, mask | bit
        return candidates

    def score_tiers(self, request, now_ms):
        """Yield the score and the sources of the eligible items of each tier."""
        user_id, seed_items = request.user_id.decode(), [item.decode() for item in request.seed_items]
        history, engagements = self.graph.read_history(user_id), self.users.get(user_id, LiveUser()).engagements
        excluded = {item.decode() for item in request.exclude_items} | self.hidden_items
        if request.exclude_seen:
            excluded |= {*seed_items, *engagements, *(entry.item_id for entry in history)}
        seeds = self._select_seeds(engagements, history)
        seeds += [(item_id, math.log(2)) for item_id in set(seed_items) if self.graph.is_known(item_id)]
        other_sources = list(self._list_other_sources(request, now_ms // 1000))
        budget, is_truncated, is_first_tier = self.ranking.entry_budget, True, True
        while is_truncated:
            entries, is_truncated = self._read_seed_lists(seeds if request.sources & U2I2I else [], budget)
            has_enough = len({item_id for item_id, _ in entries} - excluded) >= min(200, self.ranking.entry_budget // 4)
            if has_enough or not is_truncated or not is_first_tier:
                candidates = self._sum_sources(request, [(entries, U2I2I, 1, 1e-300), *other_sources])
                yield {item_id: value for item_id, value in candidates.items() if item_id not in excluded}
                excluded, is_first_tier = excluded | candidates.keys(), False
            budget = min(4 * budget, 32768)
        if request.sources & FALLBACK:
            fill = [*dict(self._compute_trending(now_ms // 1000)), *self._list_popular(request.count + len(excluded))]
            yield {item_id: (0, FALLBACK) for item_id in fill if item_id not in excluded}

    def _demote_head_items(self, candidates, returned_items):
        """Give the head items past the limit a score of zero. Ties are broken in favor of `returned_items`."""
        indexes = self.graph.files.common["popular_items"][: min(self.manifest.item_count // 100, 8192)].tolist()
        head_items = {self.graph.read_id(formats.ITEM_IDS, index) for index in indexes} & candidates.keys()
        ordered = sorted(head_items, key=lambda item: -candidates[item][0] - 2e-6 * (item in returned_items))
        for item_id in ordered[math.ceil(self.ranking.head_limit * 200 - 1e-9) :]:
            candidates[item_id] = 0, candidates[item_id][1]

    def check_response(self, request, body, now_ms):
        """Raise AssertionError unless `body` is a correct response, up to rounding and the order of ties."""
        request, response, start = (
            request if isinstance(request, Request) else Request(request),
            msgspec.json.decode(body),
            0,
        )
        assert response["scores"] == sorted(response["scores"], reverse=True), request
        for expected in self.score_tiers(request, now_ms):
            end = min(request.count, start + len(expected))
            items, scores, sources = (response[name][start:end] for name in ("items", "scores", "sources"))
            if self.ranking.head_limit < 1:
                self._demote_head_items(
                    expected, set(items if start else items[: sum(score > 1e-6 for score in scores)])
                )
            assert len(set(items)) == end - start, (request, len(response["items"]), end)
            assert set(items) <= expected.keys(), (request, set(items) - expected.keys())
            assert sources == [expected[item_id][1] for item_id in items], request
            best_scores = sorted((score for score, _ in expected.values()), reverse=True)[: len(items)]
            item_scores = [expected[item_id][0] for item_id in items]
            for actual, desired in ((item_scores, best_scores), (scores, [0] * len(items) if start else item_scores)):
                np.testing.assert_allclose(actual, desired, rtol=1e-3, atol=2e-6, err_msg=str(request))
            if (start := end) == request.count:
                break
        assert len(response["items"]) == start, request
