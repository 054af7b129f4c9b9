"""The admission rule on a simulated queue, which is served in turns of up to 5 ms."""

import pytest

from coengage.roles.server.runtime.admission import MAX_WAIT_SECONDS, MIN_CAPACITY, AdmissionRule

TURN_SECONDS = 0.005


class SimulatedQueue:
    def __init__(self, request_seconds, other_seconds=0.0):
        """After each turn, the process spends `other_seconds` on its other queues."""
        self.rule, self.request_seconds, self.other_seconds = AdmissionRule(), request_seconds, other_seconds
        self.now = self.length = 0
        self.capacity = TURN_SECONDS / request_seconds / (TURN_SECONDS + other_seconds)

    def run_load(self, load_factor, seconds):
        """Return the goodput as a share of the capacity, the number of refusals, and the longest queue in seconds."""
        end, served_count, refused_count, max_length = self.now + seconds, 0, 0, 0
        while self.now < end:
            excess_count = self.rule.count_excess(self.length, self.now)
            self.length, refused_count = self.length - excess_count, refused_count + excess_count
            max_length = max(max_length, self.length)
            count = min(self.length, round(TURN_SECONDS / self.request_seconds))
            self.length, served_count = self.length - count, served_count + count
            self.rule.record_service(count, self.now, self.now + count * self.request_seconds, self.length > 0)
            self.now += TURN_SECONDS + self.other_seconds
            self.length += round(load_factor * self.capacity * (TURN_SECONDS + self.other_seconds))
        return served_count / seconds / self.capacity, refused_count, max_length / self.capacity


@pytest.mark.parametrize("load_factor", [1.5, 3, 10])
@pytest.mark.parametrize(("request_seconds", "other_seconds"), [(20e-6, 0), (60e-6, 0), (20e-6, 0.002)])
def test_an_overloaded_queue_keeps_its_goodput_and_its_wait_whatever_the_cost(
    load_factor, request_seconds, other_seconds
):
    queue = SimulatedQueue(request_seconds, other_seconds)
    queue.run_load(load_factor, 0.3)
    goodput, _, max_wait = queue.run_load(load_factor, 2)
    expected_wait = max(MAX_WAIT_SECONDS / 2, MIN_CAPACITY * request_seconds)
    assert goodput == pytest.approx(1, rel=0.01) and max_wait == pytest.approx(expected_wait, rel=0.05)
    queue.run_load(0.5, 0.5)
    assert not queue.rule.is_overloaded(queue.now) and queue.run_load(0.9, 2)[1] == 0


@pytest.mark.parametrize(("burst_seconds", "is_shed"), [(0.06, False), (0.3, True)])
def test_only_a_burst_that_cannot_end_in_time_is_shed_and_then_early(burst_seconds, is_shed):
    queue = SimulatedQueue(20e-6)
    queue.run_load(0.5, 1)
    queue.length += round(burst_seconds * queue.capacity)
    assert (queue.run_load(0.5, 2 * MAX_WAIT_SECONDS)[1] > 0) == is_shed
    assert queue.run_load(0.5, 1)[1] == 0


def test_a_short_queue_is_never_shed():
    rule = AdmissionRule()
    for second in range(10):
        rule.record_service(1, second, second + 1, has_backlog=True)
        assert rule.count_excess(MIN_CAPACITY, second + 1) == 0


def test_bursts_between_which_the_queue_empties_are_not_shed():
    queue = SimulatedQueue(20e-6)
    for _ in range(20):
        queue.length += round(0.04 * queue.capacity)
        assert queue.run_load(0, 0.04)[1] == 0


def test_closed_loop_clients_that_fit_the_capacity_are_not_shed_forever_after_an_overload():
    queue = SimulatedQueue(20e-6)
    queue.run_load(3, 1)
    refused_counts = []
    for _ in range(1000):
        queue.length = round(0.8 * MAX_WAIT_SECONDS * queue.capacity)
        refused_counts.append(queue.run_load(0, TURN_SECONDS / 2)[1])
    assert refused_counts[0] > 0 and sum(refused_counts[600:]) == 0
