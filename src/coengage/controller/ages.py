"""Graph ages that don't shrink when a wall clock is set back."""

import time

from coengage.controller.records import Publication

# On Linux, only CLOCK_BOOTTIME advances during a system suspend. On macOS, CLOCK_MONOTONIC does.
_CLOCK_ID = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)


def read_clock() -> float:
    """Return the seconds on a monotonic clock that all processes of this machine share."""
    return time.clock_gettime(_CLOCK_ID)


def estimate_cut_times(
    known: dict[str, float], publication: Publication, now: float, unix_time: float
) -> dict[str, float]:
    """Return the `read_clock` time of each retained graph's cut, by build ID.

    The wall clock counts only for a graph that is not in `known`. After that, a cut time moves only
    backward, when the controller has measured a greater age.
    """
    cut_times = {}
    for record in publication.get_records():
        build_id = record.graph.build_id
        local_estimate = known.get(build_id, now - (unix_time - record.graph.cut_time_ms / 1000))
        cut_times[build_id] = min(local_estimate, now - publication.ages.get(build_id, 0.0))
    return cut_times
