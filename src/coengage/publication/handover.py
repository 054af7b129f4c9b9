"""When a server that was asked to stop may exit: a state machine without I/O or clocks.

The server reports `stopping`, and the controller then lends its shard another server, as for a lost one.
See journal/decisions/publication/zones.md.
"""

from collections.abc import Collection

from coengage.publication.records import Snapshot, VersionRecord
from coengage.publication.switch import REASSIGNMENT_TIMEOUT

HANDOVER_TIMEOUT = 600.0  # The stop timeouts in deploy/ exceed it.
SUCCESSOR_TIMEOUT = 4 * REASSIGNMENT_TIMEOUT  # Allows for the election of a controller.
REPORT_TIMEOUT = 1.5


def is_handover_pending(snapshot: Snapshot, name: str, stopping_seconds: float) -> bool:
    """Return whether the server `name` is its shard's last ready replica, and another server can still replace it."""
    publication, reports = snapshot.publication, snapshot.get_servers()
    if publication.current is None or name not in reports or stopping_seconds >= HANDOVER_TIMEOUT:
        return False
    if not reports[name].stopping:  # Of two replicas that stop together, the later one then sees both reports.
        return stopping_seconds < REPORT_TIMEOUT
    staying_reports = [report for report in reports.values() if not (report.stopping or report.leaving)]

    def is_needed(record: VersionRecord, unloading_names: Collection[str]) -> bool:
        own_state = record.get_load_state(reports[name])
        states = {report.name: record.get_load_state(report) for report in staying_reports}
        successors = {other: state for other, state in states.items() if state.shard == own_state.shard}
        ready_names = {other for other, state in successors.items() if state.phase == "ready"}
        if own_state.phase != "ready" or ready_names.difference(unloading_names):
            return False
        if successors:
            return any(not state.error or state.is_error_transient for state in successors.values())
        return len(states) >= record.graph.shard_count and stopping_seconds < SUCCESSOR_TIMEOUT

    is_next_needed = publication.switching and publication.pending is not None and is_needed(publication.pending, ())
    return is_next_needed or is_needed(publication.current, publication.unloading_servers)
