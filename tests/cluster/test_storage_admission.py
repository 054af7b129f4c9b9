"""The storage nodes' recovery rule: its decisions in plain cases, and a simulation with mutation checks."""

import inspect
import multiprocessing
import types
from collections import Counter

import pytest

from coengage.roles.storage import admission, voters
from coengage.roles.storage.admission import Action, MemberState, Observation, decide_action
from coengage.roles.storage.etcd_wal import LogPosition
from coengage.roles.storage.voters import Member, SetChange, VoterRecord
from tests.support.storage_simulation import ChangeSimulation, run_schedules

SCHEDULE_COUNT, CHANGE_SCHEDULE_COUNT = 2000, 400
EXCLUSION = VoterRecord(change_count=2, excluded=frozenset([2]), exclusion_position=LogPosition(2, 5))


def decide(entry_indexes, record=None, **fields):
    """Return node 0's decision. The nodes beyond `entry_indexes` are absent."""
    states = {
        index: MemberState(record or VoterRecord(), LogPosition(2 if entry_index else 0, entry_index))
        for index, entry_index in enumerate(entry_indexes)
    }
    return decide_action(Observation(3, 0, states, **fields))


@pytest.mark.parametrize(
    ("entry_indexes", "record", "action", "awaited_indexes"),
    [
        ([0, 0, 0], None, Action.CREATE_CLUSTER, set()),
        ([0, 0], None, Action.WAIT, {2}),
        ([9, 9], None, Action.WAIT, {2}),
        ([9, 3, 0], None, Action.START, set()),
        ([3, 9, 0], None, Action.WAIT, set()),
        ([9, 0, 0], None, Action.WAIT, {1, 2}),
        ([9, 6], EXCLUSION, Action.START, set()),
        ([9, 4], EXCLUSION, Action.WAIT, {2}),
        ([9, 0, 0], EXCLUSION, Action.START, set()),
    ],
)
def test_decision_without_a_quorum(entry_indexes, record, action, awaited_indexes):
    decision = decide(entry_indexes, record)
    assert (decision.action, decision.node_indexes) == (action, awaited_indexes)


def test_node_copies_the_segments_before_it_joins_a_quorum():
    assert decide([0, 9, 9], has_quorum=True, has_segments=True).action is Action.EXCLUDE_SELF
    assert decide([9, 9, 9], has_quorum=True).action is Action.COPY_SEGMENTS
    assert decide([9, 9, 9], has_quorum=True, has_segments=True).action is Action.START


def test_log_from_before_a_change_of_the_set_is_discarded():
    record = VoterRecord(change_count=3, addresses=("a:1", "b:1", "c:1"), set_position=LogPosition(2, 8))
    assert decide([7, 9, 9], record, has_quorum=True, has_segments=True).action is Action.DISCARD_LOG
    assert decide([8, 9, 9], record, has_quorum=True, has_segments=True).action is Action.START


@pytest.mark.parametrize(
    ("third_state", "must_stop"), [(None, False), ((9, False), False), ((0, False), True), ((9, True), True)]
)
def test_leaving_member_votes_while_the_quorum_needs_it(third_state, must_stop):
    record = VoterRecord(removal=Member(0, 7, True), change=SetChange(None, 0, "switching"))
    states = {
        index: MemberState(record, LogPosition(2, state[0]), is_running=state[1])
        for index, state in enumerate([(9, True), (9, True), third_state])
        if state
    }
    assert admission.must_stop_for_removal(Observation(3, 0, states)) == must_stop


def test_fault_schedules_lose_no_write_and_end_with_all_members():
    with multiprocessing.get_context("spawn").Pool(2) as pool:
        counts = sum(pool.map(run_schedules, [range(start, SCHEDULE_COUNT, 3) for start in range(3)]), Counter())
    print(dict(counts))
    for kind in ("faults", "writes", "lost disks", "exclusions", "readmissions", "recoveries"):
        assert counts[kind] >= SCHEDULE_COUNT / 2, kind
    assert counts["avoidable recoveries"] == 0


def test_changes_of_the_set_lose_no_write_and_complete():
    counts = run_schedules(range(CHANGE_SCHEDULE_COUNT), simulation_type=ChangeSimulation)
    for kind in ("add", "remove", "replace", "changes", "lost disks", "exclusions", "recoveries"):
        assert counts[kind] >= CHANGE_SCHEDULE_COUNT / 20, kind


def test_removed_member_with_the_newest_log_needs_no_operator():
    assert run_schedules([2188, 2583, 4009])["final recoveries"] == 0


# Rule -> (module, source text, replacement, expected violation)
MUTATIONS = {
    "wait for absent voters": (admission, "absent_indexes - record.nonvoters", "frozenset()", "lost"),
    "start the newest log first": (admission, "best_position = max(", "best_position = min(", "lost|stuck"),
    "start only a majority": (admission, " and voter_count < observation.majority", "", "lost"),
    "keep a vote for the newest log": (admission, "best_indexes), 1)", "best_indexes), 0)", "lost"),
    "require a barrier": (
        admission,
        "if observation.has_quorum else",
        "if observation.has_quorum or own_state.has_log else",
        "lost",
    ),
    "sync a readmission": (admission, "if readmission and not", "if False and not", "lost"),
    "an older log waits for excluded nodes": (admission, "return are_stopped or", "return True or", "lost"),
    "remove an excluded member": (voters, ".member_id == removal.member_id", " is None", "excluded"),
    "keep one member per node": (
        voters,
        "return AddMember(min(missing_indexes))",
        "members = dict.fromkeys(missing_indexes, Member(0, -1, False)) | members",
        "minority|excluded|stuck",
    ),
    "replace only a started member": (voters, "members[index].has_started", "True", "excluded"),
}
# The same, with a schedule that shows the violation.
CHANGE_MUTATIONS = {
    "admit by the smaller set": (admission, " - {self.uncertain_index}", "", 515, "lost"),
    "an uncertain node needs its log": (admission, "if has_member and ", "if ", 67, "excluded"),
    "remove a leaving member": (voters, "if leaving is not None and leaving in members", "if False", 4, "outside"),
}


def mutate_modules(rule):
    module, original, replacement, *_ = (MUTATIONS | CHANGE_MUTATIONS)[rule]
    source = inspect.getsource(module)
    assert source.count(original) == 1
    mutant = types.ModuleType(module.__name__)
    exec(source.replace(original, replacement), vars(mutant))
    return (mutant, voters) if module is admission else (admission, mutant)


@pytest.mark.parametrize("rule", MUTATIONS)
def test_simulation_detects_removed_rule(rule):
    with pytest.raises(AssertionError, match=f": ({MUTATIONS[rule][-1]}): "):
        run_schedules(range(SCHEDULE_COUNT), *mutate_modules(rule))


@pytest.mark.parametrize("rule", CHANGE_MUTATIONS)
def test_simulation_of_changes_detects_removed_rule(rule):
    *_, seed, violation = CHANGE_MUTATIONS[rule]
    run_schedules([seed], simulation_type=ChangeSimulation)
    with pytest.raises(AssertionError, match=f": {violation}: "):
        run_schedules([seed], *mutate_modules(rule), ChangeSimulation)
