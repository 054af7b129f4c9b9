"""Cached directory listings. On S3, each is a request, so a tree is listed at once and siblings concurrently."""

import fnmatch
import glob
import itertools
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from pyarrow import fs

_CONCURRENT_LISTINGS = 16


def get_parent(path: str) -> str:
    return path.rpartition("/")[0]


class DirectoryTree:
    """An entry of the type NotFound is a link to an absent file."""

    def __init__(self, filesystem: fs.FileSystem) -> None:
        self.filesystem = filesystem
        self.is_local = isinstance(filesystem, fs.LocalFileSystem)
        self._children: dict[str, dict[str, fs.FileInfo]] = {}

    def list_children(self, directory: str) -> list[fs.FileInfo]:
        """Return [] if `directory` is absent."""
        if directory not in self._children and self._may_be_directory(directory):
            self._read_entries(directory, is_recursive=False)
        return list(self._children.get(directory, {}).values())

    def list_descendants(self, directories: Iterable[str]) -> list[fs.FileInfo]:
        with ThreadPoolExecutor(_CONCURRENT_LISTINGS) as pool:
            return list(itertools.chain.from_iterable(pool.map(self._read_entries, directories)))

    def match_pattern(self, pattern: str) -> list[fs.FileInfo]:
        """List only the directories that can hold a match. `**` matches any number of directories."""
        segments = pattern.split("/")
        start = next(index for index, segment in enumerate(segments) if glob.has_magic(segment))
        matches = [fs.FileInfo("/".join(segments[:start]), fs.FileType.Directory)]
        for segment in segments[start:]:
            directories = [match for match in matches if match.type == fs.FileType.Directory]
            paths = [directory.path for directory in directories]
            if segment == "**":
                matches = directories + self.list_descendants(paths)
            elif segment == "..":
                matches = [fs.FileInfo(f"{path}/..", fs.FileType.Directory) for path in paths]
            else:
                with ThreadPoolExecutor(_CONCURRENT_LISTINGS) as pool:
                    children = itertools.chain.from_iterable(pool.map(self.list_children, paths))
                matches = [child for child in children if fnmatch.fnmatchcase(child.base_name, segment)]
        return matches

    def _may_be_directory(self, path: str) -> bool:
        if self.is_local:
            return Path(path or "/").is_dir()
        siblings = self._children.get(get_parent(path))
        return siblings is None or (path in siblings and not siblings[path].is_file)

    def _read_entries(self, directory: str, is_recursive: bool = True) -> list[fs.FileInfo]:
        selector = fs.FileSelector(directory or "/", allow_not_found=True, recursive=is_recursive)
        # On S3, an empty object may mark the directory of the same name, which then replaces it.
        listing = sorted(self.filesystem.get_file_info(selector), key=lambda entry: not entry.is_file)
        entries = {entry.path: entry for entry in listing}
        directories = [directory, *(path for path, entry in entries.items() if is_recursive and not entry.is_file)]
        if self.is_local:  # Arrow omits a link whose target is absent, such as a file on a disk that is not mounted.
            paths = (path for parent in map(Path, directories) if parent.is_dir() for path in parent.iterdir())
            links = (str(path) for path in paths if str(path) not in entries and path.is_symlink())
            entries |= {path: fs.FileInfo(path, fs.FileType.NotFound) for path in links}
        children: dict[str, dict[str, fs.FileInfo]] = {path: {} for path in directories}
        for path, entry in entries.items():
            children.setdefault(get_parent(path), {})[path] = entry
        self._children |= children
        return list(entries.values())
