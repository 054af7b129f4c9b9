"""Many users' recommendations as an Arrow table with one row per candidate."""

from collections.abc import Iterable, Sequence
from itertools import chain

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.results import Recommendations

_ID_TYPE = pa.dictionary(pa.int32(), pa.string())
_RESPONSE_TYPES = {"version": pa.int64(), "stale": pa.bool_(), "pool_degraded": pa.bool_()}
RECOMMENDATION_SCHEMA = pa.schema(
    {"user_id": _ID_TYPE, "rank": pa.int16(), "item_id": _ID_TYPE, "score": pa.float32(), "sources": pa.uint8()}
    | _RESPONSE_TYPES
)
CHUNK_ROW_COUNT = 1_000_000  # The candidates that are ranked and converted at a time.


def create_table(
    user_ids: Sequence[str],
    lengths: NDArray[np.int64],
    item_ids: pa.DictionaryArray,
    scores: NDArray[np.float32],
    sources: NDArray[np.uint8],
    responses: Sequence[Recommendations] = (),
    is_degraded: bool = False,
) -> pa.Table:
    """The next `lengths[i]` elements of `item_ids`, `scores` and `sources` belong to `user_ids[i]`, best first.

    Their version and flags are those of `responses[i]`. Without `responses`, they are 0, false and `is_degraded`.
    """
    user_rows = np.repeat(np.arange(len(user_ids)), lengths)
    ranks = np.arange(1, len(user_rows) + 1) - (np.cumsum(lengths) - lengths)[user_rows]
    users = pa.array(user_ids, pa.string()).dictionary_encode().take(user_rows)
    columns = [users, ranks.astype(np.int16), item_ids, scores, sources]
    for name, column_type in _RESPONSE_TYPES.items():
        default = is_degraded and name == "pool_degraded"
        values = [getattr(response, name) for response in responses] or np.full(len(user_ids), default, np.int8)
        columns.append(pa.array(values).cast(column_type).take(user_rows))
    return pa.table(columns, schema=RECOMMENDATION_SCHEMA)


def convert_results(user_ids: Sequence[str], results: Sequence[Recommendations]) -> pa.Table:
    return create_table(
        user_ids,
        np.array([len(result.items) for result in results], np.int64),
        pa.array([item_id for result in results for item_id in result.items], pa.string()).dictionary_encode(),
        np.fromiter(chain.from_iterable(result.scores for result in results), np.float32),
        np.fromiter(chain.from_iterable(result.sources for result in results), np.uint8),
        results,
    )


def concatenate_tables(tables: Iterable[pa.Table]) -> pa.Table:
    return pa.concat_tables(list(tables) or [RECOMMENDATION_SCHEMA.empty_table()])
