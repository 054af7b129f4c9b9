"""The [events] and [log] sections."""

from pydantic import Field, PositiveFloat

from coengage.core.config.base import Duration, Section


class EventsConfig(Section):
    weights: dict[str, PositiveFloat] = Field(
        default={"click": 1.0, "like": 2.0, "share": 3.0, "purchase": 4.0}, min_length=1, max_length=100
    )
    """The valid event types and their weights."""


class LogConfig(Section):
    retention: Duration | None = None
    """Age, in acknowledgement time, after which events may be deleted. Never if unset."""
