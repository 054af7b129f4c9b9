"""Synthetic event logs with Zipf skew, latent interests, trends, a viral item and bots."""

import math
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.core.errors import InvalidInputError

Numbers = NDArray[np.int64]

EVENTS_PER_NODE = 16
LOG_DURATION_MS = 86_400_000
MIN_NODE_COUNT = 1000
_EVENTS_PER_CHUNK = 2_000_000
_NODES_PER_TOPIC = 2500
_EVENT_TYPE_SHARES = {"click": 0.85, "like": 0.1, "share": 0.03, "purchase": 0.02}
_INTEREST_SHARES = 0.55, 0.22, 0.11, 0.12  # A user's three topics, then any topic.
_TREND_SHARE = 0.1
_TREND_PERIOD_MS = 4 * 3_600_000
_TRENDS_PER_TOPIC = 3
_VIRAL_ITEM = 0
_VIRAL_ENGAGERS_PER_NODE = 0.2
_CRAWLED_ITEMS_PER_NODE = 0.02
_FRAUD_BOT_COUNT = 4
_PROMOTED_ITEM_COUNT = 5
_PRIME = 2_654_435_761


@dataclass(frozen=True)
class LiveTraffic:
    """The shares of live events that differ from the log's steady traffic."""

    viral_share: float = 0.0  # On one new item, by any user.
    new_trend_share: float = 0.0  # On a few new items per topic.
    bot_share: float = 0.0
    new_user_share: float = 0.0


MIXED_TRAFFIC = LiveTraffic(viral_share=0.01, new_trend_share=0.05, bot_share=0.002, new_user_share=0.02)


def _draw_zipf(quantiles: NDArray[np.float64], size: int, exponent: float) -> Numbers:
    power = 1 - exponent
    return np.minimum(((1 + quantiles * ((size + 1) ** power - 1)) ** (1 / power)).astype(np.int64), size) - 1


def _hash_to_quantiles(numbers: Numbers) -> NDArray[np.float64]:
    mixed = (numbers.astype(np.uint64) + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
    return ((mixed ^ (mixed >> np.uint64(32))) * mixed >> np.uint64(11)) / 2**53


@dataclass(frozen=True)
class Population:
    """Users and items, numbered from 0. User 0 is the most active, and the last users are the bots."""

    node_count: int
    seed: int = 0
    user_share: float = 0.31
    string_ids: bool = False
    outliers: bool = True  # Whether the log has the viral item and the bots.

    def __post_init__(self) -> None:
        if self.node_count < MIN_NODE_COUNT:
            raise InvalidInputError(f"node_count={self.node_count} must be at least {MIN_NODE_COUNT}")

    @property
    def user_count(self) -> int:
        return round(self.node_count * self.user_share)

    @property
    def item_count(self) -> int:
        return self.node_count - self.user_count

    @property
    def topic_count(self) -> int:
        return max(self.node_count // _NODES_PER_TOPIC, math.isqrt(self.node_count) // 4)

    @property
    def chunk_count(self) -> int:
        return math.ceil(self.node_count * EVENTS_PER_NODE / _EVENTS_PER_CHUNK)

    @property
    def user_prefix(self) -> str:
        return "user-" if self.string_ids else ""

    @property
    def promoted_items(self) -> Numbers:
        """The unpopular items on which the fraud bots click."""
        topics = np.arange(_PROMOTED_ITEM_COUNT)
        return self._get_items(topics, np.full_like(topics, self.item_count // self.topic_count - 1))

    def generate_chunk(self, chunk: int, end_time_ms: int) -> pa.Table:
        """Return one of `chunk_count` independent parts of the day before `end_time_ms`. Every node occurs."""
        generator = np.random.default_rng([self.seed, 0, chunk])
        chunk_users = np.arange(chunk, self.user_count, self.chunk_count)
        mean_event_count = (EVENTS_PER_NODE - 1 - _VIRAL_ENGAGERS_PER_NODE) / self.user_share
        activity = np.log((chunk_users + 0.5) / self.user_count) ** 2 / 2  # Weibull quantiles with mean 1.
        users = np.repeat(chunk_users, 1 + generator.poisson(mean_event_count * activity))
        times = generator.integers(LOG_DURATION_MS, size=len(users))
        pairs = [(users, self._draw_items(generator, users, times)), self._cover_items(generator, chunk)]
        if self.outliers:
            engagers = chunk_users[generator.random(len(chunk_users)) < _VIRAL_ENGAGERS_PER_NODE / self.user_share]
            crawled = np.arange(chunk, int(self.node_count * _CRAWLED_ITEMS_PER_NODE), self.chunk_count)
            pairs += [
                (engagers, np.full_like(engagers, _VIRAL_ITEM)),
                (np.full_like(crawled, self.user_count - 1), crawled),
                self._draw_fraud(generator, len(crawled)),
            ]
        users, items = np.concatenate(pairs, axis=1)
        times = np.append(times, generator.integers(LOG_DURATION_MS, size=len(users) - len(times)))
        return self._create_table(generator, users, items, times + end_time_ms - LOG_DURATION_MS)

    def generate_live_events(
        self, event_count: int, start_time_ms: int, duration_ms: int, seed: int, traffic: LiveTraffic = MIXED_TRAFFIC
    ) -> pa.Table:
        """Return events that follow the log, in time order. New users and items continue the numbering."""
        generator = np.random.default_rng([self.seed, 1, seed])

        def select_rows(share: float) -> Numbers:
            return np.flatnonzero(generator.random(event_count) < share)

        users = self.draw_active_users(generator, np.full(event_count, start_time_ms))
        rows = select_rows(traffic.new_user_share)
        users[rows] = self.user_count + users[rows] * traffic.new_user_share
        items = self._draw_items(generator, users, np.full_like(users, LOG_DURATION_MS - 1))
        rows = select_rows(traffic.new_trend_share)
        trends = generator.integers(_TRENDS_PER_TOPIC, size=len(rows)) * self.topic_count
        items[rows] = self.item_count + 1 + trends + self._draw_topics(generator, users[rows])
        items[select_rows(traffic.viral_share)] = self.item_count
        rows = select_rows(traffic.bot_share)
        users[rows], items[rows] = self._draw_fraud(generator, len(rows))
        return self._create_table(
            generator, users, items, start_time_ms + np.arange(event_count) * duration_ms // max(event_count, 1)
        )

    def draw_active_users(self, generator: np.random.Generator, times_ms: Numbers) -> Numbers:
        """Return a user for each of `times_ms`, in proportion to the users' activity in the log."""
        return (np.exp(-generator.gamma(3, size=len(times_ms))) * self.user_count).astype(np.int64)

    def _get_items(self, topics: Numbers, ranks: Numbers) -> Numbers:
        """The multiplication permutes the items, so that popular ones don't have shorter IDs."""
        return (ranks * self.topic_count + topics) * _PRIME % self.item_count

    def _draw_topics(self, generator: np.random.Generator, users: Numbers) -> Numbers:
        interests = generator.choice(len(_INTEREST_SHARES), len(users), p=_INTEREST_SHARES)
        fixed_quantiles = _hash_to_quantiles((users + self.seed * _PRIME) * len(_INTEREST_SHARES) + interests)
        quantiles = np.where(interests == len(_INTEREST_SHARES) - 1, generator.random(len(users)), fixed_quantiles)
        return np.where(interests == 0, users % self.topic_count, _draw_zipf(quantiles, self.topic_count, 0.8))

    def _draw_items(self, generator: np.random.Generator, users: Numbers, times: Numbers) -> Numbers:
        topics, topic_size = self._draw_topics(generator, users), self.item_count // self.topic_count
        ranks = _draw_zipf(generator.random(len(users)), topic_size, 1.05)
        rows = np.flatnonzero(generator.random(len(users)) < _TREND_SHARE)
        periods = times[rows] // _TREND_PERIOD_MS + self.seed * _PRIME
        trends = periods * _TRENDS_PER_TOPIC + generator.integers(_TRENDS_PER_TOPIC, size=len(rows))
        ranks[rows] = _hash_to_quantiles(trends * self.topic_count + topics[rows]) * (topic_size - 1)
        return self._get_items(topics, ranks)

    def _cover_items(self, generator: np.random.Generator, chunk: int) -> tuple[Numbers, Numbers]:
        """Give each of the chunk's items one engager whose main interest is the item's topic."""
        ranks, topics = np.divmod(np.arange(chunk, self.item_count, self.chunk_count), self.topic_count)
        user_ranks = generator.integers(self.user_count // self.topic_count, size=len(topics))
        return user_ranks * self.topic_count + topics, self._get_items(topics, ranks)

    def _draw_fraud(self, generator: np.random.Generator, event_count: int) -> tuple[Numbers, Numbers]:
        """Click on the promoted items, and on popular items in order to become their neighbors."""
        popular_items = self._get_items(
            generator.integers(5, size=event_count), generator.integers(4, size=event_count)
        )
        promoted_items = generator.choice(self.promoted_items, event_count)
        bots = self.user_count - 2 - generator.integers(_FRAUD_BOT_COUNT, size=event_count)
        return bots, np.where(generator.random(event_count) < 0.8, promoted_items, popular_items)

    def _create_table(self, generator: np.random.Generator, users: Numbers, items: Numbers, times: Numbers) -> pa.Table:
        def format_ids(prefix: str, numbers: Numbers) -> pa.Array:
            ids = pa.array(numbers)
            return pc.binary_join_element_wise(prefix, ids.cast(pa.string()), "") if self.string_ids else ids

        types = generator.choice(len(_EVENT_TYPE_SHARES), len(users), p=list(_EVENT_TYPE_SHARES.values()))
        return pa.table(
            {
                "user_id": format_ids(self.user_prefix, users),
                "item_id": format_ids("item-", items),
                "event_type": pa.DictionaryArray.from_arrays(types.astype(np.int8), list(_EVENT_TYPE_SHARES)),
                "timestamp": times,
            }
        )
