"""A plain implementation of the active pool, with unlimited overflow."""

import math
from collections import defaultdict
from dataclasses import dataclass

BLOCK_LENGTH = 15


@dataclass
class Entry:
    user_hash: int
    item_id: str
    level: int
    time: int
    later_count: int = 0


class ReferencePool:
    def __init__(self, branch_count, window):
        self.branch_count, self.window = branch_count, window
        self.queues = defaultdict(list)  # (cluster, stripe) -> entries
        self.first_level_queues = defaultdict(dict)  # (first-level cluster, stripe) -> position -> entry

    def add_entry(self, cluster, user_hash, item_id, level, time):
        stripe, new_entry = user_hash >> 60, Entry(user_hash, item_id, level, time)
        queue = self.queues[cluster, stripe]
        own = [position for position, entry in enumerate(queue) if entry.user_hash == user_hash]
        unprotected = [
            position
            for position, entry in enumerate(queue)
            if position in own or entry.later_count > 0 or time - entry.time > 60
        ]
        positions_by_preference = [
            *(position for position in own if queue[position].item_id == item_id),
            *sorted(
                (position for position in own if queue[position].later_count >= 3),
                key=lambda position: queue[position].time,
            ),
            *range(len(queue), BLOCK_LENGTH),
            *sorted(
                (position for position in unprotected if position < BLOCK_LENGTH),
                key=lambda position: queue[position].time,
            ),
            *unprotected,
            len(queue),
        ]
        for position in own:
            queue[position].later_count += 1
        queue[positions_by_preference[0] : positions_by_preference[0] + 1] = [new_entry]
        while len(queue) > BLOCK_LENGTH and time - queue[-1].time > 60:
            queue.pop()
        position = user_hash % 2**32 // 4 * 4 + time % 4
        self.first_level_queues[cluster // self.branch_count, stripe][position % BLOCK_LENGTH] = new_entry

    def _weigh_entries(self, entries, now, max_age=math.inf, level_factor=256):
        return [
            (entry.item_id, (math.ceil(entry.level * level_factor / 256) / 255) ** 2)
            for entry in entries
            if 0 <= now - entry.time <= min(self.window, max_age)
        ]

    def read_queues(self, codes, user_hash, now, probe_weight):
        for stripe in range(16):
            queue = self.queues[codes[0], stripe]
            overflow = queue[BLOCK_LENGTH:]
            start = 16 * ((user_hash % 2**16 + now) % max(1, math.ceil(len(overflow) / 16)))
            entries = self._weigh_entries(queue[:BLOCK_LENGTH], now)
            entries += self._weigh_entries(overflow[start : start + 16], now, 60)
            others = [entry for code in codes[1:] for entry in self.queues[code, stripe][:BLOCK_LENGTH]]
            others += [
                entry for _, entry in sorted(self.first_level_queues[codes[0] // self.branch_count, stripe].items())
            ]
            yield from entries
            if level_factor := round(256 * math.sqrt(probe_weight)):
                yield from self._weigh_entries(others, now, level_factor=level_factor)[
                    : max(0, BLOCK_LENGTH - len(entries))
                ]
