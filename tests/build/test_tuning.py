import numpy as np
import pyarrow as pa
import pytest

from coengage import Recommender
from coengage.api.synthetic import Population
from coengage.build.tuning import search_grids
from coengage.build.tuning_sample import hold_out_items
from coengage.core.config.ranking import RankingConfig
from tests.support.graph_reference import aggregate_table, create_events

START_TIME_MS = 1_700_000_000_000
DAY_MS = 86_400_000


def generate_news_log():
    """Return 100 days of events, in which each day has its own 30 items."""
    generator = np.random.default_rng(0)
    days = generator.random(40_000) * 100
    items = days.astype(int) * 30 + generator.integers(30, size=len(days))
    timestamps = (START_TIME_MS + days * DAY_MS).astype(np.int64)
    return pa.table({"user_id": generator.integers(2000, size=len(days)), "item_id": items, "timestamp": timestamps})


def test_search_finds_the_maximum_of_interacting_parameters():
    def score(_, rankings):
        return {r: -abs(r.user_exponent + r.cluster_weight - 1.55) - abs(r.cluster_weight - 0.3) / 4 for r in rankings}

    grids = {"user_exponent": (0.5, 0.75, 1.0, 1.25), "cluster_weight": (0.1, 0.3, 0.8)}
    best = search_grids(RankingConfig(user_exponent=0.75, cluster_weight=0.3), grids, score, round_count=4)
    assert (best.user_exponent, best.cluster_weight) == (1.25, 0.3)


def test_newest_items_are_held_out_of_the_training_histories():
    events = create_events([0] * 10 + [1], [*range(10), 9], timestamps=[*range(1, 11), 1])
    sample = hold_out_items(aggregate_table(events))
    item_ids = [*sample.item_ids.to_arrow().to_pylist(), None]
    assert [item_ids[item] for item in sample.held_out.items] == [events["item_id"][9].as_py().encode(), None]
    assert sample.user_histories.timestamps.tolist() == [8, 7, 6, 5, 4, 3, 2, 1]
    assert len(sample.histories.items) == 9


def test_short_lived_items_get_a_half_life_and_configured_values_win():
    config = {"ranking": {"popularity_exponent": 0.123, "backward_weight": 1}}
    ranking = Recommender.fit(generate_news_log(), config).manifest.ranking
    assert ranking.half_life < 30 * DAY_MS / 1000
    assert (ranking.popularity_exponent, ranking.backward_weight) == (0.123, 1)
    assert ranking.cluster_weight > 0


@pytest.mark.parametrize("kind", ["crawler", "click fraud"])
def test_bots_do_not_promote_their_items(kind):
    events = Population(5000, outliers=False).generate_chunk(0, START_TIME_MS).drop_columns("event_type")
    popular_items = np.argsort(-np.bincount(events["item_id"]))[:20]
    promoted_items = 10**6 + np.arange(5000 if kind == "crawler" else 5)
    items = np.resize(np.concatenate([popular_items, promoted_items]), 6000)
    timestamps = START_TIME_MS - np.arange(len(items))
    bots = [pa.table([np.full(len(items), 10**6 + bot), items, timestamps], events.column_names) for bot in range(10)]
    recommender = Recommender.fit(pa.concat_tables([events, *bots]), {"ranking": {"tune": False}})
    assert max(int(item) for result in recommender.recommend_batch(range(1500)) for item in result.items) < 10**6
