"""The [build] section."""

from typing import Any

from pydantic import ByteSize, Field

from coengage.config.base import Duration, Section

EPOCHS_PER_WINDOW = 32  # The start of the history window moves in steps of this fraction of its length.

_DEFAULT_ENCODER = "coengage.model.encoder:NeighborEncoder"


class BuildConfig(Section):
    refresh_interval: Duration = 3600.0
    """Time between the log cuts of scheduled builds. At most half of `freshness_deadline` applies."""
    history_window: Duration | None = None
    """How far back a build reads, in acknowledgement time. Unlimited if unset."""
    event_budget: int | None = Field(default=None, ge=1)
    """Most distinct events in a graph. If unset, it follows the users and the cluster's resources. See history.md."""
    seed: int = Field(default=0, ge=0, lt=1 << 63)
    """Seed of all sampling and training."""
    encoder: str = _DEFAULT_ENCODER
    """The encoder class, as "module:Class"."""
    encoder_options: dict[str, Any] = Field(default={})
    """A table that a custom encoder receives as `options`."""
    record_count: int | None = Field(default=None, ge=1, le=1 << 30)
    """Edges that the encoder trains on. If unset, one per 40 nodes and at least 300,000, within `task_memory`."""
    task_memory: ByteSize = Field(default=ByteSize(2 << 30), ge=1 << 20)
    """Memory that one build task may use, such as "2GiB". A worker runs one task per thread."""
    # Set 0 if nobody exports: workers then need a sixth less disk space. See journal/decisions/build/single-copies.md.
    exportable_versions: int = Field(default=2, ge=0, le=2)
    """Versions whose export files workers keep. With 1, a publication or rollback breaks exports; 0 disables them."""
    freshness_deadline: Duration = 4 * 3600.0
    """Time within which a saved event must reach a published version. A build that would miss it gets lower budgets."""
    quality_gate: bool = True
    """Whether a scheduled graph that is far from the served one is held back. See bad-data.md."""

    @property
    def has_custom_encoder(self) -> bool:
        return self.encoder != _DEFAULT_ENCODER or bool(self.encoder_options)
