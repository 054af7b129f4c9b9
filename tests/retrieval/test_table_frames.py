"""A server's copy of another shard's words, while a snapshot of a second replica replaces those of the first."""

import random

import msgspec
import numpy as np
import pytest

from coengage.core.resources import read_private_memory
from coengage.core.rows import Rows
from coengage.jit.types import UInt8
from coengage.live import counter_parts, frame_writer, own_tables
from coengage.live.frame_encoding import decode_frame, encode_frame
from coengage.live.frame_reader import FrameReader
from coengage.live.frame_writer import FrameWriter
from coengage.live.frames import COUNTER_PARTS, POOL, Frame, Section
from coengage.live.pool import get_shard_stripes
from coengage.live.writer import LiveWriter
from coengage.retrieval.shard import Shard, read_bits
from tests.support.live_events import NOW_MS, create_deletions, create_events
from tests.support.serving_files import Graph, write_graph

ITEM_IDS = [f"item-{number}" for number in range(12)]
GRAPH = Graph(ITEM_IDS, {}, item_codes={item_id: row % 6 for row, item_id in enumerate(ITEM_IDS)})


class Server:
    def __init__(self, manifest, directory, shard):
        self.shard = Shard(manifest, shard, directory)
        self.writer = LiveWriter(self.shard, {})
        self.writer.set_clock(NOW_MS)
        self.frames = FrameWriter(self.writer.tables)

    def apply_events(self, events):
        self.writer.prepare_events(create_events(events), NOW_MS)()
        self.writer.tables.merge_counters()

    def encode_frame(self, sections, is_snapshot=False):
        return decode_frame(encode_frame(self.frames.create_frame(0, sections, is_snapshot)))

    def collect_changes(self, max_bytes=1 << 40):
        sections, has_more = [], True
        while has_more:
            urgent_sections, has_more = self.frames.collect_urgent_changes()
            sections += urgent_sections
        while other_sections := self.frames.collect_other_changes(max_bytes):
            sections += other_sections
        return self.encode_frame(sections)

    def read_words(self, words):
        """Return the position, the high half and the item of each entry."""
        indexes = np.flatnonzero(words.values >> 32 & 0xFF)
        item_ids = self.shard.read_item_ids(words.values[indexes].astype(np.uint32))
        return list(zip(indexes.tolist(), (words.values[indexes] >> 32).tolist(), item_ids, strict=True))

    def read_counters(self):
        counters = self.shard.live.counters.items.values[: 1 << 13]
        counters = counters[counters["user_count"] != 0]
        return dict(zip(self.shard.read_item_ids(counters["key"]), (row[1:] for row in counters.tolist()), strict=True))

    def read_tables(self):
        live = self.shard.live
        word_tables = live.pool.words, live.pool.first_level_words, live.item_queues.words
        return [*map(self.read_words, word_tables), self.read_counters()]

    def list_items(self):
        *word_tables, counters = self.read_tables()
        return {item_id for words in word_tables for *_, item_id in words} | counters.keys()


def list_users(server, count):
    user_ids = np.array([f"user-{number}" for number in range(2 * count * server.shard.manifest.shard_count)])
    shards = server.shard.find_shards(Rows.from_buffers([user_id.encode() for user_id in user_ids]))
    return user_ids[shards == server.shard.number][:count].tolist()


@pytest.mark.parametrize(("seed", "shard_count"), list(enumerate([2, 3, 10, 20, 200])))
def test_change_of_source_keeps_active_users_and_ends_with_the_successors_tables(
    tmp_path, monkeypatch, seed, shard_count
):
    monkeypatch.setattr(frame_writer, "MAX_SECTION_LENGTH", 256)
    generator, manifest = random.Random(seed), write_graph(GRAPH, tmp_path, shard_count)
    receiver, first, second = (Server(manifest, tmp_path, shard) for shard in (0, 1, 1))
    reader, user_ids, latest_items = FrameReader(receiver.writer.tables, 1), list_users(first, 400), {}

    def apply_events(count):
        """The replicas get different orders of the users, and so have different positions and keys."""
        events = [(user_id, f"new-{user_id}-{generator.randrange(5)}") for user_id in generator.sample(user_ids, count)]
        latest_items.update(events)
        for replica in first, second:
            replica.apply_events(generator.sample(events, count))

    first.apply_events([(user_id, item_id) for user_id in user_ids[300:] for item_id in (ITEM_IDS[0], "private")])
    del user_ids[300:]  # The second replica has loaded after their deletion, which the first never sends.
    for replica in first, second:
        replica.apply_events([(user_id, ITEM_IDS[row % 12]) for row, user_id in enumerate(user_ids)])
    apply_events(300)
    reader.apply_frame(first.collect_changes())
    assert receiver.read_tables() == first.read_tables()

    second.frames.discard_changes()
    reader.start_generation()
    for section in second.frames.generate_snapshot():
        reader.apply_frame(second.encode_frame([section], True), 2)
        apply_events(20)
        for replica, generation in generator.sample([(first, 1), (second, 2)], 2):
            reader.apply_frame(replica.collect_changes(), generation)
        assert set(latest_items.values()) <= {item for *_, item in receiver.read_words(receiver.shard.live.pool.words)}
    assert reader.has_snapshot() and receiver.read_tables() == second.read_tables()
    assert "private" in first.list_items() - receiver.list_items()


def test_deletion_passes_the_changes_that_wait_for_bytes(tmp_path):
    """The later users have replaced the deleted users' words, but only on the sender."""
    manifest = write_graph(GRAPH, tmp_path, 2)
    receiver, sender = (Server(manifest, tmp_path, shard) for shard in range(2))
    reader, user_ids = FrameReader(receiver.writer.tables, 1), list_users(sender, 500)
    sender.apply_events([(user_id, item_id) for user_id in user_ids[:20] for item_id in (ITEM_IDS[0], "private")])
    reader.apply_frame(sender.collect_changes())
    sender.apply_events([(user_id, item_id) for user_id in user_ids[20:] for item_id in (ITEM_IDS[0], "public")])
    sender.writer.apply_deletions(create_deletions(user_ids[:20]))
    reader.apply_frame(sender.collect_changes(max_bytes=0))
    assert receiver.list_items() == {ITEM_IDS[0], "public"} and "public" not in receiver.read_counters()
    assert receiver.read_tables()[0] == sender.read_tables()[0]
    reader.apply_frame(sender.collect_changes())
    assert receiver.read_tables() == sender.read_tables()


def test_snapshot_blocks_an_item_whose_last_live_user_is_deleted_and_whose_row_is_taken(tmp_path, monkeypatch):
    """The first replica fails before the deletion. The second loads after it, so it has no word about the item."""
    monkeypatch.setattr(counter_parts, "_MIN_ROW_COUNT", 1)  # Both items share a row, as in a large catalog.
    graph = Graph(ITEM_IDS[:2], {"user-0": [(ITEM_IDS[0], 1, 0)]})
    manifest = write_graph(graph, tmp_path, 2)
    own_shard = int(Server(manifest, tmp_path, 0).shard.find_shards(Rows.from_buffers([b"user-0"]))[0])
    receiver, first, second = (Server(manifest, tmp_path, shard) for shard in (own_shard, *[1 - own_shard] * 2))
    reader, (deleted_id, active_id) = FrameReader(receiver.writer.tables, 1 - own_shard), list_users(first, 2)

    def list_blocked_items():
        keys = np.arange(2, dtype=np.uint32)
        return receiver.shard.read_item_ids(keys[read_bits(receiver.shard.live.items.blocked.values, keys)])

    first.apply_events([(deleted_id, ITEM_IDS[0])])
    reader.apply_frame(first.collect_changes())
    receiver.writer.apply_deletions(create_deletions(["user-0"]))
    FrameReader(first.writer.tables, own_shard).apply_frame(receiver.collect_changes())
    reader.apply_frame(first.collect_changes())
    assert list_blocked_items() == []

    second.writer.apply_deletions(create_deletions([deleted_id]))
    second.apply_events([(active_id, ITEM_IDS[1])])
    reader.start_generation()
    for section in second.frames.generate_snapshot():
        reader.apply_frame(second.encode_frame([section], True), 2)
    assert list_blocked_items() == ITEM_IDS[:1]


@pytest.mark.parametrize(("kept_count", "deleted_count"), [(256, 0), (512, 100), (255, 300), (0, 256), (0, 600)])
def test_item_without_a_counter_part_stays_while_it_has_live_events(tmp_path, monkeypatch, kept_count, deleted_count):
    monkeypatch.setattr(counter_parts, "_MIN_ROW_COUNT", 1)
    server = Server(write_graph(Graph(ITEM_IDS[:2], {"user-0": [(ITEM_IDS[0], 1, 0)]}), tmp_path), tmp_path, 0)
    user_ids = [f"live-{number}" for number in range(kept_count + deleted_count)]
    server.apply_events([(user_id, ITEM_IDS[0]) for user_id in user_ids])
    server.apply_events([(f"other-{number}", ITEM_IDS[1]) for number in range(10_000)])  # They take the shared row.
    server.writer.apply_deletions(create_deletions(["user-0", *user_ids[kept_count:]]))
    keys, live = np.arange(2, dtype=np.uint32), server.shard.live
    assert server.shard.read_item_ids(keys[read_bits(live.items.blocked.values, keys)]) == ITEM_IDS[: not kept_count]
    assert not live.status.has_inexact_removal


@pytest.mark.parametrize("row_count", [0, 1, 17, 5000])
def test_encoding_keeps_any_values_and_rows(row_count):
    def draw_bytes(width):
        return memoryview(generator.bytes(width * row_count))

    generator = np.random.default_rng(row_count)
    sections = [Section(POOL, draw_bytes(8), draw_bytes(4), 1, draw_bytes(3)), Section(COUNTER_PARTS, draw_bytes(32))]
    frame = Frame(1, 2, True, 3, sections)
    assert msgspec.msgpack.encode(decode_frame(encode_frame(frame))) == msgspec.msgpack.encode(frame)


def test_sparse_rows_of_a_table_take_no_huge_pages():
    table, initial_bytes = own_tables._allocate_table(UInt8, 1 << 30, 16 << 20), read_private_memory()
    table.values[:: 2 << 20] = 1
    assert read_private_memory() - initial_bytes < 256 << 20


@pytest.mark.parametrize("shard_count", [1, 3, 10, 16, 20, 256])
def test_each_stripe_has_one_shard(shard_count):
    stripes = [stripe for shard in range(shard_count) for stripe in get_shard_stripes(shard, shard_count)]
    assert stripes == list(range(max(shard_count, 16))) and all(
        get_shard_stripes(shard, shard_count) for shard in range(shard_count)
    )


def test_section_with_rows_of_another_shard_is_refused(tmp_path):
    manifest = write_graph(GRAPH, tmp_path, 2)
    receiver, sender = (Server(manifest, tmp_path, shard) for shard in range(2))
    sender.apply_events([(list_users(sender, 1)[0], ITEM_IDS[0])])
    frame = sender.collect_changes()
    frame.sections[0].rows = np.array([1 << 31], np.uint32).data
    with pytest.raises(ValueError, match="rows outside of shard=1"):
        FrameReader(receiver.writer.tables, 1).apply_frame(frame)
