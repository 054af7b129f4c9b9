"""The time until a log without an archive fills a storage disk or etcd's catalog."""

from collections.abc import Mapping
from dataclasses import dataclass

from coengage.log.maintenance.compaction_plan import MAX_MERGED_BYTES, MAX_OLD_SEGMENT_BYTES
from coengage.log.metadata.catalog import MAX_SEGMENT_COUNT, Catalog

_DAY_MS = 86_400_000
_AVERAGED_DAYS = 7
_MEAN_OLD_SEGMENT_BYTES = MAX_OLD_SEGMENT_BYTES - MAX_MERGED_BYTES // 2


@dataclass(frozen=True)
class LogGrowth:
    bytes_per_day: int
    decoded_bytes_per_day: int
    days_until_retention: int | None  # Then log.retention ends the growth.


@dataclass(frozen=True)
class LogForecast:
    days_until_full: float
    limit: str


def measure_growth(catalog: Catalog, now_ms: int, max_age: float | None) -> LogGrowth:
    """Average the last week, or the log's age in started days. `max_age` is the retention in seconds."""
    segments = [segment for segment in catalog.event_segments if segment.is_merged]
    age_days = max(now_ms - min((segment.acknowledged_at for segment in segments), default=now_ms), 0) // _DAY_MS
    day_count = min(age_days + 1, _AVERAGED_DAYS)
    recent_segments = [segment for segment in segments if segment.acknowledged_at > now_ms - day_count * _DAY_MS]
    return LogGrowth(
        sum(segment.size for segment in recent_segments) // day_count,
        sum(segment.decoded_size for segment in recent_segments) // day_count,
        None if max_age is None else max(int(1000 * max_age) // _DAY_MS + 1 - age_days, 0),
    )


def forecast_limit(growth: LogGrowth, segment_count: int, free_bytes: Mapping[str, int]) -> LogForecast | None:
    """Return the first limit that the log reaches, if any. `free_bytes` is by storage node name."""
    if not growth.bytes_per_day or not growth.decoded_bytes_per_day:
        return None
    days = {f"the disk of {name}": size / growth.bytes_per_day for name, size in free_bytes.items()}
    free_decoded_bytes = (MAX_SEGMENT_COUNT - segment_count) * _MEAN_OLD_SEGMENT_BYTES
    days[f"{MAX_SEGMENT_COUNT:,} segments"] = free_decoded_bytes / growth.decoded_bytes_per_day
    limit = min(days, key=days.__getitem__)
    if growth.days_until_retention is not None and days[limit] > growth.days_until_retention:
        return None
    return LogForecast(round(max(days[limit], 0.0), 1), limit)
