import numpy as np
import pyarrow as pa
import pytest

from coengage.evaluation.synthetic import EVENTS_PER_NODE, LiveTraffic, Population

END_TIME_MS = 1_800_000_000_000


def test_log_has_every_node_and_the_stated_skew():
    population = Population(150_000)
    chunks = [population.generate_chunk(chunk, END_TIME_MS) for chunk in range(population.chunk_count)]
    events = pa.concat_tables(chunks)
    pairs = events.group_by(["user_id", "item_id"]).aggregate([])
    user_degrees, item_degrees = np.bincount(pairs["user_id"]), np.bincount(pairs["item_id"])
    assert len(chunks) == 2 and len(events) == pytest.approx(150_000 * EVENTS_PER_NODE, rel=0.01)
    assert np.count_nonzero(user_degrees) + np.count_nonzero(item_degrees) == 150_000
    assert item_degrees.max() == pytest.approx(30_000, rel=0.1)
    assert user_degrees[-1] >= 3000
    assert np.sort(item_degrees)[-len(item_degrees) // 100 :].sum() > 0.2 * len(pairs)


def test_seed_determines_the_log():
    first, repeated, other = (Population(1000, seed).generate_chunk(0, END_TIME_MS) for seed in (1, 1, 2))
    assert first == repeated and first != other


def test_live_traffic_has_the_requested_shares():
    population = Population(10_000)
    traffic = LiveTraffic(new_trend_share=0.2, new_user_share=0.3)
    events = population.generate_live_events(50_000, END_TIME_MS, 1000, 0, traffic)
    assert np.mean(events["item_id"].to_numpy() >= population.item_count) == pytest.approx(0.2, abs=0.01)
    assert np.mean(events["user_id"].to_numpy() >= population.user_count) == pytest.approx(0.3, abs=0.01)
