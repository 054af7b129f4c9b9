"""Types that the configuration sections share."""

import re
from pathlib import Path
from typing import Annotated

from pydantic import AfterValidator, BaseModel, BeforeValidator, ConfigDict, Field, PlainSerializer

from coengage.core.errors import parse_local_path

_SECONDS_PER_UNIT = {"ms": 0.001, "s": 1, "m": 60, "h": 3600, "d": 86400}


def parse_duration(value: object) -> float:
    """Return the seconds in a duration such as "90s" or "6h"."""
    match = re.fullmatch(r"(\d+(?:\.\d+)?) ?(ms|s|m|h|d)", str(value))
    if match is None:
        raise ValueError(f'expected a duration with unit ms, s, m, h or d, such as "90s", got {value!r}')
    return float(match[1]) * _SECONDS_PER_UNIT[match[2]]


# A string in files and constructors; the attribute holds seconds.
Duration = Annotated[
    float, BeforeValidator(parse_duration), Field(gt=0), PlainSerializer(lambda seconds: f"{seconds:f}s")
]
LocalDirectory = Annotated[Path, AfterValidator(parse_local_path)]


class Section(BaseModel):
    model_config = ConfigDict(extra="forbid", frozen=True, allow_inf_nan=False, use_attribute_docstrings=True)
