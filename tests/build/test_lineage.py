"""Files with one copy, and the recomputation of those of a lost, unreadable or slow worker."""

import asyncio
import contextlib
import os
import threading

import numpy as np
import pytest

from coengage.build.executor import encode_output
from coengage.build.executors.dask_executor import DaskExecutor, FilesLostError
from coengage.build.executors.lineage import SINGLE_COPY_TABLES, find_slow_holders, has_single_copy
from coengage.build.executors.local_executor import LocalExecutor, LocalStore
from tests.build.test_pipeline import EVENTS, run_build
from tests.support.publication_cluster import cancel_task, create_node_config
from tests.support.workers import start_workers

TASK_COUNT = 6


class DiscardingStore(LocalStore):
    def __init__(self, directory):
        super().__init__(directory, "build")
        self.files = []

    def write_arrays(self, name, arrays):
        self.files.append(encode_output(self.build_id, name, arrays)[0])
        return self.files[-1]


def test_each_file_with_one_copy_can_be_recomputed_until_it_is_deleted(tmp_path):
    def list_outputs(task, inputs):
        task(store := DiscardingStore(tmp_path), inputs, 0)
        return list(filter(has_single_copy, store.files))

    class RecomputingExecutor(LocalExecutor):
        def run_stage(self, name, task, inputs, task_count, **options):
            with lock:
                for earlier_task, earlier_inputs, files in calls:
                    if any((tmp_path / file.name).exists() for file in files):
                        assert list_outputs(earlier_task, earlier_inputs) == files
                calls.append((task, inputs, list_outputs(task, inputs)))
                return super().run_stage(name, task, inputs, task_count)

    calls, lock = [], threading.Lock()
    executor = RecomputingExecutor(LocalStore(tmp_path, "build"), 1)
    run_build(tmp_path, EVENTS[:2000], {"ranking": {"tune": False}}, executor)
    assert {file.name.split("/")[1] for *_, files in calls for file in files} == SINGLE_COPY_TABLES - {"split"}


@pytest.mark.parametrize(
    ("blocking_peers", "rate", "expected_holders"),
    [([["a"], ["a"]], 10, ["a"]), ([["a"], ["a"]], 60, []), ([["a"], []], 10, []), ([[], []], 0, [])],
)
def test_holder_is_slow_only_if_it_sends_little_while_several_readers_wait(blocking_peers, rate, expected_holders):
    assert find_slow_holders(blocking_peers, {"a": (rate, 100), "b": (0, 100), "c": (0, 150)}) == expected_holders


def write_number(store, is_deterministic, index):
    arrays = {"number": np.array([index + 1]), "noise": np.frombuffer(os.urandom(8 * (not is_deterministic)), np.uint8)}
    return store.write_arrays(f"histories/{index}", arrays)


def double_number(store, files, index):
    return store.write_arrays(f"engagements/{index}", {"number": 2 * store.read_arrays(files[index])["number"]})


def sum_numbers(store, files, _):
    return sum(int(store.read_arrays(file)["number"][0]) for file in files)


async def test_only_the_tasks_of_a_faulty_worker_run_again(etcd_config, etcd, tmp_path, first_port, monkeypatch):
    async def run_with_fault(build_id, inject_fault, is_deterministic=True):
        """Return the number of recomputed tasks by stage."""

        def run_stages(executor):
            numbers = executor.run_stage("write", write_number, is_deterministic, TASK_COUNT)
            doubles = executor.run_stage("double", double_number, numbers, TASK_COUNT)
            [holder] = doubles[0].addresses
            asyncio.run_coroutine_threadsafe(inject_fault(holder), loop).result()
            assert executor.run_stage("sum", sum_numbers, doubles, TASK_COUNT) == [42] * TASK_COUNT
            files = {"write-again": numbers, "double-again": doubles}
            return {name: sum(file.addresses == (holder,) for file in files[name]) for name in files}

        stages, loop = {}, asyncio.get_running_loop()
        executor = DaskExecutor(scheduler, build_id, lambda stage: stages.update({stage.name: stage.task_count}))
        lost_counts = await executor.run_build(run_stages)
        assert {name: stages.get(name, 0) for name in lost_counts} == lost_counts

    async def truncate_files(holder):
        [config] = (config for config in workers if config.node.address == holder)
        for path in config.node.data_directory.glob("files/*/*/*"):
            path.unlink()
            path.write_bytes(b"x")

    async def report_slow_holder(holder):
        metrics = {"blocking_peers": dict.fromkeys(tasks, (holder,)), "service_rates": {holder: (1, 100)}}
        slow_patch.setattr(scheduler, "get_metric", metrics.get)

    async def stop_worker(holder):
        await cancel_task(tasks[holder])

    controller, *workers = (
        create_node_config(etcd_config, tmp_path, f"node-{index}", first_port + 10 * index) for index in range(4)
    )
    workers = [config.model_copy(update={"node": config.node.model_copy(update={"threads": 1})}) for config in workers]
    async with contextlib.AsyncExitStack() as stack, asyncio.timeout(200):
        scheduler, tasks = await start_workers(stack, controller, workers, etcd, monkeypatch)
        await run_with_fault("damaged", truncate_files)
        with monkeypatch.context() as slow_patch:
            await run_with_fault("slow", report_slow_holder)
        await run_with_fault("lost", stop_worker)
        with pytest.raises(FilesLostError):
            await run_with_fault("nondeterministic", stop_worker, is_deterministic=False)
