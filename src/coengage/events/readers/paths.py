"""Expansion of paths, directories, glob patterns and S3 URLs to inputs that can be read independently."""

import glob
import importlib.util
import os
import re
import warnings
from collections import defaultdict, deque
from collections.abc import Iterable, Sequence
from pathlib import Path
from urllib.parse import unquote

from pyarrow import fs

from coengage.core.errors import InvalidInputError
from coengage.events.readers.directory_tree import DirectoryTree, get_parent
from coengage.events.readers.input_file import InputFile, StoredInput, TablePart
from coengage.events.readers.table_formats import (
    DELTA,
    ICEBERG,
    ICEBERG_METADATA_NAME,
    detect_table_format,
    list_obsolete_files,
    reject_table_files,
)

# Athena, Hive, Redshift and Firehose write files without an extension. README and Makefile are not such files.
_EVENT_FILE_NAME = re.compile(
    r"(.*\.(?i:parquet|csv|tsv|jsonl?|ndjson|xlsx|c\d{3,})|(?![A-Z][A-Za-z]*$)[^.]+)"
    r"(?i:\.(gz|bz2|zst|lz4|xz|zip|snappy|deflate|lzo))?"
)
_HIDDEN_NAME = re.compile(r"\..*|_[^=]*", re.DOTALL)  # As in Spark, `_day=1` is a partition.
S3_URL = re.compile(r"(s3://[^/?]*)(.*?)(\?(?:region|scheme|endpoint_override|allow_\w+|tls_\w+)=.*)?", re.DOTALL)
_TABLE_LIBRARIES = {DELTA: ("deltalake", "delta"), ICEBERG: ("pyiceberg", "iceberg")}  # The module and its extra.


def list_files(location: str | os.PathLike[str], trees: dict[str, DirectoryTree] | None = None) -> list[StoredInput]:
    """Return the picklable inputs at `location`. Calls that share `trees` list each directory once."""
    filesystem, path = resolve_location(os.fspath(location))
    url = S3_URL.fullmatch(os.fspath(location))
    query = (url[3] or "")[1:] if url else ""
    tree = ({} if trees is None else trees).setdefault(f"{filesystem.type_name}?{query}", DirectoryTree(filesystem))
    matches = _find_matches(tree, path)
    directories = {match.path for match in matches if match.type == fs.FileType.Directory}
    descendants = tree.list_descendants(name for name in directories if get_parent(name) not in directories)
    if (parts := _list_table_parts(tree, matches, query)) is not None:
        return [*parts]
    visible = [
        entry for entry in descendants if entry.type != fs.FileType.Directory and not is_hidden(entry.path, path)
    ]
    entries = [*matches, *(entry for entry in visible if _EVENT_FILE_NAME.fullmatch(entry.base_name))]
    for link in (Path(entry.path) for entry in entries if entry.type == fs.FileType.NotFound):
        raise InvalidInputError(f"{link} is a link to {link.readlink()}, which does not exist")
    files = {entry.path: entry for entry in entries if entry.is_file}
    reject_table_files(tree, files)
    if not files:
        raise InvalidInputError("expected a regular file, or a directory of Parquet, CSV, TSV, JSON or .xlsx files")
    if skipped_names := [entry.base_name for entry in visible if entry.path not in files]:
        warnings.warn(f"{path}: skipped the files {skipped_names!s:.300}; pass them by name to read them", stacklevel=1)
    is_relative = tree.is_local and not Path(location).expanduser().is_absolute()
    working_directory = str(Path.cwd()) if is_relative else ""
    paths = sort_paths(files.keys() - list_obsolete_files(tree, files))
    return [
        InputFile(name, files[name].size, str(files[name].mtime_ns), filesystem, working_directory) for name in paths
    ]


def _find_matches(tree: DirectoryTree, path: str) -> list[fs.FileInfo]:
    entry = tree.filesystem.get_file_info(path)
    if entry.is_file and not entry.size and tree.list_children(path):  # On S3, an empty object may mark a directory.
        return [fs.FileInfo(path, fs.FileType.Directory)]
    if entry.type != fs.FileType.NotFound:
        return [entry]
    matches = tree.match_pattern(path) if glob.has_magic(path) else []
    if not (matches := [match for match in matches if not is_hidden(match.path, path)]):
        raise InvalidInputError("no such file or directory")
    return matches


def _list_table_parts(tree: DirectoryTree, matches: list[fs.FileInfo], query: str) -> Sequence[TablePart] | None:
    """Return None unless the only match is a table of Delta Lake or Iceberg, or a metadata file of Iceberg."""
    entry, *others = matches
    if others:
        return None
    if entry.is_file:
        table_format = ICEBERG if ICEBERG_METADATA_NAME.fullmatch(entry.base_name) else None
    else:
        table_format = detect_table_format(tree, entry.path, _TABLE_LIBRARIES)
    if not table_format:
        return None
    module, extra = _TABLE_LIBRARIES[table_format]
    if not importlib.util.find_spec(module):
        advice = f"run `pip install '.[{extra}]'` in coengage's source tree"
        raise InvalidInputError(f"a table of {table_format} needs the {extra} extra: {advice}")
    if table_format == DELTA:
        from coengage.events.readers.delta import list_delta_parts

        return list_delta_parts(tree.filesystem, entry.path, query)
    from coengage.events.readers.iceberg import find_current_metadata, list_iceberg_parts

    return list_iceberg_parts(tree.filesystem, entry.path if entry.is_file else find_current_metadata(tree, entry.path))


def sort_paths(paths: Iterable[str]) -> list[str]:
    """Compare numbers by value, so that an item's row in part-10 replaces that in part-2.

    Paths whose words have equal widths keep their text order: the digits of a ULID or a hexadecimal counter are no
    numbers by themselves. They are if a label separates them in each path, as in day9part10 and day10part1.
    """
    layouts = {path: re.sub("[0-9A-Za-z]", "x", path) for path in sorted(paths)}
    paths_by_layout: defaultdict[str, deque[str]] = defaultdict(deque)
    for path, layout in layouts.items():
        paths_by_layout[layout].append(path)
    for layout, group in paths_by_layout.items():
        template, *others = {re.sub(r"\d+", "0", path) for path in group}
        if not others and re.search(r"(?i)0[a-f]*[g-z][a-z]*0", template):
            paths_by_layout[layout] = deque(sorted(group, key=_pad_numbers))
    return [paths_by_layout[layouts[path]].popleft() for path in sorted(layouts, key=_pad_numbers)]


def _pad_numbers(path: str) -> str:
    return re.sub(r"\d+", lambda digits: digits[0].zfill(32), path)


def resolve_location(location: str) -> tuple[fs.FileSystem, str]:
    if url := S3_URL.fullmatch(location):  # `from_uri` would decode each % of the key, and split it at a ?.
        filesystem, bucket = fs.FileSystem.from_uri(url[1] + (url[3] or ""))
        path = bucket + url[2].rstrip("/")
        is_encoded = (
            "%" in path and not glob.has_magic(path) and filesystem.get_file_info(path).type == fs.FileType.NotFound
        )
        return filesystem, unquote(path) if is_encoded else path
    if not location or re.match(r"\w+://", location):
        raise InvalidInputError("expected a local path or an s3:// URL")
    return fs.LocalFileSystem(), str(Path(location).expanduser().absolute())


def is_hidden(path: str, requested_path: str) -> bool:
    """Recognize metadata and uncommitted output, such as `_SUCCESS` and `_temporary/`, unless the caller named it."""
    return any(map(_HIDDEN_NAME.fullmatch, set(path.split("/")) - set(requested_path.split("/"))))
