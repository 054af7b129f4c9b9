"""A short fault schedule on real processes. Its history, with one guarantee broken at a time, tests the checker."""

import copy

import msgspec
import pytest
import uvloop

from tests.faults import checker, dataset
from tests.faults.cluster_faults import kill_shard
from tests.faults.deployment import Deployment
from tests.faults.history import Operation, read_history, select_successes
from tests.faults.process_faults import corrupt_disk, erase_disk, kill_node, pause_node, restore_old_disk
from tests.faults.scenario import SHARED_MACHINE_STALL_SECONDS, Step, run_scenario
from tests.faults.verdicts import check_history, list_failures
from tests.support.ports import reserve_ports

NODE_COUNTS = {"storage": 3, "servers": 3, "controllers": 1, "workers": 1}


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    directory = tmp_path_factory.mktemp("faults")
    with reserve_ports() as port:
        deployment = Deployment(directory, {name: ["127.0.0.1"] * count for name, count in NODE_COUNTS.items()}, port)
        nodes = {node.name: node for node in deployment.nodes}
        steps = [
            Step([(pause_node, nodes["server-0"])], 12, during_switch=True),
            Step([(restore_old_disk, nodes["storage-0"]), (erase_disk, nodes["worker-0"])], 1),
            Step([(kill_node, nodes["controller-0"]), (corrupt_disk, nodes["server-1"])], 1, during_switch=True),
            Step([(kill_node, nodes["storage-1"]), (pause_node, nodes["storage-2"])], 7),
            Step([(kill_shard, nodes["server-2"])], 4),
        ]
        uvloop.run(
            run_scenario(
                deployment,
                steps,
                directory / "history.jsonl.gz",
                seed=0,
                max_stall_seconds=SHARED_MACHINE_STALL_SECONDS,
            )
        )
    return read_history(directory / "history.jsonl.gz")


def test_guarantees_hold_under_faults(history):
    assert list_failures(history, check_history(history)) == []


@pytest.mark.parametrize(
    ("event_count", "sign"), [(None, -1), (3, -1), (None, 1)], ids=["lost", "partial", "counted twice"]
)
def test_checker_detects_a_wrongly_saved_batch(history, event_count, sign):
    events = dataset.generate_batch_events(select_successes(history, "batch")[0].key)[:event_count]
    status = copy.deepcopy(checker.get_statuses(history)[-1])
    checksum = int(status.result["event_checksum"], 16) + sign * dataset.compute_checksum(events)
    status.result["event_count"] += sign * len(events)
    status.result["event_checksum"] = f"{checksum % (1 << 64):016x}"
    assert (status, False) in checker.check_saved_events([*history, status])


@pytest.mark.parametrize(
    ("check", "wrong_fields"),
    [
        (checker.check_saved_events, {"event_checksum": "1"}),
        (checker.check_offsets, {"offset": 1}),
        (checker.check_publication, {"offset": 1 << 60}),
        (checker.check_single_version, {"groups": [0, 1]}),
        (checker.check_single_version, {"digest": 0}),
        (checker.check_full_responses, {"count": 199}),
        (checker.check_version_tags, {"groups": [0, 1]}),
        (checker.check_monotonic_versions, {"version": 1}),
        (checker.check_pool, {"has_item": False}),
        (checker.check_staleness, {"stale": False}),
        (checker.check_deleted_users, {"count": 1}),
        (checker.check_broadcast, {"has_item": False}),
    ],
)
def test_checker_detects_one_wrong_response(history, check, wrong_fields):
    operation = copy.deepcopy(
        [operation for operation, _ in check(history) if wrong_fields.keys() <= operation.result.keys()][-1]
    )
    operation.result |= wrong_fields
    assert (operation, False) in check([*history, operation])


@pytest.mark.parametrize(
    ("check", "kind", "wrong_fields"),
    [
        (checker.check_version_tags, "batch_neighbors", {"version": 1}),
        (checker.check_single_version, "u2i2i", {"version": 1}),
        (checker.check_hidden_items, "hideable", {"hideable": list(range(dataset.HIDEABLE_ITEM_COUNT))}),
        (checker.check_hidden_items, "hideable_seed", {"hideable": [dataset.HIDEABLE_ITEM_COUNT - 1]}),
        (checker.check_filters, "filtered", {"hideable": list(range(dataset.HIDEABLE_ITEM_COUNT))}),
        (checker.check_filters, "filtered", {"hideable": []}),
        (checker.check_deleted_ids, "deletion_peer", {"deletable": list(range(1000))}),
    ],
)
def test_checker_detects_a_constant_field(history, check, kind, wrong_fields):
    broken_history = copy.deepcopy(history)
    for read in select_successes(broken_history, kind):
        read.result |= wrong_fields
    assert not all(is_valid for _, is_valid in check(broken_history))


def test_checker_detects_early_readiness(history):
    probe = msgspec.structs.replace(next(checker.check_readiness(history))[0], status=200)
    assert (probe, False) in checker.check_readiness([*history, probe])


def test_checker_detects_an_outage_beyond_the_lost_shard(history):
    read = next(read for read, _ in checker.check_shard_isolation(history))
    refusal = msgspec.structs.replace(read, status=503, result=None)
    assert (refusal, False) in checker.check_shard_isolation([*history, refusal])


def test_checker_detects_a_library_call_that_is_not_retried(history):
    call = Operation("u2i2i", 0, "library", history[-1].end, history[-1].end + 1, status=503, error="unavailable")
    assert (call, False) in checker.check_library_retries([*history, call])
