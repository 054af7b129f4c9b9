import itertools
import random

import pytest

from coengage.log.write.commit_pacing import CommitPacer


@pytest.mark.parametrize("has_one_server", [False, True])
def test_independent_clients_are_paced(has_one_server):
    pacer, generator, paced_count = CommitPacer(0.2), random.Random(0), 0
    arrival_times = sorted(generator.uniform(0, 60) for _ in range(1200))
    for index, times in itertools.groupby(arrival_times, lambda arrival_time: arrival_time // 0.2 + 1):
        waits = []
        for arrival_time in times:
            pacer.record_arrival(arrival_time)
            if pacer.paced_seconds:
                waits.append((arrival_time, 0.2 * index))
            else:
                pacer.record_commit([(arrival_time, arrival_time)], arrival_time)
        if waits:
            pacer.record_commit(waits[:1] if has_one_server else waits, 0.2 * index)
        paced_count += len(waits)
    assert paced_count > 0.95 * len(arrival_times)


@pytest.mark.parametrize("client_count", [1, 8])
def test_sequential_clients_are_rarely_delayed(client_count):
    pacer, now, delays = CommitPacer(0.2), 0.0, []
    for _ in range(3000):
        delays.append(0.17 if pacer.paced_seconds else 0.0)
        pacer.record_arrival(now + 0.001 * client_count)
        pacer.record_commit([(now, now + delays[-1])] * client_count, now + delays[-1])
        now += delays[-1] + 0.03
    assert sum(delays) < 0.05 * now and not any(delays[:16])
