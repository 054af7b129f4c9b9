"""A short run of set_campaign.py."""

from tests.faults.history import read_history
from tests.faults.process_faults import kill_node, restore_snapshot
from tests.faults.scenario import SHARED_MACHINE_STALL_SECONDS
from tests.faults.set_campaign import OPTIONAL_CHECKS, Change, create_deployment, run_changes
from tests.faults.verdicts import check_history, list_failures


def test_guarantees_hold_while_the_storage_set_changes(tmp_path, first_port):
    changes = [Change("add", kill_node, "joining"), Change("remove", restore_snapshot, "remaining", "settling")]
    deployment, history_path = create_deployment(tmp_path, first_port, storage_count=3), tmp_path / "history.jsonl.gz"
    run_changes(deployment, changes, history_path, seed=0, max_stall_seconds=SHARED_MACHINE_STALL_SECONDS)
    history = read_history(history_path)
    assert list_failures(history, check_history(history), OPTIONAL_CHECKS) == []
