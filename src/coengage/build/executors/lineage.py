"""Decides which files have one copy, and which tasks run again when their holder fails. No I/O or clocks.

The inputs of such a file's task must outlive the file. See journal/decisions/build/single-copies.md.
"""

import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import chain
from typing import Any

from coengage.build.executor import Store
from coengage.core.files import FileReference

# These are large, and read at most three times. Operands have two copies, because tasks read each row many times.
SINGLE_COPY_TABLES = frozenset(
    ["split", "histories", "item-reports", "item-features", "engagements", "user-item-neighbors", "item-item-neighbors"]
)
_MIN_READER_COUNT = 2  # Whose reads from a holder must fail or wait. A single reader may be at fault itself.
_SLOW_RATE_SHARE = 0.2  # Of the median worker's peak rate. A saturated link is not a slow one.
_WORKERS_PER_AVOIDED = 8


def has_single_copy(file: FileReference) -> bool:
    return file.name.split("/")[1] in SINGLE_COPY_TABLES


def find_slow_holders(blocking_peers: Iterable[Collection[str]], rates: Mapping[str, Sequence[float]]) -> list[str]:
    """`blocking_peers` has the holders for which each worker waits. `rates` has each one's current and peak rate."""
    min_rate = _SLOW_RATE_SHARE * statistics.median([peak for _, peak in rates.values()] or [0])
    reader_counts = Counter(chain.from_iterable(blocking_peers))
    return [name for name, (rate, _) in rates.items() if reader_counts[name] >= _MIN_READER_COUNT and rate < min_rate]


@dataclass(frozen=True, eq=False)
class StageCall:
    """The arguments of `run_stage`."""

    number: int  # Calls that wrote its inputs have lower numbers.
    name: str
    task: Callable[[Store, Any, int], object]
    inputs: object
    task_count: int


@dataclass
class Lineage:
    files: Mapping[str, FileReference]  # The build's files that are not deleted, by name.
    avoided_holders: set[str] = field(default_factory=set)  # Slow or unreadable. Their tasks write two copies.
    _failed_readers: dict[str, set[str]] = field(default_factory=lambda: defaultdict(set))  # By holder.
    _tasks: dict[str, dict[str, tuple[StageCall, int]]] = field(default_factory=lambda: defaultdict(dict))

    def add_outputs(self, call: StageCall, index: int, files: Iterable[FileReference]) -> None:
        for file in filter(has_single_copy, files):
            if len(file.addresses) == 1:
                self._tasks[file.addresses[0]][file.name] = call, index

    def remove_outputs(self, names: Collection[str]) -> None:
        """Never repeat the tasks of these files again."""
        for tasks in self._tasks.values():
            for name in tasks.keys() & names:
                del tasks[name]

    def can_recompute(self, file: FileReference) -> bool:
        return any(file.name in self._tasks[holder] for holder in file.addresses)

    def record_failed_read(self, reader: str, holders: Iterable[str]) -> None:
        for holder in holders:
            self._failed_readers[holder].add(reader)

    def avoid_holders(self, slow_holders: Iterable[str], workers: Collection[str]) -> None:
        """Add a few of the responsive `workers` to `avoided_holders`. A wider fault restarts the build instead."""
        unreadable = (holder for holder, readers in self._failed_readers.items() if len(readers) >= _MIN_READER_COUNT)
        for holder in chain(unreadable, slow_holders):
            if holder in workers and len(self.avoided_holders) <= len(workers) // _WORKERS_PER_AVOIDED:
                self.avoided_holders.add(holder)

    def find_lost_outputs(self, holders: set[str]) -> tuple[StageCall, dict[str, int]] | None:
        """Return the earliest call with files that none of `holders` has, and the task index of each such file."""
        lost: dict[StageCall, dict[str, int]] = defaultdict(dict)
        for holder in self._tasks.keys() - holders:
            for name, (call, index) in self._tasks[holder].items():
                if (file := self.files.get(name)) and holders.isdisjoint(file.addresses):
                    lost[call][name] = index
        return min(lost.items(), key=lambda item: item[0].number, default=None)
