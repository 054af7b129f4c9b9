"""Four simulated replicas, each of which answers in a random time around its own mean."""

import heapq
import random
from collections import Counter

import pytest

from coengage.core.replica_choice import PROBE_INTERVAL, Replica, choose_replica, list_best_replicas


def count_choices(replicas, latencies, request_count, preferred=None):
    """Send 1,000 requests per second, and return the number that each replica got."""
    generator, counts, responses = random.Random(0), Counter(), []
    for index in range(request_count):
        chosen = replicas.index(choose_replica(replicas, preferred))
        counts[chosen] += 1
        replicas[chosen].outstanding_count += 1
        latency = latencies[chosen] * generator.uniform(0.5, 1.5)
        heapq.heappush(responses, (index / 1000 + latency, chosen, latency))
        while responses and (responses[0][0] < (index + 1) / 1000 or index == request_count - 1):
            _, finished, latency = heapq.heappop(responses)
            replicas[finished].outstanding_count -= 1
            replicas[finished].record_latency(latency)
    return [counts[index] for index in range(len(replicas))]


@pytest.fixture
def replicas(monkeypatch):
    monkeypatch.setattr("coengage.core.replica_choice.random", random.Random(0))
    return [Replica() for _ in range(4)]


@pytest.mark.parametrize("slow_factor", [5, 100])
def test_a_slow_replica_gets_only_probes_until_it_recovers(replicas, slow_factor):
    healthy, slow = [0.002] * 4, [0.002 * slow_factor] + [0.002] * 3
    assert min(count_choices(replicas, healthy, 2000)) > 400
    count_choices(replicas, slow, 1000)
    assert 0 < count_choices(replicas, slow, 10_000)[0] <= 10_000 / PROBE_INTERVAL
    count_choices(replicas, healthy, 1000)
    assert min(count_choices(replicas, healthy, 2000)) > 400


def test_the_least_busy_of_the_best_replicas_is_the_choice_unless_a_probe_is_due():
    generator = random.Random(0)
    for _ in range(2000):
        replicas = [Replica() for _ in range(generator.randint(1, 4))]
        for replica, count in zip(replicas, generator.sample(range(5), len(replicas)), strict=True):
            replica.mean_latency, replica.outstanding_count = generator.choice([0.001, 0.002, 0.01]), count
            replica.is_remote, replica.skipped_count = generator.random() < 0.3, generator.choice([0, PROBE_INTERVAL])
        best_replicas = list_best_replicas(replicas, replicas[0])
        probed = [replica for replica in replicas if replica.skipped_count and not replica.outstanding_count]
        assert bool(best_replicas) == (len(replicas) == 1 or not probed)
        assert replicas[0] not in best_replicas[1:]
        least_busy = min(best_replicas or probed, key=lambda replica: replica.outstanding_count)
        assert choose_replica(replicas, replicas[0]) is least_busy


def test_one_fast_replica_does_not_get_all_requests(replicas):
    assert max(count_choices(replicas, [0.005, 0.02, 0.02, 0.02], 4000)) < 2500


def test_the_preferred_replica_is_left_for_all_others_only_if_it_is_slow(replicas):
    assert count_choices(replicas, [0.0005] * 4, 2000, preferred=replicas[0])[0] > 1950
    assert min(count_choices(replicas, [0.005] + [0.0005] * 3, 2000, preferred=replicas[0])[1:]) > 500


def test_the_replica_in_this_zone_is_left_only_if_it_is_slow(replicas):
    for replica in replicas[1:]:
        replica.is_remote = True
    assert count_choices(replicas, [0.004] + [0.005] * 3, 4000)[0] > 3800
    count_choices(replicas, [0.02] + [0.005] * 3, 200)
    assert count_choices(replicas, [0.02] + [0.005] * 3, 4000)[0] <= 4000 / PROBE_INTERVAL
