"""Reads a local build's codes as `coengage export` writes them."""

import pyarrow.parquet as pq

from coengage.build.export import GraphExport


def read_user_codes(directory, manifest):
    """Return each user's first-level and second-level code, by ID."""
    export = GraphExport(manifest, directory, 0)
    for partition in range(export.partition_count):
        export.write_partition("codes", partition, directory)
    rows = pq.read_table(directory / "codes").to_pylist()
    return {row["id"]: (row["first_level"], row["second_level"]) for row in rows if row["type"] == "user"}
