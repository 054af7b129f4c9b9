"""A verified copy of serving files that no other process can change."""

import contextlib
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

from coengage.core.errors import CorruptFileError
from coengage.core.files import FileReference, compute_checksum
from coengage.index.shard_files import compute_image_offsets


def read_verified_file(directory: Path, file: FileReference) -> bytes:
    content = (directory / file.name).read_bytes()
    if len(content) != file.size or compute_checksum([content]) != file.checksum:
        raise CorruptFileError(f"{directory} has no file {file.name} with checksum {file.checksum}")
    return content


@contextlib.contextmanager
def create_private_image(files: Sequence[FileReference], directory: Path) -> Iterator[Path]:
    """Yield the path of an image of `files`. It is then unlinked, and exists for as long as it is mapped."""
    offsets = compute_image_offsets(files)
    with tempfile.NamedTemporaryFile(prefix="coengage-") as image:
        image.truncate(offsets[-1])
        for file, offset in zip(files, offsets, strict=False):
            image.seek(offset)
            image.write(read_verified_file(directory, file))
        image.flush()
        yield Path(image.name)
