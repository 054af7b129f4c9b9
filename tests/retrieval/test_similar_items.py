"""The kernel for similar items, against a plain reference."""

import collections
import itertools
import json
import random

import numpy as np
import pytest

from coengage.index.formats import ITEM_LISTS
from coengage.live.item_queues import MAX_QUEUE_COUNT, QUEUE_LENGTH
from coengage.retrieval.requests import Request, create_similar_request
from tests.support.binary_results import decode_results
from tests.support.live_events import NOW_MS
from tests.support.serving_files import Graph, find_item_indexes

ITEM_IDS = [f"item-{number}" for number in range(1500)] + ['quoted "\\\0 é', "x" * 256]
SEED_IDS = ITEM_IDS[:60]


def generate_graph(generator):
    lengths = [generator.choice([0, 1, 20, 150, 400, 1024]) for _ in SEED_IDS]
    item_lists = {}
    for index, (item_id, length) in enumerate(zip(SEED_IDS, lengths, strict=True)):
        neighbors = dict.fromkeys(generator.sample(SEED_IDS, 20) + ITEM_IDS[-2:] + generator.sample(ITEM_IDS, 1100))
        neighbors.pop(item_id, None)
        scale = 10.0 ** (1 - index % 8)
        item_lists[item_id] = {other: scale / rank for rank, other in enumerate(list(neighbors)[:length], 1)}
    histories = {
        f"user-{user}": [(item_id, 1, 0) for item_id in {"item-1", generator.choice(ITEM_IDS[: user + 1])}]
        for user in range(4200)
    }
    graph = Graph(ITEM_IDS, histories, item_lists={key: value for key, value in item_lists.items() if value})
    graph.pruned_shares.update({item_id: generator.random() for item_id in list(graph.item_lists)[::2]})
    return graph


def compute_weights(shard, item):
    ((keys, weights, pruned_share),) = shard.read_lists(ITEM_LISTS, np.array([item]))
    sums, ranking = collections.Counter(dict(zip(keys.tolist(), weights, strict=True))), shard.manifest.ranking
    for neighbors, weight in zip(shard.read_lists(ITEM_LISTS, keys[:32]), weights, strict=False):
        for key, neighbor_weight in zip(neighbors.indexes.tolist(), neighbors.weights, strict=True):
            if pruned_share and key != item:
                sums[key] += neighbor_weight * pruned_share * weight / weights[:32].sum()
    degrees = shard.read_degrees(np.array(list(sums), np.uint32))
    factors = np.maximum(degrees, 1) ** ranking.popularity_exponent / (degrees + 50) ** 0.7
    corrected = np.array(list(sums.values())) * factors**ranking.edge_exponent
    corrected = dict(zip(sums, corrected * sums.total() / (corrected.sum() or 1), strict=True))
    head = dict(collections.Counter(corrected).most_common(max(len(keys), 160)))
    queues, queue = shard.live.item_queues, collections.Counter()
    for word in queues.words.values[item % queues.queue_count * QUEUE_LENGTH :][:QUEUE_LENGTH].tolist():
        if word >> 40 == item // MAX_QUEUE_COUNT and word >> 32 & 255:
            queue[word & 0xFFFFFFFF] += (word >> 32 & 255) ** 2
    head_weight = min([1, *head.values()])
    leading = {key: weight / queue.total() * head_weight for key, weight in queue.items()} | head
    return {key: weight / head_weight * min([1, *leading.values()]) for key, weight in corrected.items()} | leading


@pytest.fixture
def deployment(deploy):
    generator = random.Random(0)
    deployment = deploy(generate_graph(generator))
    live_ids = [*SEED_IDS[:30], *ITEM_IDS[-30:], "new-0", 'new "1"']
    deployment.send_events([(f"user-{number % 40}", generator.choice(live_ids)) for number in range(200)])
    deployment.hide_items(ITEM_IDS[::7])
    return deployment


def test_scores_and_order_match_the_reference(deployment):
    engine, shard = deployment.engine, deployment.engine.engines[0].shard
    for item_id, item in zip(SEED_IDS, find_item_indexes(engine, SEED_IDS), strict=True):
        weights = compute_weights(shard, item)
        expected = dict(zip(shard.read_item_ids(np.array(list(weights), np.uint32)), weights.values(), strict=True))
        expected = {other: expected[other] for other in expected.keys() - ITEM_IDS[::7]}
        ids, scores = engine.find_similar_items(item_id.encode(), 1000)
        tolerance = {"rel": 2e-3, "abs": 1e-7 * max(scores, default=0)}
        assert scores == pytest.approx(sorted(expected.values(), reverse=True)[:1000], **tolerance)
        assert scores == pytest.approx([expected[other] for other in ids], **tolerance)
        assert len(set(ids)) == len(ids) and all(first >= second for first, second in itertools.pairwise(scores))
        for count in 1, 161, 500:
            assert engine.find_similar_items(item_id.encode(), count) == (ids[:count], scores[:count])


def test_both_formats_have_equal_fields_in_a_mixed_batch(deployment):
    requests = [create_similar_request(item_id.encode(), count=1000) for item_id in [*SEED_IDS, "new-0", "unknown"]]
    requests += [Request(f"user-{number}".encode(), 1000) for number in range(40)]
    expected = [deployment.engine.recommend([request], NOW_MS)[0] for request in requests]
    rows = random.Random(0).sample(range(len(requests)), len(requests))
    mixed = [requests[row]._replace(is_binary=is_binary) for row in rows for is_binary in (False, True)]
    bodies = deployment.engine.recommend(mixed, NOW_MS)
    assert bodies[::2] == [expected[row] for row in rows]
    assert list(decode_results(b"".join(bodies[1::2]))) == [tuple(json.loads(body).values()) for body in bodies[::2]]
