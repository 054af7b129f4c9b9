"""A storage node's merges and verifications of segments, which the controller requests."""

import asyncio
import errno

from coengage.config import Config
from coengage.core.files import compute_file_checksum
from coengage.core.tasks import map_concurrently
from coengage.etcd.client import EtcdClient
from coengage.log.archive.bundle import read_index
from coengage.log.archive.state import check_upload
from coengage.log.archive.store import Archive
from coengage.log.format.segment import Segment
from coengage.log.maintenance.merge import MergeRequest, is_merge_needed, merge_segments
from coengage.log.metadata.epoch import get_name_revision
from coengage.log.write.quorum import QuorumUploader
from coengage.transport.files.client import CopyError, FileClient
from coengage.transport.files.store import FileStore

_CONCURRENT_VERIFICATIONS = 2


class MergeService:
    def __init__(self, config: Config, etcd: EtcdClient, files: FileClient, store: FileStore) -> None:
        self._storage_nodes, self._etcd, self._files, self._store = config.cluster.storage_nodes, etcd, files, store
        self.archive = Archive(config)
        # A large merged segment must not count toward the backlog at which commits skip a node.
        self.uploader = QuorumUploader(files)

    async def run_merge(self, request: MergeRequest) -> Segment | None:
        archive = self.archive
        with archive.running_writes.track_write(request.name):
            if request.skip_damaged and request.inputs[0].is_archived:  # Without its mount, an archive lacks all files.
                await archive.check_owner(await self._etcd.read_cluster_id())
            if not await is_merge_needed(self._files, self._storage_nodes, request, archive):
                return None
            segment, blocks = await merge_segments(self._files, self._storage_nodes, request, archive)
            if request.retained_window and segment.row_count == request.inputs[0].row_count:
                return None
            if segment.is_archived:
                await check_upload(archive, self._etcd, int(get_name_revision(segment.name)))
                await archive.write_file(segment.name, await asyncio.to_thread(b"".join, blocks), segment.checksum)
            else:
                await self._etcd.refresh_storage_set()  # The controller has started the epoch.
                await self.uploader.upload_file(segment.get_file(self._storage_nodes), blocks)
        return segment

    async def verify_segments(self, segments: list[Segment]) -> list[str]:
        """Return the names of those that are missing or damaged, on this node's disk or in the archive."""
        results = await map_concurrently(self._is_intact, segments, _CONCURRENT_VERIFICATIONS)
        if any(segment.is_archived for segment in segments):
            await self.archive.check_owner(await self._etcd.read_cluster_id())
        return [segment.name for segment, is_intact in zip(segments, results, strict=True) if not is_intact]

    async def _is_intact(self, segment: Segment) -> bool:
        try:
            if segment.is_bundle:
                await read_index(self.archive, segment.name)
            elif segment.is_archived:
                await self.archive.read_file(segment.name, segment.checksum, segment.size)
            else:
                path = self._store.get_path(segment.name)
                return await asyncio.to_thread(compute_file_checksum, path) == segment.checksum
        except (CopyError, FileNotFoundError):
            return False
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            return False
        return True
