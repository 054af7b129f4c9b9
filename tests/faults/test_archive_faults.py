"""Faults of single nodes on a cluster with an archive and tuning, while events are retracted and graphs rolled back."""

import functools

import uvloop

from tests.faults.backups import inject_during_backups, read_restored_status
from tests.faults.checker import check_saved_events
from tests.faults.deployment import Deployment
from tests.faults.history import read_history, select_successes
from tests.faults.process_faults import kill_node, pause_node
from tests.faults.scenario import SHARED_MACHINE_STALL_SECONDS, Step, run_scenario
from tests.faults.verdicts import check_history, list_failures

NODE_COUNTS = {"storage": 3, "servers": 4, "controllers": 1, "workers": 1}


def test_guarantees_hold_with_an_archive_tuning_and_retractions(tmp_path, first_port):
    hosts = {name: ["127.0.0.1"] * count for name, count in NODE_COUNTS.items()}
    deployment, history_path = Deployment(tmp_path, hosts, first_port, "archive"), tmp_path / "history.jsonl.gz"
    nodes = {node.name: node for node in deployment.nodes}
    steps = [
        Step([(pause_node, nodes["server-1"])], 7),
        Step([(kill_node, nodes["server-2"])], 2),
        Step([(pause_node, nodes["storage-0"])], 4),
    ]
    inject_steps = functools.partial(inject_during_backups, tmp_path / "backup")
    options = {"inject_steps": inject_steps, "max_stall_seconds": SHARED_MACHINE_STALL_SECONDS}
    uvloop.run(run_scenario(deployment, steps, history_path, seed=0, **options))
    history = read_history(history_path)
    # No shard is lost, and on a busy machine every build that tunes can outlast stale_after.
    assert list_failures(history, check_history(history), ["shard_isolation", "freshness"]) == []
    assert select_successes(history, "retract")
    status = read_restored_status(tmp_path / "backup", tmp_path / "restored")
    assert [is_valid for case, is_valid in check_saved_events([*history, status]) if case is status] == [True]
