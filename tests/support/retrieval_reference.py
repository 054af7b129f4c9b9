"""A plain, slow implementation of the ranking, on the same serving files. Items are identified by their IDs."""

import bisect
import functools
import itertools
import math
import operator
import zlib
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np

from coengage.config.events import get_type_mask, get_weight_unit
from coengage.core.ids import hash_rows
from coengage.core.rows import Rows
from coengage.index import formats
from coengage.index.lists import create_coding, decode_list
from coengage.index.shard_files import ShardFiles
from coengage.retrieval.requests import ALL_SOURCES, FALLBACK, U2I2I, U2U2I, Request
from tests.support.attribute_reference import ReferenceAttributes
from tests.support.feedback_reference import ReferenceFeedback
from tests.support.fusion_reference import ItemStatistics, rescore_candidates
from tests.support.pool_reference import ReferencePool


@functools.cache
def hash_id(node_id):
    return int(hash_rows(Rows.from_buffers([node_id.encode()]), 0)[0])


def quantize(strength):
    return 2 ** (min(max(round(12 * math.log2(strength)), -199), 55) / 12)


def scale_entries(entries, factor):
    return [(item_id, weight * factor) for item_id, weight in entries]


def combine_seeds(seed_items, user_seeds):
    if seed_items:
        user_seeds = scale_entries(normalize_entries(user_seeds, 1e-300), len(seed_items) / 4)
    return [*((item_id, 1) for item_id in seed_items), *user_seeds]


def normalize_entries(entries, min_total):
    return scale_entries(entries, 1 / max(min_total, sum(weight for _, weight in entries)))


def order_items(item_ids, candidates, preferred_items):
    preferred_items = set(preferred_items)
    return sorted(item_ids, key=lambda item: -candidates[item][0] - 2e-6 * (item in preferred_items))


class Engagement(NamedTuple):
    item_id: str
    strength: float
    time_ms: int
    is_tied: bool = False  # With the previous, newer entry of a history.


class ReferenceGraph:
    def __init__(self, manifest, directory, shards=None):
        """With a range of `shards`, the other shards' users are unknown."""
        shards = [ShardFiles(manifest, shard, directory) for shard in shards or range(manifest.shard_count)]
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
        template, alphabet = arrays["template"].tolist(), arrays["alphabet"].tolist()
        chunks = [template[start : start + 16] for start in range(0, len(template), 16)]
        sizes = [math.ceil(chunk.count(0) / (2 if alphabet else 1)) for chunk in chunks]
        cell, text = arrays["cells"][row * max(sum(sizes), 6) :].data, []
        if cell[:2] == b"\xff\xff":
            cell = cell[int.from_bytes(cell[2:6], "little") :]
            return str(cell[2 : 2 + int.from_bytes(cell[:2], "little") % 0x8000], "utf-8")
        for chunk, size in zip(chunks, sizes, strict=True):
            data, cell = cell[:size], cell[size:]
            symbols = (alphabet[byte >> shift & 15] for byte in data for shift in (0, 4)) if alphabet else iter(data)
            text += [byte or next(symbols) for byte in chunk]
        return bytes(text).rstrip(b"\0").decode()

    def _find_node(self, table, node_id):
        """Return the index (or None) and the codes."""
        parts = self._parts[table]
        indexes = range(parts[0].first_index, parts[-1].end_index) if parts else range(0)
        index = indexes.start + bisect.bisect_left(
            indexes, hash_id(node_id), key=lambda index: hash_id(self.read_id(table, index))
        )
        if index not in indexes or self.read_id(table, index) != node_id:
            return None, []
        arrays, row = self._locate_row(table, index)
        codes = [code % 2**20 for code in arrays["codes"][row].tolist()]
        while codes and codes[-1] == 2**20 - 1:
            codes.pop()
        return index, codes

    def is_known(self, item_id):
        return self.find_node(formats.ITEM_IDS, item_id)[0] is not None

    def _decode_list(self, table, index):
        arrays, row = self._locate_row(table, index)
        block = arrays["blocks"].reshape(-1, 32)[row // 29]
        start, end = block[:2].view(np.uint32) + block[2 + row % 29 :][:2]
        coding = create_coding(self.files.get_index_count(table))
        return decode_list(coding, arrays["words"][start:end], max(int(end - start) - 1, 0))

    def read_list(self, table, index):
        indexes, weights, _ = self._decode_list(table, index)
        return [
            (self.read_id(formats.ITEM_IDS, index), weight)
            for index, weight in zip(indexes.tolist(), weights.tolist(), strict=True)
        ]

    def read_item_list(self, item_id):
        return self.read_list(formats.ITEM_LISTS, self.find_node(formats.ITEM_IDS, item_id)[0])

    def read_pruned_share(self, item_id):
        return self._decode_list(formats.ITEM_LISTS, self.find_node(formats.ITEM_IDS, item_id)[0]).pruned_share

    def _read_history_row(self, user_id):
        """Return the newest time, the details, the items and the fingerprints."""
        index, _ = self.find_node(formats.USER_IDS, user_id)
        if index is None:
            return 0, [], [], []
        arrays, row = self._locate_row(formats.HISTORIES, index)
        newest_time, item_count, count_word, *words = (
            arrays["data"][slice(*arrays["offsets"][row : row + 2])].view("<u4").tolist()
        )
        details, words = words[: count_word % 2**16], words[count_word % 2**16 :]
        return newest_time, details, words[:item_count], words[item_count:]

    def may_have_event(self, event, type_mask, time_ms):
        history, (_, details, _, fingerprints) = (
            self.read_history(event["user_id"]),
            self._read_history_row(event["user_id"]),
        )
        position = next((row for row, entry in enumerate(history) if entry.item_id == event["item_id"]), None)
        if position is None or (position < len(details) and not details[position] >> 8 & type_mask):
            return False
        fingerprint = hash_id(event["item_id"]) + zlib.crc32(event["event_type"].encode()) + event["timestamp"]
        latest_time_ms = history[min(position, len(details) - 1)].time_ms
        return time_ms // 1000 <= latest_time_ms // 1000 or fingerprint % 2**32 in fingerprints

    def read_history(self, user_id):
        """Return the user's engagements, newest first. One without a detail is a click at the time -1."""
        (newest_time, details, items, _), history = self._read_history_row(user_id), []
        item_ids = [self.read_id(formats.ITEM_IDS, item) for item in items]
        for item_id, detail in zip(item_ids, details, strict=False):
            exponent, mantissa = divmod(detail >> 17, 1024)
            age = (1024 + mantissa) << (exponent - 1) if exponent else mantissa
            strength = 2 ** ((detail % 256 - 200) / 12)
            history.append(Engagement(item_id, strength, 1000 * (newest_time - age), (detail >> 16) % 2))
        return history + [Engagement(item_id, quantize(math.log(2)), -1) for item_id in item_ids[len(details) :]]


@dataclass
class LiveUser:
    events: set = field(default_factory=set)  # (item, type, timestamp)
    engagements: dict = field(default_factory=dict)  # By item, in the order of their latest events' arrival.
    arrivals: list = field(default_factory=list)  # The Engagement after each event.
    inferred_codes: list = field(default_factory=list)
    activity: int = 0
    activity_period: int = 0


def get_queue_position(user_id, role):
    return 8 * (hash_id(user_id) >> 60) + (hash_id(user_id) % 2**32 // 256 + role) % 8


class ReferenceEngine:
    def __init__(self, manifest, directory, pool_window=900, shards=None):
        self.manifest, self.ranking = manifest, manifest.ranking
        self.graph = ReferenceGraph(manifest, directory, shards)
        self.pool = ReferencePool(self.graph.files.branch_count, pool_window)
        self.users, self.hidden_items, self.live_items = {}, set(), set()
        self.attributes, self.feedback = ReferenceAttributes(), ReferenceFeedback(manifest)
        self.user_counts, self.first_times = Counter(), {}
        self.queue_cells = {}  # By (queue, position): (time and owner, the queue's item, item, level).
        self.count_terms = defaultdict(list)  # By item: (Unix seconds, count per half-life).
        self._compute_trending = functools.cache(self._compute_trending)
        for counts in self.graph.files.get_item_counts():
            for item, user_count, first_time, log_counts in zip(*(column.tolist() for column in counts), strict=True):
                item_id = self.graph.read_id(formats.ITEM_IDS, item)
                self.user_counts[item_id], self.first_times[item_id] = user_count, first_time
                self.count_terms[item_id].append((manifest.cut_time_ms // 1000, [2**value for value in log_counts]))

    def apply_events(self, events, now_ms):
        self._compute_trending.cache_clear()
        for event in events.to_pylist():
            if event["event_type"] in self.manifest.event_weights:
                self._apply_event(event, min(event["acknowledged_at"], now_ms))

    def apply_attributes(self, table):
        self.attributes.apply_attributes(table)
        self.live_items.update(table["item_id"].to_pylist())

    def hide_items(self, item_ids):
        self._compute_trending.cache_clear()
        self.hidden_items.update(item_ids)
        self.live_items.update(item_ids)

    def _apply_event(self, event, acknowledged_at):
        if self.manifest.event_weights[event["event_type"]] <= 0:
            self.feedback.add_event(event, acknowledged_at)
            return
        user, item_id, weights = (
            self.users.setdefault(event["user_id"], LiveUser()),
            event["item_id"],
            self.manifest.event_weights,
        )
        weight, period = (
            weights[event["event_type"]] / get_weight_unit(weights),
            max(user.activity_period, acknowledged_at // 900_000),
        )
        if event.get("value") is not None:
            retained = self.manifest.retained_events.get(event["event_type"])
            weight *= np.clip(math.log2(1 + event["value"] / ((retained and retained.median_value) or 1)), 1 / 64, 16)
        user.activity, user.activity_period = user.activity >> (period - user.activity_period), period
        is_read, time_ms = event["offset"] <= self.manifest.log_offset, min(event["timestamp"], acknowledged_at)
        self.live_items.add(item_id)
        history = self.graph.read_history(event["user_id"])
        is_first = all(entry.item_id != item_id for entry in user.arrivals + history)
        user.activity += is_read or self._add_event(user, event, weight, time_ms)
        if not is_read or self.graph.find_node(formats.USER_IDS, event["user_id"])[0] is not None:
            user.inferred_codes = user.inferred_codes or self.graph.find_node(formats.ITEM_IDS, item_id)[1]
        is_earned = bool(history) and not self.graph.is_known(item_id)
        factor = self._get_level_factor(event["user_id"], user.activity, is_earned) * math.sqrt(min(weight, 1))
        divisor = 4 if self.graph.is_known(item_id) else 1
        level, cluster = math.ceil(255 * factor / divisor), self._get_codes(event["user_id"])[0]
        self.pool.add_entry(cluster, hash_id(event["user_id"]), item_id, level, acknowledged_at // 1000)
        if is_read or is_first:
            self._add_item_pairs(event["user_id"], item_id, min(level * divisor, 255), time_ms)

    def _get_level_factor(self, user_id, activity, is_earned=False):
        earned_factor = is_earned or max(len(self.graph.read_history(user_id)), 1) / self.manifest.established_degree
        return np.clip(earned_factor, 1 / 8, 1) * (64 / max(64, activity))

    def _get_queue(self, item_id):
        index, _ = self.graph.find_node(formats.ITEM_IDS, item_id)
        queue_count = min(2 ** math.ceil(math.log2(self.graph.files.item_count + 2048)), 65536)
        return (hash_id(item_id) if index is None else index) % queue_count

    def _add_item_pairs(self, user_id, item_id, level, time_ms):
        history, owner = self.graph.read_history(user_id), hash_id(user_id) % 2**32 // 4
        start = next((row + 1 for row, entry in enumerate(history) if entry.item_id == item_id), 0)
        earlier = self.users[user_id].arrivals[::-1][:32] + history[start:][:32]
        previous = dict.fromkeys(
            entry.item_id for entry in earlier if entry.time_ms <= time_ms and entry.item_id != item_id
        )
        pairs = [(source, item_id, role) for role, source in zip((0, 1), previous, strict=False)]
        for source, target, role in [(item_id, source, 2) for source, *_ in pairs[:1]] + pairs:
            cell, stamp = (self._get_queue(source), get_queue_position(user_id, role)), (time_ms // 1000, owner)
            if cell not in self.queue_cells or stamp >= self.queue_cells[cell][0]:
                self.queue_cells[cell] = stamp, source, target, math.ceil(level * (1, 13 / 16, 1 / 2)[role])

    def _read_item_queues(self, seeds, min_total=32 * 255**2):
        total_weight = sum(weight for _, weight in seeds)
        for seed_id, seed_weight in seeds:
            cells = filter(None, map(self.queue_cells.get, itertools.product([self._get_queue(seed_id)], range(128))))
            entries = [(target, level**2) for _, source, target, level in cells if source == seed_id]
            total = max(sum(weight for _, weight in entries), min_total)
            yield from ((item_id, seed_weight / total_weight * weight / total) for item_id, weight in entries)

    def _add_event(self, user, event, weight, time_ms):
        """Return false for a retry."""
        item_id, identity = event["item_id"], (event["item_id"], event["event_type"], event["timestamp"])
        type_mask = get_type_mask(event["event_type"], self.manifest.event_weights)
        if identity in user.events or self.graph.may_have_event(event, type_mask, time_ms):
            return False
        history = self.graph.read_history(event["user_id"])
        stored = next((entry for entry in history if entry.item_id == item_id), Engagement("", 0, 0))
        user.events.add(identity)
        earlier = user.engagements.pop(item_id, stored)
        strength = math.log1p(math.expm1(earlier.strength) + weight)
        user.engagements[item_id] = Engagement(item_id, quantize(strength), max(time_ms, earlier.time_ms))
        count = quantize(
            (strength - earlier.strength) * self._get_level_factor(event["user_id"], user.activity + 1) ** 2
        )
        self.count_terms[item_id].append((time_ms // 1000, [count] * 4))
        self.user_counts[item_id] += stored.strength <= 0 and all(entry.item_id != item_id for entry in user.arrivals)
        self.first_times[item_id] = min(self.first_times.get(item_id, math.inf), time_ms // 1000)
        user.arrivals.append(user.engagements[item_id])
        return True

    def _get_codes(self, user_id):
        (_, codes), files = self.graph.find_node(formats.USER_IDS, user_id), self.graph.files
        if codes or user_id not in self.users:
            return codes
        first_uncoded_cluster = math.ceil(files.cluster_count / files.branch_count) * files.branch_count
        return self.users[user_id].inferred_codes or [
            first_uncoded_cluster + hash_id(user_id) % 2**32 % min(files.cluster_count, 4096)
        ]

    def _order_engagements(self, engagements, history):
        """Return the live and the stored engagements, newest first. A superseded one has no strength."""
        live = sorted(engagements.values(), key=lambda entry: entry.time_ms)[::-1]
        live = [
            entry._replace(is_tied=row > 0 and entry.time_ms == live[row - 1].time_ms) for row, entry in enumerate(live)
        ]
        detailed = [entry for entry in history if entry.time_ms >= 0]
        stored = [entry._replace(strength=0) if entry.item_id in engagements else entry for entry in detailed]
        return sorted(live + stored, key=lambda entry: -entry.time_ms)

    def _weigh_by_age(self, entry, now_ms):
        octaves = min(int(math.log2(max(now_ms - entry.time_ms, 0) // 600_000 + 1)), 14)
        return entry.strength * float(np.float32(2 ** (-self.ranking.seed_age_exponent * octaves)))

    def _select_seeds(self, engagements, now_ms):
        """Return (item, weight) of each seed."""
        seeds, newer_strength, total_strength = [], 0, 0
        for entry in engagements:
            newer_strength = newer_strength if entry.is_tied else total_strength
            if not self.graph.is_known(entry.item_id):
                continue
            total_strength += entry.strength
            if (
                entry.strength
                and (rank := int(newer_strength / entry.strength + 0.4871)) < self.ranking.seed_rank_limit
            ):
                rank_weight = float(np.float32((rank + 1) ** -self.ranking.seed_recency_exponent))
                seeds.append((entry.item_id, float(np.float32(self._weigh_by_age(entry, now_ms) * rank_weight))))
                if len(seeds) > 256:  # The last of the weakest is replaced.
                    seeds[min(range(256, -1, -1), key=lambda row: seeds[row][1])] = seeds[-1]
                    seeds.pop()
        return seeds

    def _select_hop_seeds(self, request, seeds):
        """Return the neighbors among which the seeds divide the pruned shares of their weights."""
        weights = Counter()
        for item_id, seed_weight in seeds if request.seed_items or request.filter or request.exclude_filter else []:
            if lost_weight := seed_weight * self.graph.read_pruned_share(item_id):
                neighbors = normalize_entries(self.graph.read_item_list(item_id)[:64], 1e-300)
                weights.update(dict(scale_entries(neighbors, lost_weight)))
        total = weights.total()
        ordered = sorted(weights.items(), key=lambda entry: -int(990_000 * entry[1] / total))
        return ordered[: 256 if request.filter else 32]

    def _read_seed_lists(self, seeds, own_count, budget):
        """Return each seed's entries within `budget`, and whether a larger budget would read more."""
        lists = [self.graph.read_item_list(item_id) for item_id, _ in seeds]
        total_weight, total_length = sum(weight for _, weight in seeds), sum(map(len, lists))
        entry_count = 1e100 if total_length <= budget == 32768 else budget
        lengths = [
            max(4 if row < own_count else 1, int(entry_count * seed_weight / total_weight + 0.2371))
            for row, (_, seed_weight) in enumerate(seeds)
        ]
        prefixes = [
            scale_entries(neighbors[:length], seed_weight)
            for (_, seed_weight), neighbors, length in zip(seeds, lists, lengths, strict=True)
        ]
        return prefixes, sum(map(len, prefixes)) < total_length and budget < 32768

    def _compute_trending(self, now):
        """Return the trending list, whose weights sum to at most 1, and whether the log has traffic."""
        weights, totals = Counter(), []
        for scale, share in enumerate(np.divide(self.ranking.trending_shares, sum(self.ranking.trending_shares))):
            item_ids = [item_id for item_id in self.count_terms if item_id not in self.hidden_items]
            top = {
                item_id: count
                for item_id, count in Counter(
                    {item: self._sum_counts(item, scale, now) for item in item_ids}
                ).most_common(512)
                if count >= 0.5 and max(self.user_counts[item_id], 1) >= self.ranking.trending_min_users
            }
            totals.append(sum(top.values()))
            weights += {item_id: share * count / max(totals[-1], 180) for item_id, count in top.items()}
        return weights.most_common(512), totals[2] >= 16 and totals[3] >= 180

    def _sum_counts(self, item_id, scale, now):
        half_life, terms = 3600 * (0.25, 4, 72, 720)[scale], self.count_terms.get(item_id, [])
        return sum(values[scale] * 2 ** ((time - now) / half_life) for time, values in terms)

    def _describe_item(self, item_id, now):
        counts = [self._sum_counts(item_id, scale, now) for scale in range(4)]
        return ItemStatistics(
            self.user_counts[item_id], now - self.first_times.get(item_id, 0), counts, not self.graph.is_known(item_id)
        )

    def _list_trending_counts(self, item_id, now):
        has_users = max(self.user_counts[item_id], 1) >= self.ranking.trending_min_users
        return [count if has_users and count >= 0.5 else 0 for count in self._describe_item(item_id, now).counts]

    def _list_popular(self, length):
        item_ids = (
            self.graph.read_id(formats.ITEM_IDS, int(index)) for index in self.graph.files.common["popular_items"]
        )
        return list(itertools.islice((item_id for item_id in item_ids if item_id not in self.hidden_items), length))

    def _add_value_lists(self, request, trending, now):
        """Return the entries of the trending source, of whose weight the lists of the filter's values get 0.01."""
        if not (member_sets := self.attributes.list_narrowest_members(request)):
            return trending
        indexes, share = self.graph.files.common["popular_items"].tolist(), 0.01 / (self.ranking.trending_weight + 0.01)
        ranks = {self.graph.read_id(formats.ITEM_IDS, index): rank for rank, index in enumerate(indexes)}
        entries = scale_entries(trending, 1 - share)
        for members in member_sets:
            counts = {
                item: np.average(self._list_trending_counts(item, now), weights=self.ranking.trending_shares)
                + 2**-20 / (1 + ranks.get(item, len(ranks)))
                for item in members - self.hidden_items
            }
            best = normalize_entries(Counter(counts).most_common(512), 1e-300)
            entries += scale_entries(best[: 512 // len(member_sets)], share / len(member_sets))
        return entries

    def _list_mismatches(self, request):
        if not request.filter and not request.exclude_filter:
            return set()
        item_ids = {self.graph.read_id(formats.ITEM_IDS, index) for index in range(self.manifest.item_count)}
        item_ids |= self.live_items
        return item_ids - self.attributes.select_matches(request, item_ids)

    def _list_other_sources(self, request, now):
        """Return the entries of the pool, the cluster lists, and the trending and the popular list."""
        user_id, pool_entries, cluster_entries, home_share = request.user_id.decode(), [], [], 1
        seed_codes = (self.graph.find_node(formats.ITEM_IDS, item.decode())[1] for item in request.seed_items)
        if codes := self._get_codes(user_id) or next(filter(None, seed_codes), []):
            if codes[formats.CODE_COUNT - 1 :]:
                cluster_entries = scale_entries(self.graph.read_list(formats.CLUSTER_LISTS, codes[-1])[:64], 0.3)
                home_share = 0.7
            if codes[0] < self.graph.files.cluster_count:
                cluster_entries += scale_entries(self.graph.read_list(formats.CLUSTER_LISTS, codes[0]), home_share)
            pool_entries = list(self.pool.read_queues(codes, hash_id(user_id), now, self.ranking.probe_weight))
        trending = self._compute_trending(now)[0][: int(200 * (1 + self.ranking.trending_weight))]
        trending = self._add_value_lists(request, trending, now)
        popular = zip(self._list_popular(200), self.graph.files.common["popular_weights"].tolist(), strict=False)
        return [normalize_entries(pool_entries, 32), cluster_entries, trending, list(popular)]

    def _sum_sources(self, request, sources):
        """Return each item's score and bit mask, and its sum in each source."""
        names = "item_queue_weight", "pool_weight", "cluster_weight", "trending_weight", "popular_weight"
        weights = [1, *(getattr(self.ranking, name) for name in names)]
        weights[4] += 0.01 * bool(self.attributes.list_narrowest_members(request))
        candidates, source_sums = {}, defaultdict(lambda: [0] * len(sources))
        for number, bit in enumerate((U2I2I, U2I2I, U2U2I, U2U2I, FALLBACK, FALLBACK)):
            for item_id, weight in sources[number] if request.sources & bit and weights[number] else []:
                score, mask = candidates.get(item_id, (0, 0))
                candidates[item_id] = score + 0.99 * weights[number] / sum(weights) * weight, mask | bit
                source_sums[item_id][number] += weight
        return candidates, source_sums

    def score_tiers(self, request, now_ms, returned_items):
        """Yield the score and the sources of the eligible items of each tier, and whether they are rescored."""
        user_id, seed_items, now = (
            request.user_id.decode(),
            [item.decode() for item in request.seed_items],
            now_ms // 1000,
        )
        history, engagements = self.graph.read_history(user_id), self.users.get(user_id, LiveUser()).engagements
        excluded = {item.decode() for item in request.exclude_items} | self.hidden_items
        disliked = self.feedback.list_dislikes(user_id)
        excluded |= self._list_mismatches(request) | set(disliked)
        if request.exclude_seen:
            excluded |= self.feedback.list_impressions(user_id, now)
            excluded |= {*seed_items, *engagements, *(entry.item_id for entry in history)}
        ordered = self._order_engagements(engagements, history)
        known_items = list(filter(self.graph.is_known, dict.fromkeys(seed_items)))
        new_items = [item for item in set(seed_items) - set(known_items) if any(self._read_item_queues([(item, 1)]))]
        user_seeds = [seed for seed in self._select_seeds(ordered, now_ms) if seed[0] not in disliked]
        seeds = combine_seeds(new_items + known_items, user_seeds)
        new_share = len(new_items) / max(sum(weight for _, weight in seeds), 1)
        new_entries = scale_entries(self._read_item_queues(seeds[: len(new_items)], 0), new_share)
        seeds = seeds[len(new_items) :]
        newest = [entry for entry in ordered if entry.strength][:3]
        newest = [entry for entry in newest if entry.item_id not in disliked]
        listed = [
            item for item in dict.fromkeys(seed_items[:3]) if self.graph.is_known(item) or item in self.live_items
        ]
        queue_seeds = [
            (entry.item_id, self._weigh_by_age(entry, now_ms) / rank**2) for rank, entry in enumerate(newest, 1)
        ]
        queue_seeds = combine_seeds(listed, queue_seeds)
        other_sources = [list(self._read_item_queues(queue_seeds)), *self._list_other_sources(request, now)]
        trending, has_traffic = self._compute_trending(now)
        budget, is_truncated, is_first_tier = self.ranking.entry_budget, True, True
        member_count = sum(map(len, self.attributes.list_narrowest_members(request)))
        if is_narrow := bool(request.filter) and member_count < self.manifest.item_count / 8:
            budget = min(2 * budget, 32768)
        extended_seeds = seeds + self._select_hop_seeds(request, seeds) if request.sources & U2I2I else []
        while is_truncated:
            lists, is_truncated = self._read_seed_lists(extended_seeds, len(seeds), budget)
            entries = normalize_entries([entry for prefix in lists for entry in prefix], 1e-300)
            entries = scale_entries(entries, 1 - new_share) + new_entries
            has_enough = len({item_id for item_id, _ in entries} - excluded) >= min(200, self.ranking.entry_budget // 4)
            if has_enough or is_narrow or not is_truncated or not is_first_tier:
                sources = [self.feedback.lower_entries(self.graph, user_id, part) for part in [entries, *other_sources]]
                candidates, source_sums = self._sum_sources(request, sources)
                eligible = {item_id: value for item_id, value in candidates.items() if item_id not in excluded}
                if is_first_tier and self.ranking.fusion and request.sources == ALL_SOURCES and has_traffic:
                    best = self._select_rescored(dict(eligible), returned_items[:256])
                    first_list = dict(sources[0][: len(lists[0])] if lists else [])
                    inputs = [
                        (source_sums[item], score, first_list.get(item, 0), self._describe_item(item, now))
                        for item, (score, _) in best.items()
                    ]
                    idle_ms = 0 if listed else now_ms - (newest[0].time_ms if newest else 0)
                    scores = rescore_candidates(self.ranking.fusion, inputs, idle_ms, len(seeds), not queue_seeds)
                    yield {item: (score, eligible.pop(item)[1]) for item, score in zip(best, scores, strict=True)}, True
                yield eligible, False
                excluded, is_first_tier = excluded | candidates.keys(), False
            budget = min(4 * budget, 32768)
        if request.sources & FALLBACK:
            fill = [*dict(trending), *self._list_popular(request.count + len(excluded))]
            fill += itertools.chain(*self.attributes.list_narrowest_members(request))
            yield {item_id: (0, FALLBACK) for item_id in fill if item_id not in excluded}, False

    def _select_rescored(self, candidates, returned_items):
        """Return the best 256 candidates. Ties are broken in favor of `returned_items`."""
        self._demote_head_items(candidates, returned_items)
        best, depth = order_items(candidates, candidates, returned_items)[:256], self.ranking.fusion.depth
        if len(best) > depth:  # Among ties at the network's depth, a rescored item is returned before the others.
            ranks = {item_id: rank for rank, item_id in enumerate(returned_items)}
            min_score = candidates[best[depth - 1]][0]
            rows = [row for row, item_id in enumerate(best) if abs(candidates[item_id][0] - min_score) < 1e-6]
            tied_items = sorted((best[row] for row in rows), key=lambda item_id: ranks.get(item_id, len(ranks)))
            for row, item_id in zip(rows, tied_items, strict=True):
                best[row] = item_id
        return {item_id: candidates[item_id] for item_id in best}

    def _demote_head_items(self, candidates, returned_items):
        """Give the head items past the limit a score of zero. Ties are broken in favor of `returned_items`."""
        if self.ranking.soft_head_limit == 1:
            return
        ordered = order_items(self._list_head_items() & candidates.keys(), candidates, returned_items)
        limit = math.ceil(self.ranking.soft_head_limit * 200 - 1e-9)
        for item_id in ordered[limit:]:
            candidates[item_id] = 0, candidates[item_id][1]

    def _list_head_items(self):
        indexes = self.graph.files.common["popular_items"][: min(self.manifest.item_count // 100, 8192)].tolist()
        return {self.graph.read_id(formats.ITEM_IDS, index) for index in indexes}

    def _check_spread_response(self, request, response, now_ms):
        """A head item waits until the quota of its rank admits it, or no tier has another item."""
        head_items, items, rows = self._list_head_items(), response["items"], {}
        max_count = request.count + len(head_items)
        tiers = self.score_tiers(request._replace(count=max_count), now_ms, items)
        for tier, (candidates, is_rescored) in enumerate(tiers):
            for item in order_items(candidates, candidates, items):
                score, sources = candidates[item]
                rows[item] = (
                    score if tier == next(iter(rows.values()), [0, 0, tier])[2] else 0,
                    sources,
                    tier,
                    is_rescored,
                )
            if len(rows) >= max_count:
                break
        waiting, expected = list(rows), []
        while waiting and len(expected) < request.count:
            is_full = len(head_items.intersection(expected)) >= self.ranking.head_limit * (len(expected) + 1) - 1e-9
            expected.append(next((item for item in waiting if not (is_full and item in head_items)), waiting[0]))
            waiting.remove(expected[-1])
        assert len(set(items)) == len(items) == len(expected) and set(items) <= rows.keys(), request
        assert response["sources"] == [rows[item][1] for item in items], request
        tiers = [[rows[item][2] for item in order if item not in head_items] for order in (items, expected)]
        assert all(map(operator.eq, *tiers)), request
        tolerance = 1e-2 if any(row[3] for row in rows.values()) else 1e-3
        for order in items, expected:
            scores = list(itertools.accumulate((rows[item][0] for item in order), min))
            np.testing.assert_allclose(response["scores"], scores, rtol=tolerance, atol=2e-6, err_msg=str(request))

    def check_response(self, request, body, now_ms):
        """Raise AssertionError unless `body` is a correct response, up to rounding and the order of ties."""
        request, response, start = (
            request if isinstance(request, Request) else Request(request),
            msgspec.json.decode(body),
            0,
        )
        assert response["scores"] == sorted(response["scores"], reverse=True), request
        if self.ranking.head_limit < 1:
            self._check_spread_response(request, response, now_ms)
            return
        for expected, is_rescored in self.score_tiers(request, now_ms, response["items"]):
            end = min(request.count, start + len(expected))
            items, scores, sources = (response[name][start:end] for name in ("items", "scores", "sources"))
            if not is_rescored:
                returned_items = set(items if start else items[: sum(score > 1e-6 for score in scores)])
                self._demote_head_items(expected, returned_items)
            assert len(set(items)) == end - start, (request, len(response["items"]), end)
            assert set(items) <= expected.keys(), (request, set(items) - expected.keys())
            assert sources == [expected[item_id][1] for item_id in items], request
            best_scores = sorted((score for score, _ in expected.values()), reverse=True)[: len(items)]
            item_scores = [expected[item_id][0] for item_id in items]
            for actual, desired in ((item_scores, best_scores), (scores, [0] * len(items) if start else item_scores)):
                tolerance = 1e-2 if is_rescored else 1e-3  # The network amplifies the rounding of its inputs.
                np.testing.assert_allclose(actual, desired, rtol=tolerance, atol=2e-6, err_msg=str(request))
            if (start := end) == request.count:
                break
        assert len(response["items"]) == start, request
