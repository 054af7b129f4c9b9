"""Runs all checks on a history."""

from typing import NamedTuple

from tests.faults import availability_checks, checker, content_checks, wrap_checks
from tests.faults.history import select_successes

CHECKS = tuple(
    check
    for module in (checker, availability_checks, content_checks, wrap_checks)
    for name, check in vars(module).items()
    if name.startswith("check_")
)
# These need the "start", "fault" and "node_exits" operations of `run_scenario`.
_SCENARIO_CHECK_NAMES = ("availability", "degradation", "failover", "node_exits", "shard_isolation", "swap_capacity")


class Verdict(NamedTuple):
    checked_count: int
    violations: list


def check_history(history, checks=CHECKS):
    """Return a Verdict for each check, by name."""
    verdicts = {}
    for check in checks:
        outcomes = list(check(history))
        violations = [operation for operation, is_valid in outcomes if not is_valid]
        verdicts[check.__name__.removeprefix("check_")] = Verdict(len(outcomes), violations)
    return verdicts


def list_failures(history, verdicts, optional_names=()):
    """Describe each check that has a violation, or that has no case although it applies and is not optional."""
    optional_names = {*optional_names, "handover", "storage_outage", "zone_loss"}  # Few scenarios have such faults.
    if not any(operation.kind == "identified_write" for operation in history):
        optional_names.add("write_ids")
    if not any(operation.kind == "wrap" for operation in history):
        optional_names.update(("lost_events", "kept_events", "wrap_recovery"))
    if not select_successes(history, "start"):
        optional_names.update(_SCENARIO_CHECK_NAMES)
    failures = []
    for name, (checked_count, violations) in verdicts.items():
        if violations:
            failures.append(f"{name}: {len(violations)} of {checked_count} cases fail, first {violations[0]}")
        elif not checked_count and name not in optional_names:
            failures.append(f"{name}: the history has no case")
    return failures
