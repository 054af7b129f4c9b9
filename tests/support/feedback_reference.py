"""A plain implementation of impressions and dislikes, by IDs."""

import math
from collections import defaultdict


class ReferenceFeedback:
    def __init__(self, manifest):
        self.manifest = manifest
        self.dislikes = defaultdict(list)  # By user: items, from the oldest.
        self.impressions = defaultdict(list)  # By user and type: (item, expiry in Unix seconds), from the oldest.

    def add_event(self, event, acknowledged_at):
        event_type = event["event_type"]
        if self.manifest.event_weights[event_type] < 0 and event["offset"] > self.manifest.log_offset:
            self.dislikes[event["user_id"]].append(event["item_id"])
        duration = self.manifest.seen_durations.get(event_type, 0)
        if (end_ms := min(event["timestamp"], acknowledged_at) + 1000 * duration) > acknowledged_at:
            step, entries = math.ceil(duration / 32), self.impressions[event["user_id"], event_type]
            expiry = math.ceil(end_ms / 1000 / step) * step
            entries.append((event["item_id"], max(expiry, entries[-1][1] if entries else 0)))

    def delete_user(self, user_id):
        self.dislikes.pop(user_id, None)
        for event_type in self.manifest.seen_durations:
            self.impressions.pop((user_id, event_type), None)

    def list_dislikes(self, user_id):
        return self.dislikes[user_id][::-1][:2000]

    def list_impressions(self, user_id, now):
        lists = (self.impressions[user_id, event_type][-2000:] for event_type in self.manifest.seen_durations)
        return {item_id for entries in lists for item_id, expiry in entries if expiry > now}

    def lower_entries(self, graph, user_id, entries):
        newest = list(filter(graph.is_known, self.list_dislikes(user_id)))[:16]
        neighbors = {item_id for disliked in newest for item_id, _ in graph.read_item_list(disliked)[:32]}
        return [(item_id, weight / 2 if item_id in neighbors else weight) for item_id, weight in entries]
