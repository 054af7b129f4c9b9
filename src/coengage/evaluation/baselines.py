"""The baselines of a replay. They need no build, and see every event that is earlier than the query."""

import numpy as np
from numpy.typing import NDArray

from coengage.evaluation.metrics import CANDIDATE_COUNT
from coengage.events.replay_log import NO_ITEM, Indexes, ReplayLog

_SEED_COUNT = 8
_FOLLOWER_COUNT = 5  # An engagement is paired with this many later ones of its user.
_MAX_ENGAGERS = 200  # The newest of each seed.


class Baselines:
    """Each method returns the best unseen items of the queries `rows`, padded with NO_ITEM."""

    def __init__(self, log: ReplayLog, rows: Indexes) -> None:
        self._log, self._visible_counts = log, log.count_earlier_events(rows)
        self._first_rows = np.flatnonzero(log.is_first)
        # Each user's first event with each item, by user and then by time.
        keys = np.sort(log.users[self._first_rows] << 32 | self._first_rows)
        self._users, self._rows = np.divmod(keys, 1 << 32)
        self._items = log.items[self._rows]
        starts, ends = (np.searchsorted(keys, log.users[rows] << 32 | row) for row in (0, self._visible_counts))
        self._histories = [self._items[start:end] for start, end in zip(starts, ends, strict=True)]

    def rank_by_popularity(self, half_life_ms: float) -> Indexes:
        """Rank by the decayed number of distinct engagers."""
        log, results = self._log, np.full((len(self._histories), CANDIDATE_COUNT), NO_ITEM)
        log_counts, is_marked = np.full(len(log.item_ids), -np.inf), np.zeros(len(log.item_ids), np.bool_)
        leaders, leader_count, start = self._items[:0], CANDIDATE_COUNT + max(map(len, self._histories)), 0
        for query, end in enumerate(np.searchsorted(self._first_rows, self._visible_counts)):
            rows, start = self._first_rows[start:end], end
            np.logaddexp2.at(log_counts, log.items[rows], (log.times[rows] - log.times[-1]) / half_life_ms)
            changed_items = np.unique(log.items[rows])
            leaders = np.append(_remove_items(leaders, changed_items, is_marked), changed_items)
            leaders = leaders[np.argsort(-log_counts[leaders], kind="stable")[:leader_count]]
            items = _remove_items(leaders, self._histories[query], is_marked)[:CANDIDATE_COUNT]
            results[query, : len(items)] = items
        return results

    def rank_by_covisitation(self, fill: Indexes) -> Indexes:
        """Rank by what other users engaged with after the query's newest items, and then in the order of `fill`."""
        results, is_marked = np.full_like(fill, NO_ITEM), np.zeros(len(self._log.item_ids), np.bool_)
        entries = np.argsort(self._items << 32 | self._rows)
        keys, distances = (self._items << 32 | self._rows)[entries], np.arange(1, _FOLLOWER_COUNT + 1)
        for query, (history, visible_count) in enumerate(zip(self._histories, self._visible_counts, strict=True)):
            seeds = history[::-1][:_SEED_COUNT]
            starts, ends = (np.searchsorted(keys, seeds << 32 | row) for row in (0, visible_count))
            positions = ends[:, None] - np.arange(1, _MAX_ENGAGERS + 1)
            ranks, columns = np.nonzero(positions >= starts[:, None])
            sources = entries[positions[ranks, columns], None]
            targets = (sources + distances) % len(entries)
            is_pair = (self._users[targets] == self._users[sources]) & (self._rows[targets] < visible_count)
            weights = np.outer(1 / ((ranks + 1) * np.minimum(ends - starts, _MAX_ENGAGERS)[ranks]), distances**-0.5)
            items, indexes = np.unique(self._items[targets[is_pair]], return_inverse=True)
            items = items[np.argsort(-np.bincount(indexes, weights[is_pair]), kind="stable")]
            items = np.append(items, _remove_items(fill[query][fill[query] != NO_ITEM], items, is_marked))
            items = _remove_items(items, history, is_marked)[:CANDIDATE_COUNT]
            results[query, : len(items)] = items
        return results


def _remove_items(items: Indexes, removed_items: Indexes, is_marked: NDArray[np.bool_]) -> Indexes:
    """`is_marked` is scratch memory by item, which is false between calls."""
    is_marked[removed_items] = True
    items = items[~is_marked[items]]
    is_marked[removed_items] = False
    return items
