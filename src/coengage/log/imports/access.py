"""Which files a caller may have the workers read. An API key alone must not expose the workers' own files.

Outside S3, the caller shows that it can read each file, by a hash of the file's start. On S3, the workers' credentials
decide, and those go only to an endpoint that the operator has configured.
"""

import hashlib
from collections.abc import Iterable, Sequence
from pathlib import Path

from coengage.core.errors import InvalidInputError
from coengage.events.readers.input_file import StoredInput
from coengage.events.readers.paths import S3_URL

_SAMPLE_BYTES = 64 << 10


def is_on_s3(paths: Sequence[str]) -> bool:
    return all(map(S3_URL.fullmatch, paths))


def check_paths(paths: Sequence[str], archive: str) -> None:
    if not is_on_s3(paths) and not all(Path(path).is_absolute() for path in paths):
        raise InvalidInputError("an import on workers needs either only absolute paths, or only s3:// URLs")
    archive_url = S3_URL.fullmatch(archive)
    urls = list(filter(None, map(S3_URL.fullmatch, paths)))
    if len({url[3] for url in urls}) > 1:
        raise InvalidInputError("all s3:// URLs of an import on workers must have the same parameters")
    for url in urls:
        if "@" in url[1] or url[3] not in (None, archive_url and archive_url[3]):
            raise InvalidInputError(
                "an s3:// URL for the workers can't have keys, or other parameters than log.archive: "
                "set AWS_ACCESS_KEY_ID, AWS_REGION, AWS_ENDPOINT_URL and so on in the workers' environment"
            )


def hash_sample(source: StoredInput) -> bytes:
    """Return a hash of the start of each local file of `source`."""
    digest = hashlib.sha256()
    for path in sorted(source.get_data_paths()):
        with Path(path).open("rb") as file:
            digest.update(file.read(_SAMPLE_BYTES))
    return digest.digest()


def compute_access_digest(sample_hashes: Iterable[bytes]) -> str:
    return hashlib.sha256(b"".join(sorted(sample_hashes))).hexdigest()
