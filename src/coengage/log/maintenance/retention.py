"""The rule of log.retention."""

from collections.abc import Sequence

from coengage.config import Config
from coengage.config.build import EPOCHS_PER_WINDOW
from coengage.log.reader import Window
from coengage.log.segment import Segment
from coengage.transport.cluster_clock import ClusterClock


def get_max_age(config: Config) -> float | None:
    """Return the seconds after which events are deleted, or None if they stay."""
    retention, history_window = config.log.retention, config.build.history_window
    if retention is None or history_window is None:
        return None
    return max(retention, history_window * (1 + 1 / EPOCHS_PER_WINDOW), config.serving.pool_window)


async def select_expired_segments(
    config: Config, clock: ClusterClock, segments: Sequence[Segment], retained_offset: int
) -> list[Segment]:
    """Return the event `segments` that are past retention, and that no build or replay from `retained_offset` reads."""
    if (max_age := get_max_age(config)) is None:
        return []
    window = Window(retained_offset, (await clock.read_time()).expiry_ms - max_age * 1000)
    retained = set(window.select_segments(segments))
    return [segment for segment in segments if segment not in retained]
