"""What a history shows of the fault `fork_log`, whose salvage gives acknowledged writes new offsets."""

import msgspec

from tests.faults.history import select_successes

ABSENCE_SECONDS = 55  # The other storage nodes start, wait 30 s for the absent one, and then accept writes.


def select_forks(history):
    """A fork suspends the guarantees until a version has read the salvaged writes, which ends that fault."""
    return [fault for fault in select_successes(history, "fault") if "fork_log" in fault.key]


def _find_salvaged_offset(statuses, fork):
    restart_time = fork.result["injected_at"] - ABSENCE_SECONDS
    return max(status.result["log_offset"] for status in statuses if restart_time < status.start < fork.end)


def find_restored_versions(statuses, fork):
    """Return the versions that follow `fork`, but restore a graph whose cut may precede the end of the salvage."""

    def get_graph(status):
        return status.result["log_offset"], status.result["event_count"], status.result["event_checksum"]

    salvaged_offset = _find_salvaged_offset(statuses, fork)
    earlier = [status for status in statuses if status.result["log_offset"] < salvaged_offset]
    graphs = {get_graph(status) for status in earlier if status.start < fork.end}
    return {status.result["version"] for status in earlier if status.start >= fork.end and get_graph(status) in graphs}


def generate_salvaged_histories(history, writes, statuses, fork):
    """Yield `history` for each set of `writes` that a cut can lack, with those acknowledged at the end of `fork`.

    The fork loses the writes above one offset, of those from the fault's start to the restart. The salvage appends
    their directives first, and then their events in order. Clients don't see the new offsets.
    """
    restart_time = fork.result["injected_at"] - ABSENCE_SECONDS
    exposed = [write for write in writes if fork.start < write.end < restart_time]
    salvage = {"start": fork.end, "end": fork.end, "result": {"offset": _find_salvaged_offset(statuses, fork)}}
    for offset in sorted({write.result["offset"] for write in exposed}):
        lost = [write for write in exposed if write.result["offset"] >= offset]
        for missing in (lost, [write for write in lost if write.kind != "delete"]):
            batches = {write.key for write in missing if write.kind == "batch"}
            # The deletion of a missing batch's user removes nothing until that batch is salvaged.
            moved = missing + [write for write in writes if write.kind == "delete" and write.key in batches]
            moved_ids = set(map(id, moved))
            kept = [operation for operation in history if id(operation) not in moved_ids]
            yield kept + [msgspec.structs.replace(write, **salvage) for write in moved]
