"""Output files of commands, in a local directory or on S3."""

import contextlib
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

from pyarrow import fs

from coengage.core.errors import InvalidInputError
from coengage.events.readers.paths import resolve_location


def list_output_names(location: str) -> list[str]:
    """Return the names in the directory `location`, which may be absent."""
    filesystem, path = resolve_location(location)
    return [entry.base_name for entry in filesystem.get_file_info(fs.FileSelector(path, allow_not_found=True))]


@contextlib.contextmanager
def stage_output(location: str, *, is_file: bool = False) -> Iterator[Path]:
    """Yield an empty local directory, or with `is_file` a file's path. Move it to `location` unless the block raises.

    The parent of the yielded path is a temporary directory, in which the caller may keep other files.
    """
    filesystem, path = resolve_location(location)
    if filesystem.get_file_info(path).type == (fs.FileType.Directory if is_file else fs.FileType.File):
        raise InvalidInputError(f"{location} exists, and is not a {'file' if is_file else 'directory'}")
    local_directory = None
    if isinstance(filesystem, fs.LocalFileSystem):  # A rename is atomic, but only within one file system.
        local_directory = Path(path).parent if is_file else Path(path)
        local_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix=".coengage-", dir=local_directory) as temporary_directory:
        staged_path = Path(temporary_directory, "output")
        if not is_file:
            staged_path.mkdir()
        yield staged_path
        if local_directory is None:
            _upload_files(staged_path, filesystem, path)
        elif is_file:
            staged_path.replace(path)
        else:
            for entry in list(staged_path.iterdir()):
                entry.replace(local_directory / entry.name)


def _upload_files(source: Path, filesystem: fs.FileSystem, destination: str) -> None:
    """After a failure, delete the uploaded files, because readers would take them for a complete table."""
    with contextlib.ExitStack() as cleanup:
        for file in filter(Path.is_file, [source, *sorted(source.rglob("*"))]):
            key = (destination / file.relative_to(source)).as_posix()
            with file.open("rb") as content, filesystem.open_output_stream(key, compression=None) as stream:
                shutil.copyfileobj(content, stream)
            cleanup.callback(filesystem.delete_file, key)
        cleanup.pop_all()
