"""The engine as a server uses it: messages from peers, and live state shared by processes."""

import contextlib
import json
import multiprocessing
import random
import re

import numba
import pytest
from hypothesis import given
from hypothesis import strategies as st

from coengage.retrieval import replies, warmup
from coengage.retrieval.engine import Engine
from coengage.retrieval.explanation import request_explanation
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.messages import EXPLAIN_REQUEST, RANK_REQUESTS, READ_USER_IDS
from coengage.retrieval.requests import MAX_BATCH_SIZE, Envelope, Request
from coengage.retrieval.shard import Shard
from coengage.retrieval.similar_users import SimilarUsersRead
from tests.support.live_events import NOW_MS, create_events
from tests.support.serving_files import Graph, create_catalog_graph, generate_graph, recommend_on_shard, write_graph

USER_IDS = [f"user-{number}".encode() for number in range(40)]


def answer_message(sharded, shard, message):
    return replies.answer_message(sharded.engines[shard], message)


@pytest.fixture(scope="module")
def sharded(tmp_path_factory):
    directory = tmp_path_factory.mktemp("graph")
    engine = LocalEngine(write_graph(generate_graph(1), directory, 4), directory)
    engine.apply_events(create_events([(user.decode(), f"new-{len(user)}") for user in USER_IDS]), NOW_MS)
    return engine


def test_replies_may_arrive_in_any_order_between_other_batches(sharded):
    front, bodies = sharded.engines[2], {}
    groups = [(user_id, *front.group_valid_requests([user_id])) for user_id in USER_IDS]
    unaligned_replies = [
        memoryview(b"x" + answer_message(sharded, group.shard, group.message))[1:] for _, group in groups
    ]
    for (user_id, group), reply in random.Random(1).sample(list(zip(groups, unaligned_replies, strict=True)), 40):
        (bodies[user_id],) = front.collect_responses([group], {0: reply}, Envelope(0)).bodies
    assert list(bodies.values()) == sharded.recommend(list(bodies), NOW_MS)


def test_largest_batch(sharded):
    request = Request(b"x" * 256, count=1000)
    responses = recommend_on_shard(sharded.engines, 1, [request] * MAX_BATCH_SIZE)
    assert responses.bodies == sharded.recommend([request], NOW_MS) * MAX_BATCH_SIZE


def test_missing_reply_never_gives_a_partial_list(sharded):
    front = sharded.engines[0]
    with pytest.raises(KeyError):
        front.collect_responses(front.group_valid_requests(USER_IDS), {}, Envelope(0))


def test_forwarded_request_needs_only_the_users_shard_and_a_small_reply(tmp_path):
    items = [f"item-{number}" for number in range(11_000)]
    graph = Graph(items, {"reader": [(item_id, 1, 0) for item_id in items[:10_000]]}, popular=dict.fromkeys(items, 1))
    engine = LocalEngine(write_graph(graph, tmp_path, 4), tmp_path)
    for front in engine.engines:
        (group,) = front.group_valid_requests([b"reader"])
        assert len(answer_message(engine, group.shard, group.message)) < 1700


@pytest.fixture(scope="module")
def messages(sharded):
    """Return a message of each kind that shard 1 receives."""
    front, requests = sharded.engines[0], [Request(user_id, exclude_items=USER_IDS) for user_id in USER_IDS]
    sent = [{group.shard: group.message for group in front.group_valid_requests(requests)}]
    for request in requests:
        read = SimilarUsersRead(front.shard, request.user_id, 20)
        sent += [request_explanation(front, request), first_messages := read.request_indexes()]
        sent.append(read.request_ids(sharded._answer_messages(first_messages)))
    return {by_shard[1][0]: by_shard[1] for by_shard in sent if 1 in by_shard}


def test_truncated_or_misrouted_message_is_refused(sharded, messages):
    assert len(messages) == 4
    truncated = [(1, messages[kind][:-81]) for kind in (RANK_REQUESTS, EXPLAIN_REQUEST, READ_USER_IDS)]
    for shard, message in [(1, b""), *truncated, (2, messages[READ_USER_IDS]), (2, messages[EXPLAIN_REQUEST])]:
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
        items = json.loads(recommend_on_shard([engine], 0, [Request(b"reader", 1000)]).bodies[0])["items"]
        assert len(set(items)) == 1000 and "item-1" in items and not (steps and "item-0" in items)
        steps |= {re.fullmatch(r"new-(\d+)-\d{50}-end", item_id)[1] for item_id in set(items) - known_items}
    assert process.exitcode == 0 and len(steps) > 10
