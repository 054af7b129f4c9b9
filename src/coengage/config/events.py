"""The [events] and [log] sections."""

from pathlib import Path

from pydantic import Field, PositiveFloat

from coengage.config.base import Duration, Section


class EventsConfig(Section):
    weights: dict[str, PositiveFloat] = Field(
        default={"click": 1.0, "like": 2.0, "share": 3.0, "purchase": 4.0}, min_length=1, max_length=100
    )
    """The valid event types and their weights."""


class LogConfig(Section):
    retention: Duration | None = None
    """Age, in acknowledgement time, after which events outside build.history_window are deleted. Never if unset."""
    erasure_period: Duration = 14 * 86400.0
    """Time of one pass that erases deleted users' events from the log. A deletion waits for at most two passes."""
    commit_interval: Duration = 0.2
    """Time between a busy server's commits. Longer saves CPU and etcd writes, and delays acknowledgements."""
    merged_directory: Path | None = None
    """Where a storage node keeps merged segments, which are most of the log. In node.data_directory if unset."""
