"""The directory of a backup or of the archive, on a file system or on S3. Methods block."""

import contextlib
import errno
import re
from pathlib import Path

import pyarrow as pa
from pyarrow import fs

from coengage.core.directory_owner import OWNER_FILE_NAME
from coengage.core.errors import CoengageError, InvalidInputError
from coengage.core.files import write_atomically
from coengage.core.rows import Buffer

_ACCESS_DENIED = "ACCESS_DENIED"


class Location:
    def __init__(self, location: str) -> None:
        if location.startswith("s3://"):
            option = f"{'&' if '?' in location else '?'}allow_delayed_open=true"  # A small file takes one request.
            try:
                self._filesystem, self.directory = fs.FileSystem.from_uri(location + option)
            except pa.ArrowInvalid as error:
                raise InvalidInputError(f"invalid S3 URL: {error}") from error
        elif re.match(r"\w+://", location):
            raise InvalidInputError(f"expected a directory or an s3:// URL, got {location!r}")
        else:
            self._filesystem, self.directory = fs.LocalFileSystem(), str(Path(location).absolute())

    def list_entries(self, subdirectory: str = "") -> list[fs.FileInfo]:
        directory = f"{self.directory}/{subdirectory}" if subdirectory else self.directory
        return self._filesystem.get_file_info(fs.FileSelector(directory, allow_not_found=True))

    def list_files(self) -> list[str]:
        return [entry.base_name for entry in self.list_entries() if entry.is_file]

    def write_file(self, name: str, content: Buffer) -> None:
        if isinstance(self._filesystem, fs.LocalFileSystem):
            try:
                write_atomically(Path(self.directory, name), [content])
            except FileNotFoundError as error:
                raise CoengageError(f"another backup or program removed {name} while it was written") from error
        else:
            with self._filesystem.open_output_stream(f"{self.directory}/{name}") as stream:
                stream.write(content)

    def read_range(self, name: str, start: int = 0, end: int | None = None) -> bytes:
        try:
            with self._filesystem.open_input_file(f"{self.directory}/{name}") as stream:
                end = stream.size() if end is None else min(end, stream.size())
                return stream.read_at(end - start, start) if start < end else b""
        except OSError as error:  # PyArrow raises FileNotFoundError only if S3 answers the opening request with 404.
            if not isinstance(error, FileNotFoundError) and self._is_absent(name, error):
                raise FileNotFoundError(f"{name} is absent: {error}") from error
            raise

    def _is_absent(self, name: str, error: OSError) -> bool:
        """Without the permission to list, S3 denies access to an absent key. A readable owner file tells that apart."""
        if _ACCESS_DENIED not in str(error):
            is_read = "GetObject" in str(error)
            return is_read and self._filesystem.get_file_info(f"{self.directory}/{name}").type == fs.FileType.NotFound
        try:
            self.list_entries(name)
        except OSError as listing_error:
            return (
                _ACCESS_DENIED in str(listing_error)
                and name != OWNER_FILE_NAME
                and bool(self.read_file(OWNER_FILE_NAME))
            )
        return False

    def read_file(self, name: str) -> bytes:
        """Return the content. A file that is missing or has a bad sector is empty, so it fails its checksum."""
        try:
            return self.read_range(name)
        except OSError as error:
            if isinstance(error, FileNotFoundError) or error.errno == errno.EIO:
                return b""
            raise

    def delete_file(self, name: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            self._filesystem.delete_file(f"{self.directory}/{name}")

    def delete_directory(self, name: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            self._filesystem.delete_dir(f"{self.directory}/{name}")
