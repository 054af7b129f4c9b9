"""The [ranking] section. A build tunes values that the configuration leaves unset."""

from pydantic import Field

from coengage.config.base import Duration, Section


class RankingConfig(Section):
    tune: bool = True
    """Whether a build chooses the unset values on a validation sample of its log."""
    user_exponent: float = Field(default=0.5, ge=0, le=2)
    """A common user's contribution to an I-I edge is divided by that user's degree to this power."""
    popularity_exponent: float = Field(default=0.3, ge=0, le=2)
    """An I-I edge is divided by its target item's degree to this power."""
    edge_exponent: float = Field(default=1.4, gt=0, le=3)
    """I-I weights are raised to this power. Above 1, the heaviest edges dominate."""
    proximity_exponent: float = Field(default=0.25, ge=0, le=2)
    """A co-engagement is divided by the distance of its two items in the user's history to this power."""
    backward_weight: float = Field(default=0.5, ge=0.01, le=1)
    """Weight of a co-engagement whose target item was engaged with before its source item."""
    half_life: Duration | None = None
    """Half-life of an engagement's weight. No decay if unset."""
    restart_probability: float = Field(default=0.5, gt=0, lt=1)
    """Restart probability of Personalized PageRank."""
    seed_recency_exponent: float = Field(default=0.5, ge=0)
    """A seed item is divided by its recency rank to this power. Equal timestamps share a rank."""
    entry_budget: int = Field(default=2048, ge=256, le=32768)
    """Neighbor list entries that one request reads, over all its seed items."""
    cluster_weight: float = Field(default=0.15, gt=0)
    """Fusion weight of the cluster's top items at build time, relative to U2I2I."""
    pool_weight: float = Field(default=0.08, gt=0)
    """Fusion weight of the cluster's live queue, relative to U2I2I."""
    popular_weight: float = Field(default=0.0, ge=0)
    """Fusion weight of the popular list. At 0 it only fills short responses."""
    seed_rank_limit: int = Field(default=32, ge=1, le=256)
    """Items up to this recency rank are seeds."""
    probe_weight: float = Field(default=0.5, ge=0, le=1)
    """Weight of a neighboring cluster's live entries, which fill a short queue."""
    trending_weight: float = Field(default=0.1, ge=0)
    """Fusion weight of the trending list. At 0 it only fills short responses."""
    head_limit: float = Field(default=1.0, ge=0, le=1)
    """Share of a response that the top 1% of items (at most 8,192) may take. Further ones rank last."""
