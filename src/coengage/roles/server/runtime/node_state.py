"""What all processes of a server share from its start."""

from pathlib import Path
from typing import NamedTuple

from coengage.core.clock import SteadyClock


class NodeState(NamedTuple):
    clock: SteadyClock
    serving_state_path: Path
    metrics_path: Path
