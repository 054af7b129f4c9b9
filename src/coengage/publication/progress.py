"""What a running build reports. Importing this module does not load Dask."""

from dataclasses import dataclass

from coengage.core.errors import CoengageError

INPUT_STAGE = "input"  # Of a failure that only new events or another configuration can cure.
EMPTY_LOG_CAUSE = "the log has no events"


class BuildError(CoengageError):
    def __init__(self, stage: str, cause: str) -> None:
        super().__init__(f"build stage {stage} failed: {cause}")
        self.stage = stage
        self.cause = cause


@dataclass(frozen=True)
class StageProgress:
    """The CPU time and bytes are those of the attempts whose results were used."""

    name: str
    task_count: int
    started_at: float  # Unix seconds.
    finished_count: int = 0
    seconds: float = 0.0
    cpu_seconds: float = 0.0
    median_task_seconds: float = 0.0
    max_task_seconds: float = 0.0
    network_bytes: int = 0
