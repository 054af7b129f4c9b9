import numpy as np
import pyarrow as pa
import pytest

from coengage import Recommender
from coengage.build.local_build import build_locally
from coengage.config import parse_config
from coengage.evaluation.synthetic import Population
from coengage.events.tables import read_event_table
from coengage.retrieval.requests import U2U2I
from tests.support.user_codes import read_user_codes

POPULATION = Population(20_000)


@pytest.fixture(scope="module")
def recommender():
    chunks = [POPULATION.generate_chunk(chunk, 1_700_000_000_000) for chunk in range(POPULATION.chunk_count)]
    return Recommender.fit(pa.concat_tables(chunks), {"ranking": {"tune": False}})


@pytest.mark.parametrize("topic", [10, 20, 30])
def test_new_item_reaches_mainly_the_users_of_its_engagers_topic(recommender, topic):
    def compute_reach(users):
        results = recommender.recommend_batch(users.tolist())
        sources = [dict(zip(result.items, result.sources, strict=True)).get(item_id, 0) for result in results]
        return np.mean(np.array(sources) & U2U2I != 0)

    users, item_id = np.arange(POPULATION.user_count), f"trend-{topic}"
    is_member = users % POPULATION.topic_count == topic
    engagers = users[is_member][::10]
    recommender.send_events([{"user_id": user, "item_id": item_id} for user in engagers.tolist()])
    member_reach = compute_reach(np.setdiff1d(users[is_member], engagers))
    assert member_reach > 0.8
    # Other users read these queues too, through their second interests and because their own queues are empty.
    assert member_reach > 3 * compute_reach(users[~is_member][::9])


def test_one_user_with_a_short_history_shows_a_new_item_to_a_similar_user():
    log = POPULATION.generate_chunk(0, 1_700_000_000_000).select(["user_id", "item_id"])
    twins = pa.table({"user_id": [-1, -1, -2, -2], "item_id": log["item_id"][:2].to_pylist() * 2})
    recommender = Recommender.fit(pa.concat_tables([log, twins]), {"ranking": {"tune": False}})
    recommender.send_events([{"user_id": -1, "item_id": "new"}])
    assert recommender.manifest.established_degree > 8 and "new" in recommender.recommend(-2).items


def test_each_cluster_of_identical_users_draws_all_active_ones_or_is_degraded(tmp_path):
    now, user_ids = 1_700_000_000, [f"identical-{number}" for number in range(150_000)]
    events = [{"user_id": user_id, "item_id": item_id} for user_id in user_ids for item_id in "ab"]
    events += [{"user_id": user, "item_id": user % 200 * 10 + item} for user in range(4000) for item in range(3)]
    config = parse_config({"ranking": {"tune": False}})
    manifest = build_locally(read_event_table(events), config, tmp_path, thread_count=2, cut_time_ms=1000 * now)
    recommender, codes = Recommender(manifest, tmp_path, lambda: now), read_user_codes(tmp_path, manifest)
    outcomes = {}
    for active_count in 3000, 80_000, len(user_ids):
        now += 1000  # Longer than the pool window.
        recommender.send_events([{"user_id": user_id, "item_id": user_id} for user_id in user_ids[:active_count]])
        readers = {codes[user_id]: user_id for user_id in user_ids[:active_count]}
        missing_ids, degraded_codes = set(user_ids[:active_count]), set()
        for _ in range(60):
            now += 1
            results = recommender.recommend_batch([*readers.values()], 1000, sources=["u2u2i"], exclude_seen=False)
            missing_ids.difference_update(*(result.items for result in results))
            degraded_codes |= {code for code, result in zip(readers, results, strict=True) if result.pool_degraded}
        assert {codes[user_id] for user_id in missing_ids} == degraded_codes
        outcomes[active_count] = degraded_codes
    assert not outcomes[3000] and outcomes[len(user_ids)]
