"""The stored form of the network that rescores a request's best candidates."""

from typing import Annotated, Literal

from pydantic import Field

from coengage.config.base import Section

FEATURE_COUNT = 14  # Per candidate. retrieval/scoring/features.py defines the features and the contexts.
CONTEXT_COUNT = 4  # Per request.
HIDDEN_COUNT = 16
CANDIDATE_COUNT = 256  # Of a response's first tier.
MAX_WEIGHT = 100.0
# A candidate's score is the larger of its share of the weighted sums times this, and its probability in the network's
# softmax times the rest. So the network can't hide what its replay lacked, such as a sudden trend.
SUM_SHARE = 0.25

_Weights = tuple[Annotated[float, Field(ge=-MAX_WEIGHT, le=MAX_WEIGHT)], ...]
_CONTEXT_WEIGHT_COUNT = CONTEXT_COUNT * (FEATURE_COUNT + HIDDEN_COUNT)
_HIDDEN_WEIGHT_COUNT = FEATURE_COUNT * HIDDEN_COUNT


class FusionNetwork(Section):
    """A linear model plus one hidden ReLU layer. Its output is added to the binary logarithm of the weighted sum."""

    format_version: Literal[1] = 1
    # Of the users in the replay that it was fitted on. Item counts are multiplied by it.
    sample_share: float = Field(default=1.0, gt=0, le=1)
    # If the replay had too few targets that were newer than its version, the network must not demote such items.
    protects_new_items: bool = False
    # It rescores this many of the candidates. The others keep their share of the weighted sums times SUM_SHARE.
    depth: int = Field(default=CANDIDATE_COUNT, ge=1, le=CANDIDATE_COUNT)
    # By context: the linear weight of each feature, then the bias of each hidden unit.
    context_weights: _Weights = Field(
        default=(0.0,) * _CONTEXT_WEIGHT_COUNT, min_length=_CONTEXT_WEIGHT_COUNT, max_length=_CONTEXT_WEIGHT_COUNT
    )
    # By feature and hidden unit.
    hidden_weights: _Weights = Field(
        default=(0.0,) * _HIDDEN_WEIGHT_COUNT, min_length=_HIDDEN_WEIGHT_COUNT, max_length=_HIDDEN_WEIGHT_COUNT
    )
    output_weights: _Weights = Field(default=(0.0,) * HIDDEN_COUNT, min_length=HIDDEN_COUNT, max_length=HIDDEN_COUNT)
