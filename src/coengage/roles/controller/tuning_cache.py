"""Lets consecutive builds of a similar log share one tuning, which is most of a small build's time."""

from dataclasses import dataclass

from coengage.config.ranking import RankingConfig

MAX_AGE_MS = 86_400_000
MAX_SIZE_CHANGE = 0.1


@dataclass(frozen=True)
class CachedTuning:
    """The ranking that a build chose, with the size and time of its log cut."""

    ranking: RankingConfig
    row_count: int
    cut_time_ms: int

    def get_ranking(self, row_count: int, cut_time_ms: int) -> RankingConfig | None:
        """Return the ranking with tuning off, or None if a cut of this size and time must be tuned again."""
        has_similar_size = abs(row_count - self.row_count) <= MAX_SIZE_CHANGE * self.row_count
        if has_similar_size and abs(cut_time_ms - self.cut_time_ms) < MAX_AGE_MS:
            return self.ranking.model_copy(update={"tune": False})
        return None
