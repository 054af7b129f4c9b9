"""The schema and the limits of item attributes."""

import re

import pyarrow as pa
import pyarrow.compute as pc

MAX_ATTRIBUTE_COUNT = 32
MAX_NAME_BYTES = 64
MAX_VALUE_COUNT = 256  # Of one item and attribute. A value has the length limit of an ID.
NO_ATTRIBUTE = ""  # The name in a row that only registers its item.

# A row replaces the item's values of one attribute, and an empty list removes them. A row's values are distinct.
ATTRIBUTE_SCHEMA = pa.schema({"item_id": pa.string(), "attribute": pa.string(), "values": pa.list_(pa.string())})


def list_used_names(rows: pa.Table) -> set[str]:
    """Return the names that have a value in `rows` (ATTRIBUTE_SCHEMA)."""
    return set(rows["attribute"].filter(pc.greater(pc.list_value_length(rows["values"]), 0)).unique().to_pylist())


def normalize_name(name: str) -> str:
    """Names that differ only in case or separators have the same result."""
    return re.sub("[ _-]", "", name.casefold())
