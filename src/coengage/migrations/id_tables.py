"""Converts the ID tables of format versions 2 to 6.

Their cell holds an encoded ID, or a zero header and the 48-bit distance to an encoded ID after the last cell. `shape`
starts with the cell size. An item's row of `codes` has its cluster and, from version 4, its degree.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from coengage.core.array_file import Arrays
from coengage.core.rows import Rows, compute_offsets
from coengage.index.encoded_ids import ESCAPE_FLAG, ID_HEADER_SIZE
from coengage.index.encoders import encode_id_table, encode_item_codes
from coengage.index.formats import NO_INDEX


def _decode_cells(cells: NDArray[np.uint8], cell_size: int, row_count: int) -> Rows:
    first_words = cells[: cell_size * row_count].view(np.int64)[:: cell_size // 8]
    starts = cell_size * np.arange(row_count) + np.where(first_words & 0xFFFF == 0, first_words >> 16, 0)
    lengths = (cells[starts] + 256 * cells[starts + 1].astype(np.int64)) % ESCAPE_FLAG
    offsets = compute_offsets(lengths)
    return Rows(offsets, cells[np.arange(offsets[-1]) + np.repeat(starts + ID_HEADER_SIZE - offsets[:-1], lengths)])


def convert_id_tables(arrays: dict[str, NDArray[Any]], common: Arrays) -> None:
    for name in ("item_ids", "user_ids"):
        if f"{name}.cells" in arrays:
            codes, cell_size = arrays[f"{name}.codes"], int(arrays.pop(f"{name}.shape")[0])
            table = {**encode_id_table(_decode_cells(arrays[f"{name}.cells"], cell_size, len(codes)))}
            if name == "item_ids":
                degrees = codes[:, 1] if codes.shape[1] > 1 else np.full(len(codes), NO_INDEX, np.uint32)
                table |= encode_item_codes(codes[:, 0], degrees)
            arrays |= {f"{name}.{key}": array for key, array in table.items()}
