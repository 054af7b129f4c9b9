import json
from unittest.mock import Mock

import numpy as np
import pyarrow as pa
import pytest

from coengage import Recommender
from coengage.build.executors.local_executor import LocalStore
from coengage.build.local_build import build_locally
from coengage.build.tuning.feedback import find_feedback_start
from coengage.build.tuning.replay import choose_network_depth
from coengage.build.tuning.source_weights import fit_mixture
from coengage.config import parse_config
from coengage.config.fusion import FusionNetwork
from coengage.config.ranking import RankingConfig
from coengage.core.errors import UnavailableError
from coengage.core.manifest import Manifest
from coengage.events.attributes import ATTRIBUTE_SCHEMA
from coengage.events.tables import read_event_table
from coengage.retrieval.scoring.fusion import create_fusion_inputs
from tests.support.attribute_columns import add_attribute_columns
from tests.support.graph_reference import aggregate_table, create_events

END_TIME = 1_700_000_000
EVENT_COUNT = 40_000
# With these values configured, the search on held-out items has few trials.
GRAPH_VALUES = {
    "popularity_exponent": 0.3,
    "user_exponent": 0.5,
    "proximity_exponent": 0,
    "backward_weight": 1,
    "half_life": None,
}


def generate_log(choose_items):
    """Return four days of events of 2,000 users. `choose_items` receives a generator, and the users and the hours."""
    generator = np.random.default_rng(0)
    users, hours = generator.integers(2000, size=EVENT_COUNT), np.sort(generator.random(EVENT_COUNT)) * 96
    timestamps = (1000 * (END_TIME + 3600 * (hours - 96))).astype(np.int64)
    return pa.table({"user_id": users, "item_id": choose_items(generator, users, hours), "timestamp": timestamps})


def choose_news(generator, users, hours):
    """A story appears every two minutes, and is read for an hour. So its count peaks when it has no more readers."""
    return (30 * hours).astype(int) - generator.integers(30, size=len(hours))


def choose_by_interest(generator, users, hours):
    return users % 40 * 100 + generator.integers(100, size=len(users))


def fit_news(**ranking):
    return Recommender.fit(generate_log(choose_news), {"ranking": GRAPH_VALUES | ranking}, clock=lambda: END_TIME)


def measure_current_share(recommender):
    results = recommender.recommend_batch(range(300), count=20)
    return np.mean([int(item) >= 95 * 30 for result in results for item in result.items])


def test_news_log_gets_a_short_time_scale_and_a_network(tmp_path):
    recommender = fit_news()
    ranking = recommender.manifest.ranking
    assert ranking.trending_weight > 3 and np.argmax(ranking.trending_shares) == 0
    assert not ranking.fusion.protects_new_items
    assert min(ranking.item_queue_weight, ranking.cluster_weight, ranking.pool_weight) > 0
    assert measure_current_share(recommender) > 0.97 > measure_current_share(fit_news(tune=False))

    recommender.save(tmp_path)
    assert Recommender.load(tmp_path, clock=lambda: END_TIME).recommend(7) == recommender.recommend(7)
    pinned = fit_news(**ranking.model_dump(mode="json") | {"tune": False})
    assert pinned.recommend(7) == recommender.recommend(7)
    later_manifest = json.loads(recommender.manifest.model_dump_json())
    later_manifest["ranking"]["key_of_a_later_release"] = 1
    assert Manifest.model_validate(later_manifest).ranking == ranking


def test_configured_weights_decide_the_order():
    ranking = fit_news(trending_weight=0.5, seed_age_exponent=0.1).manifest.ranking
    assert (ranking.trending_weight, ranking.seed_age_exponent, ranking.fusion) == (0.5, 0.1, None)
    assert ranking.trending_shares[0] > 0.7


def test_sparse_sample_tunes_the_live_sources_but_not_the_graph(monkeypatch):
    monkeypatch.setattr("coengage.build.tuning.sample.MAX_SAMPLE_EVENTS", EVENT_COUNT * 3 // 4)
    recommender = Recommender.fit(generate_log(choose_news), clock=lambda: END_TIME)
    ranking = recommender.manifest.ranking
    assert ranking.half_life is None and ranking.fusion.sample_share == pytest.approx(0.75, rel=0.01)
    assert measure_current_share(recommender) > 0.97


def test_large_log_is_tuned_on_the_served_version_with_all_users_events(tmp_path, monkeypatch):
    monkeypatch.setattr("coengage.build.tuning.sample.MAX_SAMPLE_EVENTS", 1000)  # Too few for a replay of the sample.
    monkeypatch.setattr("coengage.build.tuning.served_version.MIN_LATER_EVENTS", 5000)
    monkeypatch.setattr("coengage.build.tuning.served_version._MAX_LATER_EVENTS", 7000)
    log = read_event_table(generate_log(choose_news))

    def build_version(event_count, previous=None, **ranking):
        options = {"shard_count": 3, "cut_time_ms": log["timestamp"][event_count - 1].as_py(), "previous": previous}
        return build_locally(log[:event_count], parse_config({"ranking": ranking}), tmp_path, **options)

    first = build_version(31_000)
    assert (first.tuning.data, first.ranking.fusion) == ("sample", None)
    assert build_version(32_000, first).tuning == first.tuning
    assert build_version(EVENT_COUNT, first, entry_budget=512).tuning.data == "sample"

    attributes = pa.table([["item without events"], ["section"], [["sports"]]], schema=ATTRIBUTE_SCHEMA)
    second = build_version(EVENT_COUNT, add_attribute_columns(first, tmp_path, [attributes]))
    assert (second.tuning.data, second.ranking.fusion.sample_share) == ("version", 1)
    assert second.ranking.trending_weight > 3 and not second.ranking.fusion.protects_new_items
    assert build_version(EVENT_COUNT, second).ranking == second.ranking

    assert not [path for path in tmp_path.glob("*/tuning-*") if path.is_file() or any(path.iterdir())]

    for method in "download_files", "read_arrays_once":
        monkeypatch.setattr(LocalStore, method, Mock(side_effect=UnavailableError("the files are lost")))
        without_files = build_version(EVENT_COUNT, first)
        assert (without_files.ranking, without_files.tuning) == (first.ranking, first.tuning)


def test_stable_interests_keep_the_graph_first_and_still_show_a_sudden_trend():
    log = generate_log(choose_by_interest)
    recommender = Recommender.fit(log, {"ranking": GRAPH_VALUES}, clock=lambda: END_TIME)
    assert recommender.manifest.ranking.trending_weight < 0.2
    recommender.send_events([{"user_id": user, "item_id": "sudden"} for user in range(100)])
    assert recommender.recommend("unknown").items[0] == "sudden"
    for user, result in enumerate(recommender.recommend_batch(range(100, 200)), 100):
        assert "sudden" in result.items
        assert sum(int(item) // 100 == user % 40 for item in result.items[:20] if item != "sudden") >= 19


def test_mixture_recovers_the_share_of_each_source():
    generator = np.random.default_rng(0)
    scores, weights = generator.dirichlet([0.3] * 50, 3).T * [1, 0.1, 0.5], np.array([0.2, 0.7, 0.1])
    targets = generator.choice(50, 20_000, p=scores @ weights / np.sum(scores @ weights))
    fitted = fit_mixture(scores[targets], np.tile(scores.sum(axis=0), (len(targets), 1)))
    assert fitted / fitted.sum() == pytest.approx(weights, abs=0.02)


@pytest.mark.parametrize(
    ("item_counts", "has_feedback"),
    [
        ([1000] * 6 + [200] * 4, True),
        ([1000] * 6 + [200] * 2 + [1000] * 2, False),
        (np.geomspace(1000, 200, 10), False),
    ],
    ids=["lasting jump", "burst", "gradual change"],
)
def test_feedback_starts_at_a_lasting_jump_in_repeated_transitions(item_counts, has_feedback):
    generator, times = np.random.default_rng(0), np.arange(1, 100_001)
    items = generator.integers(np.repeat(item_counts, 10_000).astype(int))
    histories = aggregate_table(
        create_events(generator.integers(10_000, size=len(items)), items, timestamps=times)
    ).histories
    assert find_feedback_start(histories) == (pytest.approx(57_000, abs=3500) if has_feedback else None)


def test_tuning_ignores_traffic_that_follows_recommendations():
    organic = generate_log(choose_by_interest)
    users, steps = np.divmod(np.arange(20_000), 10)  # Groups of users scroll through the same ten items.
    feed = pa.table(
        [users, 4000 + users // 20 * 10 + steps, 1000 * (END_TIME + 2 * users + steps)], organic.schema.names
    )
    config = {"ranking": {name: GRAPH_VALUES[name] for name in GRAPH_VALUES.keys() - {"popularity_exponent"}}}
    ranking = Recommender.fit(pa.concat_tables([organic, feed]), config).manifest.ranking
    assert ranking.popularity_exponent >= 0.4 and max(ranking.trending_weight, ranking.item_queue_weight) < 0.2


def test_replay_starts_after_an_import_without_timestamps():
    log = generate_log(choose_by_interest)
    events = pa.concat_tables(
        [read_event_table(log[:35_000].drop_columns("timestamp")), read_event_table(log[35_000:])]
    )
    ranking = Recommender.fit(events, {"ranking": GRAPH_VALUES}).manifest.ranking
    assert ranking.trending_shares != RankingConfig().trending_shares


@pytest.mark.parametrize(("target_rank", "expected_depth"), [(5, None), (60, 64), (100, 128), (230, 256)])
def test_network_gets_the_lowest_depth_that_reaches_its_targets(target_rank, expected_depth):
    inputs, labels = create_fusion_inputs(100), np.zeros((100, 256), np.float32)
    inputs.totals[:], inputs.contexts[:, 0] = 2000 - np.arange(256), 1
    inputs.features[:, target_rank, 0] = labels[:, target_rank] = 1
    network = FusionNetwork(context_weights=(5.0, *FusionNetwork().context_weights[1:]))
    assert choose_network_depth(network, inputs, labels) == expected_depth
