"""The error that marks all rows with one fault, so that a caller can skip them."""

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from coengage.core.errors import InvalidEventError
from coengage.events.id_text import describe_value


class InvalidRowsError(InvalidEventError):
    """Describes the first row that `is_invalid` marks. `summary` is the cause without that row's value."""

    is_invalid: NDArray[np.bool_]
    summary: str


def reject_rows(
    is_invalid: NDArray[np.bool_] | pa.Array,
    field: str,
    summary: str,
    values: pa.Array = None,
    advice: str = "",
    option_advice: str = "",
) -> None:
    """Raise InvalidRowsError if `is_invalid` marks any row. `values` is an Arrow array or a list."""
    if not isinstance(is_invalid, np.ndarray):
        is_invalid = is_invalid.fill_null(False).to_numpy(zero_copy_only=False)
    if is_invalid.any():
        row, cause = int(is_invalid.argmax()), summary
        if values is not None:
            cause += (
                f", got {describe_value(values[row].as_py() if isinstance(values[row], pa.Scalar) else values[row])}"
            )
        error = InvalidRowsError(row, field, f"{cause}; {advice}" if advice else cause, option_advice)
        error.is_invalid, error.summary = is_invalid, summary
        raise error
