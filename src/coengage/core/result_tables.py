"""Many users' recommendations as an Arrow table with one row per candidate."""

from collections.abc import Iterable, Sequence
from itertools import chain

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.results import Recommendations

_ID_TYPE = pa.dictionary(pa.int32(), pa.string())
RECOMMENDATION_SCHEMA = pa.schema(
    {"user_id": _ID_TYPE, "rank": pa.int16(), "item_id": _ID_TYPE, "score": pa.float32(), "sources": pa.uint8()}
)
CHUNK_ROW_COUNT = 1_000_000  # The candidates that are ranked and converted at a time.


def create_table(
    user_ids: Sequence[str],
    lengths: NDArray[np.int64],
    item_ids: pa.DictionaryArray,
    scores: NDArray[np.float32],
    sources: NDArray[np.uint8],
) -> pa.Table:
    """The next `lengths[i]` elements of `item_ids`, `scores` and `sources` belong to `user_ids[i]`, best first."""
    user_rows = np.repeat(np.arange(len(user_ids)), lengths)
    ranks = np.arange(1, len(user_rows) + 1) - (np.cumsum(lengths) - lengths)[user_rows]
    users = pa.array(user_ids, pa.string()).dictionary_encode().take(user_rows)
    return pa.table([users, ranks.astype(np.int16), item_ids, scores, sources], schema=RECOMMENDATION_SCHEMA)


def convert_results(user_ids: Sequence[str], results: Sequence[Recommendations]) -> pa.Table:
    return create_table(
        user_ids,
        np.array([len(result.items) for result in results], np.int64),
        pa.array([item_id for result in results for item_id in result.items], pa.string()).dictionary_encode(),
        np.fromiter(chain.from_iterable(result.scores for result in results), np.float32),
        np.fromiter(chain.from_iterable(result.sources for result in results), np.uint8),
    )


def concatenate_tables(tables: Iterable[pa.Table]) -> pa.Table:
    return pa.concat_tables(list(tables) or [RECOMMENDATION_SCHEMA.empty_table()])
