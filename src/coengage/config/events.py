"""The [events] and [log] sections."""

import math
import re
from collections.abc import Mapping
from typing import Self

from pydantic import Field, PositiveFloat, field_validator, model_validator

from coengage.config.base import Duration, LocalDirectory, Section

_MAX_WEIGHT_IN_UNITS = 16
_MAX_SEEN_DURATION = 365 * 86400
_TYPE_BIT_COUNT = 8
MAX_IMPRESSION_TYPE_COUNT = 4
_STEPS_PER_SEEN_DURATION = 32


def list_engagement_types(weights: Mapping[str, float]) -> list[str]:
    return [name for name, weight in weights.items() if weight > 0]


def list_dislike_types(weights: Mapping[str, float]) -> list[str]:
    return [name for name, weight in weights.items() if weight < 0]


def get_weight_unit(weights: Mapping[str, float]) -> float:
    """Return the weight that counts as 1: the smallest that is not negligible. So only ratios of weights matter."""
    return max(
        min(weights[name] for name in list_engagement_types(weights)), max(weights.values()) / _MAX_WEIGHT_IN_UNITS
    )


def get_expiry_step(seen_duration: float) -> int:
    """Return the seconds to whose multiples the expiry of an impression is rounded up, so that several share it."""
    return math.ceil(seen_duration / _STEPS_PER_SEEN_DURATION)


def get_type_mask(event_type: str, weights: Mapping[str, float]) -> int:
    """Return the type's bit in a history entry, or 0 if `weights` lacks it. Types beyond the last bit share that."""
    return 1 << min(sorted(weights).index(event_type), _TYPE_BIT_COUNT - 1) if event_type in weights else 0


class EventsConfig(Section):
    weights: dict[str, float] = Field(
        default={"click": 1.0, "like": 2.0, "share": 3.0, "purchase": 4.0}, min_length=1, max_length=100
    )
    """The valid event types and their weights. Below 0 is a dislike. At 0, only `seen_durations` uses an event."""
    seen_durations: dict[str, Duration] = Field(default={}, max_length=MAX_IMPRESSION_TYPE_COUNT)
    """Types of weight 0 that are impressions, and for how long each excludes its item for its user, up to 365d."""
    lifetimes: dict[str, PositiveFloat] = Field(default={"purchase": 4.0})
    """How many times longer the event budget keeps a type's events. 1 for the other types."""

    @field_validator("weights")
    @classmethod
    def _check_weights(cls, weights: dict[str, float]) -> dict[str, float]:
        if not list_engagement_types(weights):
            raise ValueError("expected at least one weight above 0")
        return weights

    @model_validator(mode="after")
    def _check_lifetimes(self) -> Self:
        if unknown_types := self.lifetimes.keys() - {*self.weights, "purchase"}:
            raise ValueError(f"lifetimes has the types {sorted(unknown_types)}, which weights lacks")
        return self

    @model_validator(mode="after")
    def _check_seen_durations(self) -> Self:
        if names := [name for name in self.seen_durations if self.weights.get(name) != 0]:
            raise ValueError(f"seen_durations has the types {names}, which need a weight of 0 in weights")
        if max(self.seen_durations.values(), default=0) > _MAX_SEEN_DURATION:
            raise ValueError(f"seen_durations must be at most 365d, got {self.seen_durations} in seconds")
        return self

    def get_seen_window(self) -> float:
        """Return the age up to which a starting server reads impressions from the log."""
        return max((duration + get_expiry_step(duration) for duration in self.seen_durations.values()), default=0.0)

    def get_lifetimes(self) -> dict[str, float]:
        """Return `lifetimes`, with 0 for each type that is not used."""
        return self.lifetimes | {name: 0.0 for name, weight in self.weights.items() if weight == 0}


class LogConfig(Section):
    retention: Duration | None = None
    """Acknowledgement age after which events before the newest graph's history window are deleted. Never if unset."""
    erasure_period: Duration = 14 * 86400.0
    """Time of one pass that erases deleted users' events from the log. A deletion waits for at most two passes."""
    commit_interval: Duration = 0.2
    """Time between a busy server's commits. Longer saves CPU and etcd writes, and delays acknowledgements."""
    merged_directory: LocalDirectory | None = None
    """Where a storage node keeps merged segments, which are most of the log. In node.data_directory if unset."""
    archive: str | None = None
    """An s3:// URL or an absolute directory that all nodes reach. Events that versions have read move there."""
    follow: str | None = None
    """URLs of another cluster's servers, separated by commas. A new cluster then copies its log, and refuses writes."""

    @field_validator("follow")
    @classmethod
    def _check_follow(cls, urls: str | None) -> str | None:
        if urls is not None and not all(re.fullmatch(r"https?://[^@?#\s]+", url.strip()) for url in urls.split(",")):
            raise ValueError("expected URLs such as https://host:8400, with the key in security.follow_api_key")
        return urls

    @field_validator("archive")
    @classmethod
    def _check_archive(cls, location: str | None) -> str | None:
        if location is not None and not re.match(r"s3://[^/]|/", location):
            raise ValueError("expected an s3:// URL or an absolute directory")
        return location
