"""History rows have details only for possible seeds, and the rows of earlier format versions convert to them."""

import random

import numpy as np
import pytest

from coengage.config.ranking import RankingConfig
from coengage.core.rows import compute_offsets
from coengage.index.formats import HISTORIES, ROW_PADDING
from coengage.index.histories import HISTORY_LIMIT
from coengage.migrations.history_rows import convert_histories
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import U2U2I, Request
from tests.support.live_events import NOW_MS, create_events
from tests.support.serving_files import Graph, generate_graph, write_graph


def get_history_size(engine):
    return sum(part.arrays["offsets"][-1] for part in engine.engines[0].shard.files.get_parts(HISTORIES))


@pytest.mark.parametrize(("seed", "seed_rank_limit"), [(0, 1), (1, 4), (2, 32)])
def test_short_rows_give_the_responses_of_longer_rows(tmp_path, seed, seed_rank_limit):
    graph, generator = generate_graph(seed), random.Random(seed)
    ranking, engines = RankingConfig(seed_rank_limit=seed_rank_limit), []
    for build_id, stored_limit in ("short", seed_rank_limit), ("long", 256):
        stored_ranking = ranking.model_copy(update={"seed_rank_limit": stored_limit})
        manifest = write_graph(graph, tmp_path, build_id=build_id, ranking=stored_ranking)
        engines.append(LocalEngine(manifest.model_copy(update={"ranking": ranking}), tmp_path))
    assert get_history_size(engines[0]) < 0.9 * get_history_size(engines[1])
    # A live event on an item without a detail assumes one earlier click, so the events avoid heavier entries.
    pairs = [
        (user_id, item_id)
        for user_id, history in graph.histories.items()
        for item_id in generator.sample(sorted(set(graph.items) - {row[0] for row in history if row[1] != 1}), 5)
    ]
    for events in [], pairs:
        responses = []
        for engine in engines:
            engine.apply_events(create_events(events), NOW_MS)
            responses.append([engine.explain(Request(user_id.encode()), NOW_MS) for user_id in graph.histories])
        assert responses[0] == responses[1]


def test_late_event_on_a_stored_item_makes_its_user_a_source(deploy):
    deployment = deploy(Graph(["stored"], {"reader": [], "late": [("stored", 1, NOW_MS - 5000)]}))
    assert deployment.get_items("reader", sources=U2U2I) == []
    deployment.send_events([("late", "stored")], timestamp=NOW_MS - 9000)
    assert deployment.get_items("reader", sources=U2U2I) == ["stored"]


def test_late_event_excludes_an_item_beyond_the_history_limit_and_adds_no_count(deploy):
    items = [f"item-{number}" for number in range(HISTORY_LIMIT + 1)]
    history = [(item_id, 1, NOW_MS - 1000 * row) for row, item_id in enumerate(items)]
    deployment = deploy(
        Graph(items, {"heavy": history}, popular={items[-1]: 1}), ranking=RankingConfig(trending_min_users=1)
    )
    expected = deployment.recommend("visitor")
    assert deployment.get_items("heavy") == [items[-1]]
    deployment.send_events([("heavy", items[-1])], timestamp=history[-1][2])
    assert deployment.get_items("heavy") == []
    assert deployment.recommend("visitor") == expected


LONG_ITEMS, LONG_DETAILS = list(range(HISTORY_LIMIT)), list(range(HISTORY_LIMIT, 2 * HISTORY_LIMIT))
LONG_ROW = [99, HISTORY_LIMIT | 200 << 16, HISTORY_LIMIT << 16, *LONG_ITEMS, *LONG_DETAILS]
OLD_AND_NEW_ROWS = [
    ([0, 0, 0], [0, 0, 0]),
    # Version 4, with an entry of an unused type, and with a truncated history.
    ([99, 1 | 200 << 16, 1 | 2 << 16, 7, 8, 70, 80], [99, 1, 1 | 200 << 16, 70, 7]),
    (LONG_ROW, [99, HISTORY_LIMIT, HISTORY_LIMIT | 200 << 16 | 1 << 24, *LONG_DETAILS, *LONG_ITEMS]),
    # Version 5, with two fingerprints.
    ([99, 1 | 200 << 16, 1 << 16, 7, 70, 0, 501, 502], [99, 1, 1 | 200 << 16, 70, 7, 501, 502]),
    # Version 6, with two older entries, the counts of one entry, and a fingerprint.
    (
        [*LONG_ROW, 2 | 1 << 31, 7, 70, 8, 80, 1, 0, 300, 501],
        [99, HISTORY_LIMIT + 2, HISTORY_LIMIT | 200 << 16, *LONG_DETAILS, *LONG_ITEMS, 7, 8, 501],
    ),
]


def test_rows_of_earlier_versions_keep_their_items_details_and_fingerprints():
    def encode_rows(rows):
        data = np.concatenate(rows).astype(np.uint32).view(np.uint8)
        offsets = 4 * compute_offsets([len(row) for row in rows])
        return {"histories.offsets": offsets, "histories.data": np.pad(data, (0, ROW_PADDING))}

    arrays, expected = map(encode_rows, zip(*OLD_AND_NEW_ROWS, strict=True))
    convert_histories(arrays, {})
    np.testing.assert_equal(arrays, expected)
