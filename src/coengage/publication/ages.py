"""Graph ages that don't shrink when a wall clock is set back."""

from coengage.core.clock import read_clock
from coengage.publication.records import PublicationState
from coengage.transport.cluster_clock import ClusterClock


async def estimate_cut_times(
    known: dict[str, float], publication: PublicationState, clock: ClusterClock
) -> dict[str, float]:
    """Return the `read_clock` time of each retained graph's cut, by build ID.

    `clock` is read only for a graph that is not in `known`. After that, a cut time moves only
    backward, when the controller has measured a greater age.
    """
    cut_times, received_at = {}, read_clock()
    for record in publication.get_records():
        build_id = record.graph.build_id
        if (cut_time := known.get(build_id)) is None:
            age = ((await clock.read_time()).latest_ms - record.graph.cut_time_ms) / 1000
            cut_time = read_clock() - age
        cut_times[build_id] = min(cut_time, received_at - publication.ages.get(build_id, 0.0))
    return cut_times
