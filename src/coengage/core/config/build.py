"""The [build] section."""

from coengage.core.config.base import Duration, Section


class BuildConfig(Section):
    refresh_interval: Duration = 3600.0
    """Time between the log cuts of scheduled builds."""
    history_window: Duration | None = None
    """How far back a build reads, in acknowledgement time. Unlimited if unset."""
    seed: int = 0
    """Seed of all sampling and training."""
    encoder: str = "coengage.model.encoder:NeighborEncoder"
    """The encoder class, as "module:Class"."""
