"""Defers the removals of a bulk deletion, so that later hides and events don't wait.

See journal/decisions/live/user-removal.md.
"""

from collections import deque
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.jit.types import UInt32, get_dtype, get_size
from coengage.live.activities import IN_VERSION, KEYS_PER_ACTIVITY, REMOVAL, Activity

STEP_LENGTH = 20_000  # About 20 ms of work.
MAX_STEP_COUNT = 256  # About 160 MB. Beyond that, frames wait for the oldest steps.
MAX_BACKLOG_BYTES = MAX_STEP_COUNT * STEP_LENGTH * (KEYS_PER_ACTIVITY * get_size(UInt32) + get_size(Activity))


class ActivityBatch(NamedTuple):
    keys: NDArray[np.uint32]  # This server's, in a row for each activity.
    activities: NDArray[np.void]
    clock_difference: int

    def get_fields(self) -> NDArray[np.void]:
        return self.activities.view(get_dtype(Activity))

    def copy_rows(self, rows: NDArray[np.int64]) -> "ActivityBatch":
        return ActivityBatch(self.keys.take(rows, axis=0), self.activities.take(rows), self.clock_difference)


class RemovalBacklog:
    """Removals keep their order. An engagement may precede them, unless it adds queue entries of a removed user."""

    def __init__(self) -> None:
        self.steps: deque[ActivityBatch] = deque()
        self._owners = np.empty(0, np.uint32)  # Sorted. A superset of the owners in `steps`.

    def defer_removals(self, batch: ActivityBatch) -> ActivityBatch:
        """Return the part of `batch` to apply now. That is all of it if `steps` is empty and it has few removals."""
        fields = batch.get_fields()
        is_removal, has_entries = fields["flags"] & REMOVAL != 0, fields["pool_level"] != 0
        if not self.steps and np.count_nonzero(is_removal) <= STEP_LENGTH:
            return batch
        if len(owners := fields["owner"][is_removal & has_entries]):
            self._owners = np.union1d(self._owners if self.steps else owners, owners)
        rows = np.flatnonzero(~is_removal)
        immediate = batch.copy_rows(rows)
        owners = immediate.get_fields()["owner"]
        is_returning = self._owners.take(self._owners.searchsorted(owners), mode="clip") == owners
        immediate.get_fields()["pool_level"][is_returning] = 0
        is_deferred = is_removal.copy()
        is_deferred[rows] = is_returning & has_entries[rows]
        self._append_steps(batch, np.flatnonzero(is_deferred))
        return immediate

    def _append_steps(self, batch: ActivityBatch, rows: NDArray[np.int64]) -> None:
        """One user's removals share a step. Between two, an engagement could evict an entry that is then restored."""
        owners = batch.get_fields()["owner"][rows]
        user_ends, start = np.append(np.flatnonzero(owners[1:] != owners[:-1]) + 1, len(rows)), 0
        while start < len(rows):
            end = user_ends[user_ends.searchsorted(min(start + STEP_LENGTH, len(rows)))]
            step, start = batch.copy_rows(rows[start:end]), end
            fields = step.get_fields()
            is_counted = fields["flags"] & REMOVAL == 0
            fields["flags"][is_counted] = fields["count_level"][is_counted] = 0
            self._merge_step(step)

    def _merge_step(self, step: ActivityBatch) -> None:
        """Fill the last step first. With a step per frame, several streams could add steps faster than they leave."""
        fields = step.get_fields()
        kinds = fields["flags"] & (REMOVAL | IN_VERSION)
        # Frames have different clock differences, so the times that `apply_activities` would shift are shifted here.
        for name, is_shifted in ("acknowledged_at", kinds == 0), ("event_time", kinds == REMOVAL):
            fields[name][is_shifted] = (fields[name][is_shifted].astype(np.int64) + step.clock_difference).clip(0)
        if self.steps and len(self.steps[-1].keys) + len(step.keys) <= STEP_LENGTH:
            keys = np.concatenate([self.steps[-1].keys, step.keys])
            self.steps[-1] = ActivityBatch(keys, np.concatenate([self.steps[-1].activities, step.activities]), 0)
        else:
            self.steps.append(step._replace(clock_difference=0))
