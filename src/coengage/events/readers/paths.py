"""Expansion of paths, directories, glob patterns and S3 URLs to files."""

import contextlib
import glob
import os
import re
import warnings
from collections import defaultdict, deque
from collections.abc import Iterable
from pathlib import Path
from typing import Any
from urllib.parse import unquote

from fsspec.implementations.arrow import ArrowFSWrapper
from pyarrow import fs

from coengage.core.errors import InvalidInputError
from coengage.events.readers.input_file import InputFile

# Athena, Hive, Redshift and Firehose write files without an extension. README and Makefile are not such files.
_EVENT_FILE_NAME = re.compile(
    r"(.*\.(?i:parquet|csv|tsv|jsonl?|ndjson|xlsx)|(?![A-Z][A-Za-z]*$)[^.]+)(?i:\.(gz|bz2|zst|lz4|xz|zip))?"
)
_TABLE_LOG = re.compile(r"/(_delta_log|\.hoodie|metadata/[^/]*\.metadata\.json)$")
_S3_URL = re.compile(r"(s3://[^/?]*)(.*?)(\?(?:region|scheme|endpoint_override|allow_\w+|tls_\w+)=.*)?", re.DOTALL)


class StrictFileSystem(ArrowFSWrapper):  # type: ignore[misc]
    """fsspec's `glob` takes a directory for empty if its listing raises OSError."""

    def ls(self, path: str, detail: bool = False, **options: Any) -> list[Any]:
        try:
            return super().ls(path, detail=detail, **options)
        except FileNotFoundError:
            return []
        except OSError as error:
            raise InvalidInputError(f"cannot list {path}: {error}") from error


def list_files(location: str | os.PathLike[str]) -> list[InputFile]:
    filesystem, path = resolve_location(os.fspath(location))
    matches = [filesystem.get_file_info(path)]
    is_single_file = matches[0].is_file
    if matches[0].type == fs.FileType.NotFound:
        matches = filesystem.get_file_info(StrictFileSystem(filesystem).glob(path)) if glob.has_magic(path) else []
        matches = [match for match in matches if not is_hidden(match.path, path)]
    if not matches:
        raise InvalidInputError("no such file or directory")
    directories = [match.path for match in matches if match.type == fs.FileType.Directory]
    children = [
        child for name in directories for child in filesystem.get_file_info(fs.FileSelector(name, recursive=True))
    ]
    if isinstance(filesystem, fs.LocalFileSystem):
        _reject_dangling_links(path, [*matches, *children])
    visible = [child for child in children if child.is_file and not is_hidden(child.path, path)]
    entries = [*matches, *(child for child in visible if _EVENT_FILE_NAME.fullmatch(child.base_name))]
    sizes = {entry.path: entry.size for entry in entries if entry.is_file}
    for entry in [*children, *list_table_logs(filesystem, sizes)]:
        if entry.type != fs.FileType.NotFound and _TABLE_LOG.search(entry.path):
            cause = f"{entry.path} marks a Delta Lake, Iceberg or Hudi table, whose files also hold deleted rows"
            if not is_single_file:  # The caller may have taken single files from the table's log.
                raise InvalidInputError(f"{cause}; export the table to Parquet, or pass it as an Arrow table in Python")
            warnings.warn(f"{cause}; pass only its current files", stacklevel=1)
    if not sizes:
        raise InvalidInputError("expected a regular file, or a directory of Parquet, CSV, TSV, JSON or .xlsx files")
    if skipped_names := [child.base_name for child in visible if child.path not in sizes]:
        warnings.warn(f"{path}: skipped the files {skipped_names!s:.300}; pass them by name to read them", stacklevel=1)
    is_relative = isinstance(filesystem, fs.LocalFileSystem) and not Path(location).expanduser().is_absolute()
    working_directory = str(Path.cwd()) if is_relative else ""
    return [InputFile(filesystem, name, sizes[name], working_directory) for name in sort_paths(sizes)]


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


def _reject_dangling_links(requested_path: str, entries: Iterable[fs.FileInfo]) -> None:
    """Arrow's listings omit a link whose target is absent, such as a file on a disk that is not mounted."""
    directories = [Path(entry.path) for entry in entries if entry.type == fs.FileType.Directory]
    paths = [path for directory in directories for path in directory.iterdir() if _EVENT_FILE_NAME.fullmatch(path.name)]
    for path in [*paths, *map(Path, glob.glob(requested_path, recursive=True))]:  # noqa: PTH207
        if path.is_symlink() and not is_hidden(str(path), requested_path) and not path.exists():
            raise InvalidInputError(f"{path} is a link to {path.readlink()}, which does not exist")


def resolve_location(location: str) -> tuple[fs.FileSystem, str]:
    if url := _S3_URL.fullmatch(location):  # `from_uri` would decode each % of the key, and split it at a ?.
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
    return any(part.startswith(("_", ".")) for part in set(path.split("/")) - set(requested_path.split("/")))


def list_table_logs(filesystem: fs.FileSystem, paths: Iterable[str]) -> list[fs.FileInfo]:
    """Look for a transaction log above Parquet files, since a pattern or a partition's directory doesn't list it."""
    entries = []
    for root in {re.sub(r"(/[^/]+=[^/]*)*/[^/]*$", "", path) for path in paths if path.endswith(".parquet")}:
        with contextlib.suppress(OSError):  # The caller may lack the permission to list `root`.
            entries += filesystem.get_file_info([f"{root}/_delta_log", f"{root}/.hoodie"])
            if root.endswith("/data"):
                entries += filesystem.get_file_info(fs.FileSelector(f"{root.removesuffix('/data')}/metadata"))
    return entries
