"""The engine as a server uses it: interleaved batches, messages from peers, and live state shared by processes."""

import contextlib
import ctypes
import itertools
import json
import multiprocessing
import random
import re

import pytest
from hypothesis import given
from hypothesis import strategies as st

from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.retrieval import warmup
from coengage.retrieval.engine import Engine, pack_requests
from coengage.retrieval.live_writer import LiveWriter
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import MAX_BATCH_SIZE, Envelope, Request
from tests.support.live_events import NOW_MS, create_events
from tests.support.serving_files import create_catalog_graph, generate_graph, write_graph

USER_IDS = [f"user-{number}".encode() for number in range(40)]
SMALL_LIVE_BYTES = 32 << 20


def get_envelope():
    return Envelope(0)


def finish_exchange(exchange):
    with pytest.raises(StopIteration) as stop:
        next(exchange)
    return stop.value.value


@pytest.fixture(scope="module")
def sharded(tmp_path_factory):
    directory = tmp_path_factory.mktemp("graph")
    engine = LocalEngine(write_graph(generate_graph(1), directory, 4, replicate_ids=False), directory)
    engine.apply_events(create_events([(user.decode(), f"new-{len(user)}") for user in USER_IDS]), NOW_MS)
    return engine


def test_interleaved_and_abandoned_batches_are_independent(sharded):
    generator, front, bodies = random.Random(1), sharded.engines[2], {}
    # Each batch has another time, so each one replaces the trending list.
    pending = [(user, front.recommend([user], get_envelope, 1000 * row), None) for row, user in enumerate(USER_IDS * 2)]
    while pending:
        user_id, exchange, replies = pending.pop(generator.randrange(len(pending)))
        try:
            messages = exchange.send(replies)
        except StopIteration as stop:
            bodies[user_id] = stop.value.bodies[0]
            continue
        replies = {shard: bytearray(b"x" + sharded.engines[shard].answer(messages[shard])) for shard in messages}
        if generator.random() < 0.9:
            pending.append((user_id, exchange, {shard: memoryview(reply)[1:] for shard, reply in replies.items()}))
    assert len(bodies) > 30
    assert list(bodies.values()) == sharded.recommend(list(bodies), NOW_MS)


def test_interleaved_slices_equal_whole_batches(sharded):
    def answer_in_slices(user_ids, now_ms):
        def collect_bodies(responses):
            bodies.extend(ctypes.string_at(*vector) for vector in responses.vectors.tolist())

        bodies, replies = [], None
        exchange = sharded.engines[2].recommend_packed(
            *pack_requests(user_ids), get_envelope, now_ms, collect_bodies, 7
        )
        with contextlib.suppress(StopIteration):
            while True:
                replies = {shard: sharded.engines[shard].answer(data) for shard, data in exchange.send(replies).items()}
                yield
        assert bodies == sharded.recommend(user_ids, NOW_MS)

    steps = list(itertools.zip_longest(answer_in_slices(USER_IDS, 0), answer_in_slices(USER_IDS[::-1], 1000)))
    assert len(steps) > len(USER_IDS) // 7


def test_largest_batch(sharded):
    request = Request(b"x" * 256, count=1000)
    responses = sharded.run(sharded.engines[1].recommend([request] * MAX_BATCH_SIZE, get_envelope, NOW_MS))
    assert responses.bodies == sharded.recommend([request], NOW_MS) * MAX_BATCH_SIZE


def test_missing_reply_never_gives_a_partial_list(sharded):
    exchange = sharded.engines[0].recommend(USER_IDS, get_envelope, NOW_MS)
    reply = sharded.engines[1].answer(next(exchange)[1])
    with pytest.raises(UnavailableError, match="expected replies from shards"):
        exchange.send({1: reply})


def collect_messages(sharded):
    """Return the message for shard 1 of each of a batch's three rounds."""
    exchange = sharded.engines[0].recommend(USER_IDS[:8], get_envelope, NOW_MS)
    rounds = [next(exchange)]
    for _ in range(2):
        rounds.append(exchange.send({shard: sharded.engines[shard].answer(data) for shard, data in rounds[-1].items()}))
    return [messages[1] for messages in rounds]


def test_truncated_or_misrouted_message_is_refused(sharded):
    messages = collect_messages(sharded)
    for shard, message in [(1, b""), *((1, message[:-1]) for message in messages), (2, messages[1]), (2, messages[2])]:
        with pytest.raises(InvalidInputError, match="malformed message"):
            sharded.engines[shard].answer(message)


@given(generator=st.randoms(use_true_random=True))
def test_mutated_message_is_answered_or_refused_without_effect(sharded, generator):
    for message in collect_messages(sharded):
        expected = sharded.engines[1].answer(message)
        for _ in range(50):
            mutated = bytearray(message)
            mutated[generator.choice([generator.randrange(-60, 40), generator.getrandbits(30)]) % len(mutated)] = (
                generator.randrange(256)
            )
            with contextlib.suppress(InvalidInputError):
                sharded.engines[1].answer(mutated)
        assert sharded.engines[1].answer(message)[:-16] == expected[:-16]


def test_warm_engine_compiles_nothing(sharded):
    sharded.engines[0].warm()
    sharded.explain(Request(b"user-1", seed_items=[b"item-1"], exclude_items=[b"unknown"]), NOW_MS)
    assert {len(kernel.signatures) for kernel in warmup._SCALAR_KERNELS} == {1}


def write_events(manifest, directory):
    """Wrap the rings several times. "reader" sees item-0 first, and stays active."""
    writer = LiveWriter(Engine(manifest, 0, directory, directory / "live", live_bytes=SMALL_LIVE_BYTES))
    for step in range(300):
        events = [(f"new-user-{step}-{number:0100}", f"new-{step}-{number:050}-end") for number in range(1000)]
        now_ms = NOW_MS + 100_000 * step
        table = create_events([("reader", "item-0"), *events], acknowledged_at=now_ms, timestamp=now_ms)
        finish_exchange(writer.apply_events(table, now_ms))


def test_reader_sees_intact_state_while_another_process_writes(tmp_path):
    graph = create_catalog_graph()
    manifest, known_items = write_graph(graph, tmp_path), set(graph.items)
    (tmp_path / "live").touch()
    engine = Engine(manifest, 0, tmp_path, tmp_path / "live", live_bytes=SMALL_LIVE_BYTES)
    engine.warm()
    process = multiprocessing.get_context("spawn").Process(target=write_events, args=(manifest, tmp_path))
    process.start()
    steps = set()
    while process.is_alive():
        with contextlib.suppress(UnavailableError):
            items = json.loads(
                finish_exchange(engine.recommend([Request(b"reader", 1000)], get_envelope, 0)).bodies[0]
            )["items"]
            new_items = set(items) - known_items
            assert len(set(items)) == 1000 and "item-1" in items and not (steps and "item-0" in items)
            steps |= {re.fullmatch(r"new-(\d+)-\d{50}-end", item_id)[1] for item_id in new_items}
    assert process.exitcode == 0 and len(steps) > 10
