"""A storage node's histories that await their salvage, and the segment files that must be kept for it."""

import asyncio
import contextlib
from pathlib import Path
from typing import NoReturn

import msgspec
import structlog

from coengage.config import Config
from coengage.core.errors import CoengageError
from coengage.core.files import write_atomically
from coengage.etcd.client import EtcdClient
from coengage.etcd.shared_keys import PUBLICATION_KEY, SALVAGED_PUBLICATIONS_PREFIX
from coengage.log.catalog import read_catalog
from coengage.log.epoch import get_name_revision
from coengage.log.segment import WRITTEN_DIRECTORY
from coengage.log.write.quorum import QuorumUploader
from coengage.roles.storage.etcd_forks import Fork, ForkRegistry, ForkReport, unite_forks
from coengage.roles.storage.salvage import History, Salvage
from coengage.transport.files.client import FileClient
from coengage.transport.files.store import FileStore

_RETRY_INTERVAL = 2.0

logger = structlog.get_logger(__name__)


class SalvageQueue:
    def __init__(self, config: Config, store: FileStore) -> None:
        self._config, self._store = config, store
        self._directory = config.node.data_directory / "salvage"
        self._histories: dict[Path, History] = {}
        for path in self._directory.glob("*.history"):
            try:
                self._histories[path] = msgspec.msgpack.decode(path.read_bytes(), type=History)
            except (ValueError, msgspec.DecodeError) as error:
                logger.error("cannot read a saved history", path=str(path), error=str(error))

    def has_histories(self) -> bool:
        return bool(self._histories)

    async def save_history(self, isolated_member: EtcdClient, shared_offset: int) -> None:
        catalog, publication = await read_catalog(isolated_member), await isolated_member.get(PUBLICATION_KEY)
        history = History(1, shared_offset, catalog, publication.value if publication else None)
        path = self._directory / f"{history.end_time_ms}-{catalog.revision}.history"
        await asyncio.to_thread(write_atomically, path, [msgspec.msgpack.encode(history)])
        self._histories[path] = history

    async def run(self, etcd: EtcdClient, files: FileClient) -> NoReturn:
        uploader = QuorumUploader(files)
        try:
            while True:
                for path, history in list(self._histories.items()):
                    await self._finish_salvage(etcd, path, Salvage(self._config, etcd, files, uploader, history))
                await asyncio.sleep(_RETRY_INTERVAL)
        finally:
            await uploader.close()

    async def select_deletable(self, registry: ForkRegistry, names: list[str]) -> list[str]:
        """Return the `names` that no salvage may need. Garbage collection knows only the cluster's catalog."""
        reports = await registry.collect_reports()
        forks = unite_forks(reports)
        if registry.select_missed(forks):
            return []
        kept_names = {segment.name for history in self._histories.values() for segment in history.catalog.segments}
        if open_revisions := [fork.revision for fork in forks if not _is_resolved(fork, reports)]:
            kept_names.update(name for name in names if self._precedes_fork(name, min(open_revisions), registry.path))
        return [name for name in names if name not in kept_names]

    def _precedes_fork(self, name: str, revision: int, forks_path: Path) -> bool:
        """Return whether the file was recent at the fork. An absent node may have its descriptor, but no copy."""
        with contextlib.suppress(FileNotFoundError):
            if name.startswith(WRITTEN_DIRECTORY) or get_name_revision(name) >= f"{revision:012d}":
                return self._store.get_path(name).stat().st_mtime <= forks_path.stat().st_mtime
        return False

    async def _finish_salvage(self, etcd: EtcdClient, path: Path, salvage: Salvage) -> None:
        while path.exists():
            try:
                if publication := self._histories[path].publication:
                    await etcd.put(SALVAGED_PUBLICATIONS_PREFIX + path.stem, publication)
                await salvage.append_missing_rows()
                path.unlink(missing_ok=True)
            except (CoengageError, OSError) as error:
                logger.warning("cannot finish the salvage", path=str(path), error=str(error))
                await asyncio.sleep(_RETRY_INTERVAL)
            else:
                logger.warning("salvaged the commits that the cluster lacked", row_count=salvage.row_count)
        del self._histories[path]


def _is_resolved(fork: Fork, reports: dict[int, ForkReport]) -> bool:
    absent_reports = [reports.get(index, ForkReport()) for index in fork.absent_indexes]
    return all(fork in report.forks and not report.is_salvaging for report in absent_reports)
