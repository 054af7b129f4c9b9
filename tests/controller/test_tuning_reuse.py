from coengage import Client
from coengage.build.tuning.planning import MAX_AGE_MS, is_current
from coengage.core.manifest import Tuning
from coengage.evaluation.synthetic import Population
from tests.support.cluster import LocalCluster


def test_tuning_expires_with_growth_and_with_age():
    tuning = Tuning("log", fingerprint="", event_count=1000, cut_time_ms=0)
    assert is_current(tuning, 1100, MAX_AGE_MS - 1)
    assert not any([is_current(tuning, 1101, 0), is_current(tuning, 899, 0), is_current(tuning, 1000, MAX_AGE_MS)])


def test_rebuild_skips_tuning_and_serves_the_same_candidates(tmp_path):
    with LocalCluster(tmp_path, shards=1, replicas=1) as cluster, Client(cluster.url) as client:
        client.send_events(Population(2500).generate_chunk(0, 1_700_000_000_000), backfill=True)
        results, was_tuned = [], []
        for _ in range(2):
            client.build()
            results.append([(result.items, result.scores) for result in client.recommend_batch(range(20))])
            was_tuned.append("tune-1" in [stage["name"] for stage in client.get_status()["build"]["stages"]])
    assert was_tuned == [True, False] and results[0] == results[1]
