"""The periods of a history in which a fault excuses a failed or degraded response."""

import math
from typing import NamedTuple

from tests.faults.history import get_setting, select_successes

MAX_RECOVERY_SECONDS = 60  # After the removal of a fault. A restart on a busy machine takes about 20 s.
SETTLING_SECONDS = 3  # After every server's status is healthy.
SERVING_ROLES = ("storage", "server")  # Reads and writes need no other role.
_MAX_STALLED_SHARE = 0.1


class Period(NamedTuple):
    start: float
    end: float


def list_targets(fault):
    """Return the (fault name, node name) pairs of a "fault" operation."""
    return [tuple(text.split()) for text in fault.key.split(", ")]


def select_faults(history, prefixes=("",)):
    """Return the faults of nodes whose name starts with one of `prefixes`."""
    faults = select_successes(history, "fault")
    return [fault for fault in faults if any(name.startswith(prefixes) for _, name in list_targets(fault))]


def find_fault_periods(history, prefixes=("",)):
    """Return disjoint, sorted periods, from the start of a fault until the cluster has or must have recovered."""
    periods = []
    for fault in sorted(select_faults(history, prefixes), key=lambda fault: fault.start):
        settled_time = fault.result.get("recovered_at", math.inf) + SETTLING_SECONDS
        end_time = min(settled_time, fault.result["removed_at"] + MAX_RECOVERY_SECONDS)
        if periods and fault.start <= periods[-1].end:
            periods[-1] = Period(periods[-1].start, max(periods[-1].end, end_time))
        else:
            periods.append(Period(fault.start, end_time))
    return periods


def find_excused_periods(history, prefixes=("",)):
    """Return the cluster's start, which compiles kernels, and `find_fault_periods`.

    A history without a "start" operation doesn't record its faults, so all of it is excused.
    """
    start_time = min((start.end for start in select_successes(history, "start")), default=math.inf)
    return [Period(-math.inf, start_time), *find_fault_periods(history, prefixes)]


def has_overlap(periods, start_time, end_time):
    return any(period.start <= end_time and start_time <= period.end for period in periods)


def compute_overlap(periods, start_time, end_time):
    return sum(max(min(period.end, end_time) - max(period.start, start_time), 0) for period in periods)


def excuse_stalls(history, outcomes):
    """Yield the (operation, is_valid) `outcomes`, but accept those that a stall of a shared machine explains.

    Invalid operations that start less than 1 s apart form an episode. An episode shorter than the setting
    `max_stall_seconds` is accepted, unless such episodes have over _MAX_STALLED_SHARE of all operations.
    """
    max_seconds, episodes = get_setting(history, "max_stall_seconds"), []
    outcomes = sorted(outcomes, key=lambda outcome: outcome[0].start)
    for operation, is_valid in outcomes:
        if is_valid:
            yield operation, True
        elif episodes and operation.start - episodes[-1][-1].start < 1:
            episodes[-1].append(operation)
        else:
            episodes.append([operation])

    def is_short(episode):
        return episode[-1].start - episode[0].start < max_seconds

    are_stalls_rare = sum(map(len, filter(is_short, episodes))) <= _MAX_STALLED_SHARE * len(outcomes)
    for episode in episodes:
        for operation in episode:
            yield operation, are_stalls_rare and is_short(episode)
