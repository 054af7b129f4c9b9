"""Synthetic engagement with Zipf skew, latent interests, trends, a viral item, bots and new users."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from coengage.core.errors import InvalidInputError
from coengage.core.timestamps import get_time_ms

Indexes = NDArray[np.int64]

MIN_NODE_COUNT = 100
MAX_NODE_COUNT = 4_000_000_000
USER_PREFIX, ITEM_PREFIX = "user-", "item-"
VIRAL_ITEM = 0
HISTORY_MS = 86_400_000

_CHUNK_USER_COUNT = 16_384
_EVENT_TYPES = pa.array(["click", "like", "share", "purchase"])
_EVENT_TYPE_BY_PERCENTILE = np.repeat(np.arange(4, dtype=np.int32), [85, 10, 3, 2])
_ACTIVITY_EXPONENT = 0.55  # Of a log-logistic distribution.
_MAX_ACTIVITY = 150.0
_MEAN_ACTIVITY = 1.73
_TREND_INTERVAL_MS = 1_800_000  # Each topic starts one trend per interval.
_MEAN_TREND_AGE_MS = 2_700_000


def _get_midnight_ms() -> int:
    return get_time_ms() // HISTORY_MS * HISTORY_MS


def _compute_zipf_ranks(quantiles: NDArray[np.float64], count: int, exponent: float) -> Indexes:
    """Map uniform `quantiles` to ranks below `count`, whose frequency falls as rank ** -exponent."""
    power = 1 - exponent
    ranks = (1 + quantiles * ((count + 1) ** power - 1)) ** (1 / power)
    return np.minimum(ranks.astype(np.int64), count) - 1


@dataclass(frozen=True)
class SyntheticLog:
    """One day of history that ends at `end_time_ms`, and the live traffic of the same population after it.

    Every user below `user_count` and every item below `item_count` occurs in the history.
    Item `i` belongs to topic `i % topic_count`. The last `bot_count` users are bots.
    """

    node_count: int
    seed: int = 0
    string_ids: bool = False
    events_per_node: float = 16.0
    viral_share: float = 0.2
    """Engagers of the viral item per node, in addition to its ordinary traffic."""
    trend_share: float = 0.1
    """Share of events on short-lived items. Those that start after `end_time_ms` are new items."""
    bot_count: int = 1
    """Each bot engages with one item per 50 nodes."""
    new_user_share: float = 0.02
    """Share of live events from users that are not in the history."""
    end_time_ms: int = field(default_factory=_get_midnight_ms)

    def __post_init__(self) -> None:
        if not MIN_NODE_COUNT <= self.node_count <= MAX_NODE_COUNT:
            raise InvalidInputError(f"node_count must be {MIN_NODE_COUNT} to {MAX_NODE_COUNT}, got {self.node_count}")

    @property
    def user_count(self) -> int:
        return self.node_count * 7 // 10

    @property
    def item_count(self) -> int:
        return self.node_count - self.user_count

    @property
    def topic_count(self) -> int:
        return math.ceil(self.item_count**0.6 / 6)

    @property
    def chunk_count(self) -> int:
        return math.ceil(self.user_count / _CHUNK_USER_COUNT)

    def generate_history(self) -> pa.Table:
        return pa.concat_tables(self.generate_chunk(index) for index in range(self.chunk_count))

    def generate_chunk(self, index: int) -> pa.Table:
        """Return the whole history of one range of users. Chunks are independent of each other."""
        generator = np.random.default_rng([self.seed, 0, index])
        members = np.arange(index * _CHUNK_USER_COUNT, min((index + 1) * _CHUNK_USER_COUNT, self.user_count))
        fixed_share = self.viral_share + self.item_count / self.node_count
        mean_count = max(self.events_per_node - fixed_share, 0) * self.node_count / self.user_count
        counts = 1 + generator.poisson(self._get_activity(members) * max(mean_count - 1, 0) / _MEAN_ACTIVITY)
        users = np.repeat(members, counts)
        times = generator.integers(-HISTORY_MS, 0, len(users))
        items = self._draw_items(users, times, generator)

        viral_users = members[generator.random(len(members)) < self.viral_share * self.node_count / self.user_count]
        pairs = [(users, items), (viral_users, np.full(len(viral_users), VIRAL_ITEM))]
        pairs.append(self._cover_items(members, generator))
        for bot in members[members >= self.user_count - self.bot_count]:
            crawled_items = generator.choice(self.item_count, self.node_count // 50, replace=False)
            pairs.append((np.full(len(crawled_items), bot), crawled_items))
        users, items = (np.concatenate(column) for column in zip(*pairs, strict=True))
        times = np.concatenate([times, generator.integers(-HISTORY_MS, 0, len(users) - len(times))])
        return self._create_table(users, items, times, generator)

    def generate_live_events(self, event_count: int, start_ms: int, duration_ms: int, stream: int = 0) -> pa.Table:
        """Return events from `start_ms` on, in time order. Each `stream` and `start_ms` gives different events."""
        generator = np.random.default_rng([self.seed, 1 + stream, start_ms])
        candidates = generator.integers(0, self.user_count, 2 * event_count + 64)
        activity = self._get_activity(candidates)
        users = generator.permutation(
            np.repeat(candidates, generator.multinomial(event_count, activity / activity.sum()))
        )
        is_new = generator.random(event_count) < self.new_user_share
        users[is_new] = self.user_count + users[is_new] % max(int(self.user_count * self.new_user_share), 1)
        times = np.sort(generator.integers(0, duration_ms, event_count)) + start_ms - self.end_time_ms
        items = self._draw_items(users, times, generator)
        items[generator.random(event_count) < self.viral_share / self.events_per_node] = VIRAL_ITEM
        bot_rows = np.flatnonzero(generator.random(event_count) < self.bot_count / 50 / self.events_per_node)
        users[bot_rows] = self.user_count - 1 - bot_rows % max(self.bot_count, 1)
        items[bot_rows] = generator.integers(0, self.item_count, len(bot_rows))
        return self._create_table(users, items, times, generator)

    def stream_live_events(self, batch_size: int, stream: int = 0) -> Iterator[pa.Table]:
        """Yield batches without end, each stamped with the current time. The caller sets the rate."""
        time_ms = 0
        while True:
            time_ms = max(time_ms + 1, get_time_ms())
            yield self.generate_live_events(batch_size, time_ms, 1, stream)

    def _get_quantiles(self, users: Indexes, prime: int | Indexes) -> NDArray[np.float64]:
        """Return a fixed, equidistributed attribute of each user. Different primes give independent attributes."""
        values = (users + (1 + self.seed * 7919 % 1_000_003)) * np.sqrt(prime)
        return values - np.floor(values)

    def _get_activity(self, users: Indexes) -> NDArray[np.float64]:
        quantiles = self._get_quantiles(users, 5)
        return np.minimum((quantiles / (1 - quantiles)) ** _ACTIVITY_EXPONENT, _MAX_ACTIVITY)

    def _get_topics(self, users: Indexes, is_secondary: bool | NDArray[np.bool_] = False) -> Indexes:
        return _compute_zipf_ranks(self._get_quantiles(users, np.where(is_secondary, 3, 2)), self.topic_count, 0.5)

    def _draw_items(self, users: Indexes, times: Indexes, generator: np.random.Generator) -> Indexes:
        """Draw 55% from the user's primary topic, 10% from adjacent topics, 20% from the secondary, 15% from any."""
        choices, quantiles = generator.random((2, len(users)))
        topics = self._get_topics(users, choices < 0.2)
        adjacent_rows = np.flatnonzero((choices >= 0.2) & (choices < 0.3))
        topics[adjacent_rows] = (
            topics[adjacent_rows] + generator.choice([-1, 1], len(adjacent_rows))
        ) % self.topic_count
        global_rows = np.flatnonzero(choices >= 0.85)
        topics[global_rows] = _compute_zipf_ranks(generator.random(len(global_rows)), self.topic_count, 0.95)
        topic_size = self.item_count // self.topic_count
        ranks = _compute_zipf_ranks(quantiles, topic_size, 0.9)

        trend_rows = np.flatnonzero(generator.random(len(users)) < self.trend_share)
        start_times = times[trend_rows] - generator.exponential(_MEAN_TREND_AGE_MS, len(trend_rows)).astype(np.int64)
        intervals = start_times // _TREND_INTERVAL_MS
        ranks[trend_rows] = np.where(intervals < 0, intervals % topic_size, topic_size + 1 + intervals)
        return ranks * self.topic_count + topics

    def _cover_items(self, members: Indexes, generator: np.random.Generator) -> tuple[Indexes, Indexes]:
        """Pair each item of this chunk's share with one of `members` whose primary topic is nearest to the item's."""
        start, end = (int(user) * self.item_count // self.user_count for user in (members[0], members[-1] + 1))
        items = np.arange(start, end)
        keys = self._get_topics(members) + generator.random(len(members))
        order = np.argsort(keys)
        positions = np.searchsorted(keys[order], items % self.topic_count + generator.random(len(items)))
        return members[order[np.minimum(positions, len(members) - 1)]], items

    def _create_table(self, users: Indexes, items: Indexes, times: Indexes, generator: np.random.Generator) -> pa.Table:
        type_indexes = _EVENT_TYPE_BY_PERCENTILE[generator.integers(0, 100, len(users), np.uint8)]
        return pa.table(
            {
                "user_id": self._format_ids(users, USER_PREFIX),
                "item_id": self._format_ids(items, ITEM_PREFIX),
                "event_type": pa.DictionaryArray.from_arrays(type_indexes, _EVENT_TYPES),
                "timestamp": times + self.end_time_ms,
            }
        )

    def _format_ids(self, indexes: Indexes, prefix: str) -> pa.Array:
        ids = pa.array(indexes)
        return pc.binary_join_element_wise(prefix, ids.cast(pa.string()), "") if self.string_ids else ids
