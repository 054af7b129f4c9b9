"""The [ranking] section. A build tunes values that the configuration leaves unset."""

from typing import Annotated, Any

from pydantic import ConfigDict, Field, field_validator, model_validator

from coengage.config.base import Duration, Section
from coengage.config.fusion import FusionNetwork

_Share = Annotated[float, Field(ge=0, le=1)]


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
    seed_age_exponent: float = Field(default=0.0, ge=0, le=2)
    """A seed item is divided by the time since its engagement, in units of 10 minutes, to this power."""
    entry_budget: int = Field(default=2048, ge=256, le=32768)
    """Neighbor list entries that one request reads, over all its seed items."""
    item_queue_weight: float = Field(default=0.2, ge=0)
    """Fusion weight of what followed the user's newest items in live traffic, relative to the graph's U2I2I."""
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
    trending_shares: tuple[_Share, _Share, _Share, _Share] = (0.6, 0.25, 0.15, 0.0)
    """Relative weights in the trending list of the counts with half-lives of 15 minutes, 4 hours, 3 and 30 days."""
    trending_min_users: int = Field(default=2, ge=1)
    """Users that an item needs to be in the trending list."""
    head_limit: float = Field(default=1.0, ge=0, le=1)
    """Share of a response of any count that the top 1% of items (at most 8,192) may take. It is not tuned."""
    soft_head_limit: float = Field(default=1.0, ge=0, le=1)
    """The same as a share of 200 results. Further top items get the lowest score. Tuned unless `head_limit` is set."""
    similar_popularity_exponent: float = Field(default=0.7, ge=0, le=2)
    """Replaces `popularity_exponent` for similar items, and applies to their degree plus 50. It is not tuned."""
    learn_fusion: bool = True
    """Whether tuning may fit `fusion`. It never does if you set a fusion weight."""
    fusion: FusionNetwork | None = None
    """The network that rescores up to 256 candidates. Tuning fits it, and keeps it only if it raises recall."""

    @field_validator("trending_shares")
    @classmethod
    def _check_shares(cls, shares: tuple[float, ...]) -> tuple[float, ...]:
        if not any(shares):
            raise ValueError("expected at least one share above 0")
        return shares


class StoredRanking(RankingConfig):
    """A manifest's configured and tuned values. It ignores the keys of a later release."""

    model_config = ConfigDict(extra="ignore")

    @model_validator(mode="before")
    @classmethod
    def _convert_config(cls, value: Any) -> Any:
        if isinstance(value, dict) and "soft_head_limit" not in value:  # Up to release 0.5.0, `head_limit` was soft.
            return value | {"head_limit": 1.0, "soft_head_limit": value.get("head_limit", 1.0)}
        return value.model_dump() if isinstance(value, RankingConfig) else value
