"""Groups a table's row files by their holders, so that a read costs Python time per group instead of per file."""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coengage.core.files import FileReference
from coengage.core.rows import compute_offsets
from coengage.graph.sorting import Integers
from coengage.transport.files.store import RowQuery, encode_listing


class GroupRequest(NamedTuple):
    addresses: tuple[str, ...]
    query: RowQuery
    size: float  # An estimate of the response's bytes.


class FileGroups:
    def __init__(self, files: Sequence[FileReference]) -> None:
        indexes = defaultdict(list)
        for index, file in enumerate(files):
            indexes[tuple(sorted(file.addresses))].append(index)
        groups = {addresses: [files[index] for index in group] for addresses, group in indexes.items()}
        self._groups = [(addresses, encode_listing(group)) for addresses, group in groups.items()]
        self._mean_file_size = sum(file.size for file in files) / max(len(files), 1)
        self._order = np.array([index for group in indexes.values() for index in group], np.int64)
        self._starts = compute_offsets(list(map(len, groups.values())))

    def split_request(self, row_counts: Integers, rows: Integers) -> tuple[list[GroupRequest], NDArray[np.int64]]:
        """Return the nonempty requests, and the position of each of `rows` in their concatenated results."""
        counts = row_counts[self._order].astype(np.uint32)
        offsets, shifts = compute_offsets(counts), -compute_offsets(row_counts)[:-1]
        shifts[self._order] += offsets[:-1]
        positions, grouped_rows = np.arange(len(rows)) + shifts.repeat(row_counts), np.empty(len(rows), np.uint32)
        grouped_rows[positions] = rows
        # A shuffle's file has a row for each file. Other tables are read up to about their last rows.
        row_size = self._mean_file_size / max(int(grouped_rows.max(initial=0)) + 1, len(counts))
        requests, row_starts = [], offsets[self._starts]
        for index in np.flatnonzero(np.diff(row_starts)).tolist():
            addresses, listing = self._groups[index]
            group_counts = counts.data[self._starts[index] : self._starts[index + 1]]
            group_rows = grouped_rows.data[row_starts[index] : row_starts[index + 1]]
            query = RowQuery(listing, group_counts, group_rows)
            requests.append(GroupRequest(addresses, query, row_size * len(group_rows)))
        return requests, positions
