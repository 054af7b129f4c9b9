"""The etcd keys that mark the directories to which workers write an import.

Imports commit bundles while the Archiver works, so they can't use ArchiveState, whose every change rejects all others.
A mark precedes its directory's first file. Uploads and the commit require it, and the collector skips the directory.
"""

import secrets
from typing import NamedTuple

from coengage.etcd.client import Compare, EtcdClient, Put, Range
from coengage.log.archive.store import Archive
from coengage.log.format.segment import IMPORT_PREFIX
from coengage.log.metadata.epoch import CommitRejectedError

IMPORT_MARKS_PREFIX = "/log/import-marks-v1/"  # + directory, with an empty value.


class ImportMark(NamedTuple):
    directory: str
    create_revision: int = 0
    mod_revision: int = 0  # The commit rewrites the mark, so that it can't follow the Archiver's check for a bundle.

    @property
    def key(self) -> str:
        return IMPORT_MARKS_PREFIX + self.directory

    @property
    def unchanged_condition(self) -> Compare:
        return Compare(self.key, "mod_revision", "==", self.mod_revision)


def generate_import_directory() -> str:
    return IMPORT_PREFIX + secrets.token_hex(8)


async def create_import_mark(etcd: EtcdClient, directory: str) -> ImportMark:
    mark = ImportMark(directory)
    result = await etcd.txn([mark.unchanged_condition], [Put(mark.key, b"")], [Range(mark.key)], idempotent=True)
    revision = result.revision if result.succeeded else result.ranges[0].items[0].mod_revision
    return ImportMark(directory, revision, revision)


async def read_import_marks(etcd: EtcdClient) -> list[ImportMark]:
    items = (await etcd.range(IMPORT_MARKS_PREFIX, prefix=True)).items
    return [
        ImportMark(item.key.removeprefix(IMPORT_MARKS_PREFIX), item.create_revision, item.mod_revision)
        for item in items
    ]


async def check_import_upload(archive: Archive, etcd: EtcdClient, mark: ImportMark) -> None:
    """Like `check_upload`: the caller lists the upload in `archive.running_writes` first."""
    await archive.check_owner(await etcd.read_cluster_id())
    if (item := await etcd.get(mark.key)) is None or item.mod_revision != mark.mod_revision:
        raise CommitRejectedError(f"the controller has abandoned the import into {mark.directory}")
