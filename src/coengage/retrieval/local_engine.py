"""Drives the engines of all shards in one process."""

import itertools
import sys
import threading
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.config.ranking import RankingConfig
from coengage.core.manifest import Manifest
from coengage.core.results import SimilarItems
from coengage.core.rows import Rows, compute_offsets
from coengage.index.formats import USER_IDS
from coengage.live.feedback.impressions import ImpressionWriter
from coengage.live.frame_reader import FrameReader
from coengage.live.frame_writer import FrameWriter
from coengage.live.writer import LiveWriter
from coengage.retrieval.attributes.updates import load_built_attributes
from coengage.retrieval.engine import Candidates, Engine
from coengage.retrieval.explanation import read_explanation, request_explanation
from coengage.retrieval.replies import answer_message
from coengage.retrieval.requests import DEFAULT_COUNT, Envelope, Neighbors, Request, create_similar_request
from coengage.retrieval.shard import Shard
from coengage.retrieval.similar_users import SimilarUsersRead, read_user_ids

_ENVELOPE = Envelope(version=0)


class LocalEngine:
    """Serves a manifest's files from `directory`. Calls from several threads are serialized."""

    def __init__(self, manifest: Manifest, directory: Path, **shard_options: Any) -> None:
        shards = [Shard(manifest, number, directory, **shard_options) for number in range(manifest.shard_count)]
        self.engines = [Engine(shard) for shard in shards]
        for shard in shards:
            load_built_attributes(shard)
        self.writers = [LiveWriter(shard, manifest.event_weights) for shard in shards]
        self._impression_writers = {
            shard.number: ImpressionWriter(shard.live.feedback.impressions, durations)
            for shard in shards
            if (durations := shard.feedback_options.seen_durations)
        }
        tables = [writer.tables for writer in self.writers]
        self._mirrors = [
            (FrameWriter(sender), [FrameReader(receiver, shard) for receiver in tables if receiver is not sender])
            for shard, sender in enumerate(tables)
        ]
        self._front = self.engines[0]
        self._lock = threading.RLock()

    def get_lock(self) -> "threading.RLock":
        return self._lock

    def set_ranking(self, ranking: RankingConfig) -> None:
        with self._lock:
            for engine in self.engines:
                engine.set_ranking(ranking)

    def set_clock(self, now_ms: int) -> None:
        with self._lock:
            for writer in self.writers:
                writer.set_clock(now_ms)

    def recommend(self, requests: Sequence[bytes | Request], now_ms: int) -> list[bytes]:
        """Return each request's JSON response."""
        self.set_clock(now_ms)
        with self._lock:
            groups = self._front.group_valid_requests(requests)
            replies = {
                index: self.engines[group.shard].rank_for_peer(group.message)
                for index, group in enumerate(groups)
                if group.shard != self._front.shard.number
            }
            return self._front.collect_responses(groups, replies, _ENVELOPE).bodies

    def rank(self, requests: Sequence[bytes | Request], now_ms: int) -> Candidates:
        """Return what `recommend` would, as item keys. The graph must have one shard, and `requests` an element."""
        self.set_clock(now_ms)
        (engine,) = self.engines
        with self._lock:
            results = [engine.rank(group) for group in engine.group_valid_requests(requests)]
        offsets, *columns = zip(*results, strict=True)
        return Candidates(
            compute_offsets(np.concatenate([np.diff(part) for part in offsets])), *map(np.concatenate, columns)
        )

    def read_item_ids(self, keys: NDArray[np.uint32]) -> pa.DictionaryArray:
        """Return the IDs of the item keys that `rank` returned."""
        encoded_keys = pa.array(keys).dictionary_encode()
        with self._lock:
            ids = self._front.shard.read_item_ids(encoded_keys.dictionary.to_numpy())
        return pa.DictionaryArray.from_arrays(encoded_keys.indices, pa.array(ids, pa.string()))

    def read_user_ids(self, indexes: range) -> list[str]:
        """Return the IDs of the graph's users at `indexes`, without those of deleted users."""
        ids: list[str] = []
        bounds = itertools.pairwise(self._front.shard.files.get_boundaries(USER_IDS))
        with self._lock:
            for engine, (start, end) in zip(self.engines, bounds, strict=True):
                own_indexes = np.arange(max(indexes.start, start), min(indexes.stop, end), dtype=np.uint32)
                ids += filter(None, read_user_ids(engine.shard, own_indexes))
        return ids

    def explain(self, request: Request, now_ms: int) -> dict[str, Any]:
        self.set_clock(now_ms)
        with self._lock:
            return read_explanation(self._answer_messages(request_explanation(self._front, request)), _ENVELOPE)

    def find_similar_items(self, item_id: bytes, count: int = DEFAULT_COUNT, **options: Any) -> Neighbors:
        request = create_similar_request(item_id, count=count, **options)
        with self._lock:
            (body,) = self._front.collect_responses(self._front.group_valid_requests([request]), {}, _ENVELOPE).bodies
        result = msgspec.json.decode(body, type=SimilarItems)
        return Neighbors(result.items, result.scores)

    def find_similar_users(self, user_id: bytes, count: int) -> Neighbors:
        read = SimilarUsersRead(self._front.shard, user_id, count)
        with self._lock:
            id_messages = read.request_ids(self._answer_messages(read.request_indexes()))
            return read.collect_neighbors(self._answer_messages(id_messages))

    def apply_events(self, events: pa.Table, now_ms: int, not_before_ms: int = 0) -> None:
        """Apply live events in LOGGED_EVENT_SCHEMA, which are ordered by offset."""
        shards = self._front.shard.find_shards(Rows.from_arrow(events["user_id"])) if len(self.engines) > 1 else None
        with self._lock:
            self.set_clock(now_ms)
            for shard, writer in enumerate(self.writers):
                if own_events := events if shards is None else events.filter(shards == shard):
                    writer.prepare_events(own_events, now_ms, not_before_ms)()
                    writer.tables.merge_counters()
                    if self._impression_writers:
                        self._impression_writers[shard].apply_events(own_events, now_ms)
            self._exchange_changes()

    def apply_hides(self, hides: pa.Table) -> None:
        with self._lock:
            for writer in self.writers:
                writer.prepare_hides(hides)()

    def apply_attributes(self, attributes: pa.Table) -> None:
        with self._lock:
            for writer in self.writers:
                writer.prepare_attributes(attributes)()
            for engine in self.engines:
                engine.expire_trending()

    def apply_deletions(self, deletions: pa.Table, now_ms: int) -> None:
        with self._lock:
            self.set_clock(now_ms)
            for writer in self.writers:
                writer.apply_deletions(deletions)
            for impression_writer in self._impression_writers.values():
                impression_writer.apply_deletions(deletions)
            self._exchange_changes()

    def _answer_messages(self, messages: dict[int, bytes]) -> dict[int, bytes]:
        return {shard: answer_message(self.engines[shard], message) for shard, message in messages.items()}

    def _exchange_changes(self) -> None:
        """Repeat until no shard has changes, because a shard's deletions can change another's removed items."""
        has_changes = len(self.engines) > 1
        while has_changes:
            has_changes = False
            for sender, receivers in self._mirrors:
                frame = sender.create_frame(
                    0, sender.collect_urgent_changes()[0] + sender.collect_other_changes(sys.maxsize)
                )
                has_changes |= bool(frame.sections)
                for receiver in receivers:
                    receiver.apply_frame(frame)
        for engine in self.engines:
            engine.expire_trending()
