from collections import deque

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from coengage.retrieval.requests import Request
from coengage.roles.server.batching.interval import BatchInterval
from coengage.roles.server.http.request_queue import ReplyAddress, RequestQueue


@given(st.lists(st.tuples(st.lists(st.booleans(), max_size=20), st.integers(0, 20))))
def test_the_queue_keeps_requests_and_their_item_lists_in_order(steps):
    queue, reference, sequence = RequestQueue(), deque(), 0
    for seed_flags, max_size in steps:
        for has_seeds in seed_flags:
            sequence += 1
            reference.append(Request(b"%d" % sequence, seed_items=(b"%d" % -sequence,) * has_seeds))
            queue.append_request(ReplyAddress(1, 1, sequence), reference[-1], None)
        expected = [reference.popleft() for _ in range(min(max_size, len(reference)))]
        assert queue.pop_batch(max_size).list_requests() == expected


def observe_rate(rate, batch_size, *shared_state):
    interval = BatchInterval(0.01, *shared_state)
    for now in np.arange(0, 1, batch_size / rate):
        interval.observe_batch(now, batch_size, overlaps_previous=False)
    return interval


def test_a_sequential_client_and_rare_requests_never_wait():
    assert observe_rate(5000, batch_size=1).seconds == 0
    assert observe_rate(100, batch_size=2).seconds == 0


@pytest.mark.parametrize(("rate", "expected_seconds"), [(2000, 0), (10_000, 0.002)])
def test_a_short_limit_gives_an_interval_only_at_a_high_rate(rate, expected_seconds):
    interval = BatchInterval(0.025)
    interval.set_limit(0.002)
    for now in np.arange(0, 1, 2 / rate):
        interval.observe_batch(now, 2, overlaps_previous=False)
    assert interval.seconds == expected_seconds


def test_the_interval_lasts_only_while_requests_arrive_throughout_it():
    interval = observe_rate(5000, batch_size=2)
    for _ in range(10):
        interval.observe_interval(50, 25, late_share=0.5, is_full=False)
    assert interval.seconds == 0.01
    for _ in range(12):
        interval.observe_interval(16, 0, late_share=0.5, is_full=False)
    assert interval.seconds == 0


@pytest.mark.parametrize(("count", "expected"), [(20, [False, False, False, True]), (400, [True] * 4)])
def test_only_stable_intervals_of_small_batches_go_unobserved(count, expected):
    interval = observe_rate(5000, batch_size=2)
    assert interval.start_interval()
    for _ in range(10):
        interval.observe_interval(count, count // 2, late_share=0.5, is_full=False)
    assert [interval.start_interval() for _ in expected] == expected
    for _ in range(3):
        interval.observe_interval(count, 0, late_share=0.5, is_full=False)
    assert interval.start_interval()


def test_one_of_several_processes_keeps_the_interval_through_bursts():
    interval = observe_rate(5000, 2, np.zeros(4).data)
    for count, late_count in [(400, 200)] * 10 + [(400, 0), (400, 400), (0, 0)] * 20:
        interval.observe_interval(count, late_count, late_share=0.5, is_full=False)
    assert interval.seconds == 0.01
    for _ in range(10):
        interval.observe_interval(400, 0, late_share=0.5, is_full=False)
    assert interval.seconds == 0


def test_a_process_that_gets_only_early_arrivals_keeps_the_interval_while_another_gets_late_ones():
    sums = np.zeros(4).data
    early, late = (observe_rate(5000, 2, sums, process_index) for process_index in range(2))
    for late_count, expected_seconds in [(400, 0.01), (0, 0)]:
        for _ in range(20):
            late.observe_interval(400, late_count, late_share=0.5, is_full=False)
            early.observe_interval(400, 0, late_share=0.5, is_full=False)
        assert early.seconds == late.seconds == expected_seconds


def test_limit_grows_only_as_far_as_the_cpu_utilization_needs():
    now = cpu_time = 0.0
    interval = BatchInterval(0.016, read_cpu_time=lambda: cpu_time)
    rates = 8000, 13_000, 17_000, 20_000, 23_000, 13_000, 6000
    for rate, expected_seconds in zip(rates, (0.002, 0.004, 0.004, 0.008, 0.016, 0.004, 0.002), strict=True):
        for _ in range(2000):
            seconds = interval.seconds or 0.001
            count = round(rate * seconds)
            now, cpu_time = now + seconds, cpu_time + min(500e-6 + 40e-6 * count, seconds)
            interval.set_limit(0.002)
            if interval.seconds:
                interval.observe_interval(count, count // 2, 0.5, is_full=False)
            interval.observe_batch(now, count, overlaps_previous=False)
        assert interval.seconds == expected_seconds, rate
