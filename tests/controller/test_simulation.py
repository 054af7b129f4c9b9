import inspect
import multiprocessing
from collections import Counter

import pytest

from coengage.publication import lease as version_lease
from coengage.publication import switch
from tests.support.publication_simulation import run_schedules

SCHEDULE_COUNT = 10_000

# Rule -> (module, source text, replacement, expected violation)
MUTATIONS = {
    "wait for all acknowledgements": (switch, "report.acknowledged_version == version", "True", "backward"),
    "ignore old acknowledgements": (switch, "acknowledged_version == version", "acknowledged_version", "backward"),
    "wait out evicted leases": (switch, "self._now >= self._evicted_lease_deadline and all", "all", "backward"),
    "allow for clock rates": (switch, "LEASE_SECONDS * 1.1", "LEASE_SECONDS", "backward"),
    "cover every shard": (switch, 'any(load_state.phase == "ready" for load_state in group)', "True", "incomplete"),
    "never reuse a version": (
        switch,
        "publication.last_version + 1",
        "publication.current.version + 1 if publication.current else 1",
        "reused",
    ),
    "no lease during a switch": (version_lease, " and not publication.switching", "", "backward"),
    "no lease without a report": (version_lease, "self._instance in snapshot.reports and ", "", "backward"),
    "leases expire": (version_lease, "self._sent_at + LEASE_SECONDS", "self._sent_at + 2 * LEASE_SECONDS", "backward"),
    "confirm after arrival": (
        version_lease,
        "waiters, self.waiters = self.waiters, []",
        "waiters = self.waiters = []",
        "backward",
    ),
    "release later waiters only with a lease": (version_lease, "now < self.deadline", "True", "backward"),
    "serve only when ready": (version_lease, ' and load_state.phase == "ready"', "", "unready"),
}


def test_fault_schedules_violate_no_promise():
    with multiprocessing.get_context("spawn").Pool(4) as pool:
        counts = sum(pool.map(run_schedules, [range(start, SCHEDULE_COUNT, 4) for start in range(4)]), Counter())
    print(dict(counts))
    for kind in ("faults", "commits", "evictions", "confirmed responses", "refused writes"):
        assert counts[kind] >= SCHEDULE_COUNT, kind


@pytest.mark.parametrize("rule", MUTATIONS)
def test_simulation_detects_removed_rule(rule):
    module, original, replacement, violation = MUTATIONS[rule]
    source = inspect.getsource(module)
    assert source.count(original) == 1
    namespace = {
        "__name__": module.__name__,
        "SwitchStateMachine": switch.SwitchStateMachine,
        "VersionLease": version_lease.VersionLease,
    }
    exec(source.replace(original, replacement), namespace)
    with pytest.raises(AssertionError, match=violation) as failure:
        run_schedules(
            range(SCHEDULE_COUNT),
            switch_class=namespace["SwitchStateMachine"],
            lease_class=namespace["VersionLease"],
        )
    print(rule, failure.value)
