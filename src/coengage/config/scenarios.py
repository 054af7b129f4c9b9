"""The [scenarios.NAME] sections."""

from typing import Annotated, Literal

from pydantic import ConfigDict, Field

from coengage.config.base import Section

MAX_SCENARIO_COUNT = 255
_Factor = Annotated[float, Field(ge=0, le=1000)]


class ScenarioConfig(Section):
    """Its other keys are request options, which `parse_scenarios` validates."""

    model_config = ConfigDict(extra="allow")

    source_weights: dict[Literal["u2i2i", "u2u2i", "fallback"], _Factor] = Field(default={})
    """Factors of the tuned weights of `u2i2i`, `u2u2i` and `fallback`. Each is 1 by default."""


ScenarioConfigs = Annotated[
    dict[Annotated[str, Field(min_length=1)], ScenarioConfig], Field(max_length=MAX_SCENARIO_COUNT)
]
