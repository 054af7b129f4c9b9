"""A worker's route that copies a part of the aggregates to or from the archive's checkpoint."""

import asyncio

import msgspec
from aiohttp import web

from coengage.core.array_file import map_file
from coengage.etcd.client import EtcdClient
from coengage.log.archive.checkpoint import TRANSFER_PATH, TransferRequest
from coengage.log.archive.state import check_upload
from coengage.log.archive.store import Archive
from coengage.transport.files.service import FileService


def add_checkpoint_route(service: FileService, archive: Archive, etcd: EtcdClient) -> None:
    async def transfer_file(http_request: web.Request) -> web.Response:
        request = msgspec.msgpack.decode(await http_request.read(), type=TransferRequest)
        name, checksum = request.file.name, request.file.checksum
        if request.is_upload:
            with archive.running_writes.track_write(request.archived_name):
                await check_upload(archive, etcd, request.state_revision)
                await archive.write_file(request.archived_name, map_file(service.store.get_path(name)), checksum)
        else:
            await archive.check_owner(await etcd.read_cluster_id())
            content = await archive.read_file(request.archived_name, checksum, request.file.size)
            await asyncio.to_thread(service.store.write, name, [content], sync=False)
        return web.Response()

    service.application.add_routes([web.post(TRANSFER_PATH, transfer_file), archive.running_writes.route])
