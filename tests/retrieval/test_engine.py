"""The engine as a server uses it: interleaved batches, messages from peers, and live state shared by processes."""

import contextlib
import json
import multiprocessing
import random
import re

import numba
import pytest
from hypothesis import given
from hypothesis import strategies as st

from coengage.core.errors import UnavailableError
from coengage.retrieval import warmup
from coengage.retrieval.engine import Engine
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.messages import READ_IDS, READ_LISTS
from coengage.retrieval.neighbors import find_similar_users
from coengage.retrieval.requests import MAX_BATCH_SIZE, Envelope, Request
from coengage.retrieval.shard import Shard
from tests.support.live_events import NOW_MS, create_events
from tests.support.serving_files import Graph, create_catalog_graph, generate_graph, write_graph

USER_IDS = [f"user-{number}".encode() for number in range(40)]


def get_envelope():
    return Envelope(0)


def finish_exchange(exchange):
    with pytest.raises(StopIteration) as stop:
        next(exchange)
    return stop.value.value


def answer_message(sharded, shard, message):
    return sharded.run(sharded.engines[shard].answer(message))


@pytest.fixture(scope="module")
def sharded(tmp_path_factory):
    directory = tmp_path_factory.mktemp("graph")
    engine = LocalEngine(write_graph(generate_graph(1), directory, 4), directory)
    engine.apply_events(create_events([(user.decode(), f"new-{len(user)}") for user in USER_IDS]), NOW_MS)
    return engine


def test_interleaved_and_abandoned_batches_are_independent(sharded):
    generator, front, bodies = random.Random(1), sharded.engines[2], {}
    pending = [(user, front.recommend([user], get_envelope), None) for user in USER_IDS * 2]
    while pending:
        user_id, exchange, replies = pending.pop(generator.randrange(len(pending)))
        try:
            messages = exchange.send(replies)
        except StopIteration as stop:
            bodies[user_id] = stop.value.bodies[0]
            continue
        replies = {shard: bytearray(b"x" + answer_message(sharded, shard, messages[shard])) for shard in messages}
        if generator.random() < 0.9:
            pending.append((user_id, exchange, {shard: memoryview(reply)[1:] for shard, reply in replies.items()}))
    assert len(bodies) > 30
    assert list(bodies.values()) == sharded.recommend(list(bodies), NOW_MS)


def test_largest_batch(sharded):
    request = Request(b"x" * 256, count=1000)
    responses = sharded.run(sharded.engines[1].recommend([request] * MAX_BATCH_SIZE, get_envelope))
    assert responses.bodies == sharded.recommend([request], NOW_MS) * MAX_BATCH_SIZE


def test_missing_reply_never_gives_a_partial_list(sharded):
    exchange = sharded.engines[0].recommend(USER_IDS, get_envelope)
    reply = answer_message(sharded, 1, next(exchange)[1])
    with pytest.raises(UnavailableError, match="expected replies from shards"):
        exchange.send({1: reply})


def test_replicated_graph_needs_only_the_users_shard_and_a_small_reply(tmp_path):
    items = [f"item-{number}" for number in range(11_000)]
    graph = Graph(items, {"reader": [(item_id, 1, 0) for item_id in items[:10_000]]}, popular=dict.fromkeys(items, 1))
    engine, reply_sizes = LocalEngine(write_graph(graph, tmp_path, 4), tmp_path), []
    for front in engine.engines:
        for shard, message in next(front.recommend([b"reader"], get_envelope), {}).items():
            reply_sizes.append(len(finish_exchange(engine.engines[shard].answer(message))))
    assert len(reply_sizes) == 3 and max(reply_sizes) < 1700


@pytest.fixture(scope="module")
def messages(sharded):
    """Return a message of each kind that shard 1 receives."""
    engine, messages = sharded.engines[1], {}
    engine.answer = lambda message: Engine.answer(engine, messages.setdefault(message, message))
    sharded.recommend([Request(user_id, exclude_items=USER_IDS) for user_id in USER_IDS], NOW_MS)
    for user_id in USER_IDS:
        sharded.run(find_similar_users(sharded.engines[0].shard, user_id, 20))
    del engine.answer
    return {message[0]: message for message in messages}


def test_truncated_or_misrouted_message_is_refused(sharded, messages):
    assert len(messages) == 4
    truncated = [(1, message[:-81]) for message in messages.values()]
    for shard, message in [(1, b""), *truncated, (2, messages[READ_IDS]), (2, messages[READ_LISTS])]:
        with pytest.raises(ValueError):
            answer_message(sharded, shard, message)


@given(generator=st.randoms(use_true_random=True))
def test_mutated_message_is_answered_or_refused_without_effect(sharded, messages, generator):
    for message in messages.values():
        expected = answer_message(sharded, 1, message)
        for _ in range(30):
            mutated = bytearray(message)
            mutated[generator.choice([generator.randrange(40), generator.getrandbits(30)]) % len(mutated)] = (
                generator.randrange(256)
            )
            with contextlib.suppress(ValueError):
                answer_message(sharded, 1, mutated)
        assert answer_message(sharded, 1, message) == expected


def test_warm_engine_compiles_nothing(sharded):
    warmup.compile_kernels()
    with numba.core.event.install_recorder("numba:compiler_lock") as recorder:
        sharded.explain(Request(b"user-1", seed_items=[b"item-1"], exclude_items=[b"unknown"]), NOW_MS)
    assert recorder.buffer == []


def write_events(manifest, directory):
    """ "reader" sees item-0 first, and gets a new event block again and again."""
    engine = LocalEngine(manifest, directory, live_path=directory / "live")
    for step in range(1000):
        events = [(f"user-{number}", f"new-{step}-{number:050}-end") for number in range(100)]
        now_ms = NOW_MS + 100_000 * step
        engine.apply_events(
            create_events([("reader", "item-0"), *events], acknowledged_at=now_ms, timestamp=now_ms), now_ms
        )


def test_reader_sees_intact_state_while_another_process_writes(tmp_path):
    graph = create_catalog_graph()
    manifest, known_items = write_graph(graph, tmp_path), set(graph.items)
    (tmp_path / "live").touch()
    engine = Engine(Shard(manifest, 0, tmp_path, tmp_path / "live"))
    warmup.compile_kernels()
    process = multiprocessing.get_context("spawn").Process(target=write_events, args=(manifest, tmp_path))
    process.start()
    steps = set()
    while process.is_alive():
        items = json.loads(finish_exchange(engine.recommend([Request(b"reader", 1000)], get_envelope)).bodies[0])[
            "items"
        ]
        assert len(set(items)) == 1000 and "item-1" in items and not (steps and "item-0" in items)
        steps |= {re.fullmatch(r"new-(\d+)-\d{50}-end", item_id)[1] for item_id in set(items) - known_items}
    assert process.exitcode == 0 and len(steps) > 10
