"""What all processes of a server share from its start."""

import time
from pathlib import Path
from typing import NamedTuple

from coengage.publication.ages import read_clock


class SteadyClock(NamedTuple):
    """Unix time that ignores later changes of the system clock."""

    offset: float

    @staticmethod
    def start() -> "SteadyClock":
        return SteadyClock(time.time() - read_clock())

    def get_time_ms(self) -> int:
        return int(1000 * (self.offset + read_clock()))


class NodeState(NamedTuple):
    clock: SteadyClock
    serving_state_path: Path
    metrics_path: Path
