import numpy as np
import pyarrow as pa
import pytest

from coengage import Recommender
from coengage.evaluation.synthetic import Population
from coengage.retrieval.requests import U2U2I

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
