"""The arrays of a build task must fit into `build.task_memory`."""

import threading
import tracemalloc

import numpy as np
import pytest

from coengage.build.executors.local_executor import LocalExecutor, LocalStore
from tests.build.test_pipeline import run_build
from tests.support.allocations import trace_allocations
from tests.support.graph_reference import ACKNOWLEDGED_AT, create_events


class TracingExecutor(LocalExecutor):
    """Records each stage's peak allocation. Arrow's is not traced, so this is a lower bound."""

    def __init__(self, store):
        super().__init__(store, 1)
        self.peak_bytes, self._lock = {}, threading.Lock()

    def run_stage(self, name, task, inputs, task_count, **options):
        def trace_task(*arguments):
            tracemalloc.reset_peak()
            initial_bytes, _ = tracemalloc.get_traced_memory()
            result = task(*arguments)
            task_bytes = tracemalloc.get_traced_memory()[1] - initial_bytes
            self.peak_bytes[name] = max(self.peak_bytes.get(name, 0), task_bytes)
            return result

        with self._lock:  # The peak is that of the whole process.
            return super().run_stage(name, trace_task, inputs, task_count, **options)


@pytest.mark.parametrize(
    ("task_mib", "event_count", "events_per_node", "id_length", "expected_stages"),
    [
        (4, 50_000, (8, 4), 250, set()),
        (4, 50_000, (8, 4), 10, set()),
        (64, 95_000, (20, 40), 10, {"tune-1", "tune-replay"}),
        (32, 300_000, (20, 40), 10, {"tune-sample", "tune-replay"}),
    ],
)
def test_all_stages_stay_within_task_memory(
    tmp_path, monkeypatch, task_mib, event_count, events_per_node, id_length, expected_stages
):
    monkeypatch.setattr("coengage.build.tuning.search._SMALL_ROUND_COUNT", 1)
    generator = np.random.default_rng(0)
    users, items = (
        [f"{number:0{id_length}}" for number in generator.integers(event_count // count, size=event_count)]
        for count in events_per_node
    )
    events = create_events(users, items, timestamps=ACKNOWLEDGED_AT - 1000 * np.arange(event_count))
    config = {"build": {"task_memory": task_mib << 20}, "ranking": {"tune": bool(expected_stages)}}
    run_build(tmp_path / "warmup", events, config)  # Loading and compiling kernels must not count.
    with trace_allocations():
        executor = TracingExecutor(LocalStore(tmp_path / "traced", "build"))
        run_build(tmp_path / "traced", events, config, executor)
    assert expected_stages <= executor.peak_bytes.keys()
    assert {stage: size for stage, size in executor.peak_bytes.items() if size > task_mib << 20} == {}
