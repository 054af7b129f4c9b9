"""Looks up a value for each event by its type."""

from collections.abc import Collection, Mapping

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray


def map_event_types(events: pa.Table, values: Mapping[str, int], default: int = 0) -> NDArray[np.int64]:
    types = events["event_type"].combine_chunks()
    type_values = np.array([values.get(name, default) for name in types.dictionary.to_pylist()], np.int64)
    return type_values[types.indices.to_numpy()]


def match_event_types(events: pa.Table, names: Collection[str]) -> NDArray[np.bool_]:
    return map_event_types(events, dict.fromkeys(names, 1)) != 0


def remove_event_types(events: pa.Table, names: Collection[str]) -> pa.Table:
    if not names or not (is_match := match_event_types(events, names)).any():
        return events
    return events.filter(~is_match)
