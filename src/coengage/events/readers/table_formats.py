"""Recognition of the table formats, whose directories also hold deleted, overwritten and uncommitted rows."""

import re
from collections.abc import Collection

import msgspec

from coengage.core.errors import InvalidInputError
from coengage.events.readers.directory_tree import DirectoryTree, get_parent

DELTA, ICEBERG, _STREAMING_SINK = "Delta Lake", "Iceberg", "Spark Structured Streaming"
ICEBERG_METADATA_NAME = re.compile(r"v?(\d+)(-.*)?(\.gz)?\.metadata\.json(\.gz)?")
# A subdirectory of the table's root, and the name of a file in it.
_LOG_FILES = {
    DELTA: ("_delta_log", ".+"),
    ICEBERG: ("metadata", ICEBERG_METADATA_NAME.pattern),
    "Hudi": (".hoodie", ".+"),
    "Paimon": ("snapshot", r"snapshot-\d+"),
    _STREAMING_SINK: ("_spark_metadata", ".+"),
}
# These have their log in a database, so only a data file's path shows the format.
_DATA_PATHS = {
    "Hive ACID": re.compile(r"/(base_\d{7,}|(delete_)?delta_\d{7,}_\d{7,})\w*/[^/]+$"),
    "DuckLake": re.compile(r"/ducklake-[-0-9a-f]{36}[^/]*\.parquet$"),
}
_EXPORT_ADVICE = "export the table to Parquet, or pass it as an Arrow table in Python"
_DATABRICKS_TRANSACTION = re.compile(r"-tid-(\d+)-[^/]*$")


class _DatabricksCommit(msgspec.Struct):
    removed: list[str] = []


def detect_table_format(tree: DirectoryTree, root: str, names: Collection[str] = _LOG_FILES) -> str | None:
    """Return the first of the formats `names` whose log is in the directory `root`."""
    for name in names:
        subdirectory, pattern = _LOG_FILES[name]
        try:
            if any(re.fullmatch(pattern, entry.base_name) for entry in tree.list_children(f"{root}/{subdirectory}")):
                return name
        except OSError as error:  # The caller may lack the permission to list above the input.
            if not isinstance(error, PermissionError) and "ACCESS_DENIED" not in str(error):
                raise
    return None


def reject_table_files(tree: DirectoryTree, paths: Collection[str]) -> None:
    """Raise if any of the files `paths` is below the root of a table, at any depth."""
    visited_roots = set()
    for path in paths:
        root, is_parquet = get_parent(path), path.endswith(".parquet")
        name = next((name for name, pattern in _DATA_PATHS.items() if pattern.search(path)), None)
        while root and not name and (root, is_parquet) not in visited_roots:
            visited_roots.add((root, is_parquet))
            if not (name := detect_table_format(tree, root, _LOG_FILES if is_parquet else [_STREAMING_SINK])):
                root = get_parent(root)
        if name:
            advice = f"pass the table's directory, {root}" if name in (DELTA, ICEBERG) else _EXPORT_ADVICE
            cause = f"{path} is in a table of {name}, whose files also hold deleted rows or uncommitted ones"
            raise InvalidInputError(f"{cause}; {advice}")


def list_obsolete_files(tree: DirectoryTree, paths: Collection[str]) -> set[str]:
    """Return those of `paths` that Databricks has overwritten or never committed."""
    transactions = {path: match[1] for path in paths if (match := _DATABRICKS_TRANSACTION.search(path))}
    marker_paths, obsolete_paths = set(), set()
    for directory in set(map(get_parent, transactions)):
        for entry in tree.list_children(directory):
            marker_paths.add(entry.path)
            if entry.base_name.startswith("_committed_"):
                with tree.filesystem.open_input_file(entry.path) as file:
                    try:
                        commit = msgspec.json.decode(file.read(), type=_DatabricksCommit)
                    except msgspec.DecodeError as error:
                        raise InvalidInputError(f"{entry.path} is not a commit of Databricks: {error}") from error
                obsolete_paths |= {f"{directory}/{name}" for name in commit.removed}
    for path, transaction_id in transactions.items():
        started, committed = (f"{get_parent(path)}/_{state}_{transaction_id}" for state in ("started", "committed"))
        if started in marker_paths and committed not in marker_paths:
            obsolete_paths.add(path)
    return obsolete_paths
