"""Downloads a running build's finished serving files, so that its publication has less to wait for."""

import asyncio
import zlib
from collections.abc import Awaitable, Callable
from typing import NoReturn

import structlog

from coengage.core.errors import CoengageError
from coengage.etcd.client import EtcdClient
from coengage.etcd.poll_timing import get_aligned_delay
from coengage.publication.polling import IDLE_POLL_INTERVAL
from coengage.publication.store import list_partial_manifests, read_manifest
from coengage.roles.server.versions.files import VersionFiles

logger = structlog.get_logger(__name__)


class Prefetcher:
    """Only an optimization: publication verifies every file, and downloads what is missing."""

    def __init__(
        self,
        etcd: EtcdClient,
        files: VersionFiles,
        get_shard: Callable[[], int | None],
        release_standby: Callable[[], Awaitable[None]],
    ) -> None:
        self._etcd, self._files, self._get_shard = etcd, files, get_shard
        self._release_standby = release_standby
        self._build_ids: dict[str, str] = {}  # By the name of each partial manifest that was read.

    def get_build_ids(self) -> set[str]:
        """Return the builds whose files must be kept."""
        return set(self._build_ids.values())

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(get_aligned_delay(IDLE_POLL_INTERVAL))
            try:
                await self.fetch_new_files()
            except (CoengageError, OSError, ValueError, zlib.error) as error:  # Such as a partly written manifest.
                logger.debug("cannot prefetch files", cause=str(error))

    async def fetch_new_files(self) -> None:
        names = await list_partial_manifests(self._etcd)
        self._build_ids = {name: self._build_ids[name] for name in names & self._build_ids.keys()}
        if (shard := self._get_shard()) is None:
            return
        for name in names - self._build_ids.keys():
            manifest = await read_manifest(self._etcd, name)
            self._build_ids[name] = manifest.build_id
            if shard < manifest.shard_count:
                await self._release_standby()  # The downloads' page cache then reuses its memory.
                await self._files.fetch_files(manifest, shard, [])
