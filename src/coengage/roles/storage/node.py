"""The storage role: an etcd member, and a file service for the log's segments."""

import asyncio
import gc
import sys

from coengage.config import Config
from coengage.etcd.client import EtcdClient
from coengage.etcd.membership import Registration
from coengage.log.segment import MERGED_DIRECTORY, WRITTEN_DIRECTORY
from coengage.roles.storage.disk_health import DiskMonitor
from coengage.roles.storage.etcd_member import EtcdMember
from coengage.roles.storage.local_files import StorageFileClient
from coengage.roles.storage.routes import add_log_routes
from coengage.transport.cluster_clock import ClockService
from coengage.transport.files.service import FileService


async def run_node(config: Config) -> None:
    sys.setswitchinterval(0.001)  # The relay waits this long for a merge's GIL after each system call.
    gc.freeze()
    merged_directory = config.log.merged_directory
    mounts = {MERGED_DIRECTORY: merged_directory / config.node.name} if merged_directory else {}
    service = FileService(config, config.node.data_directory / "files", mounts)
    # Unmerged segments, new or repaired, leave space for the merges that free the disk.
    service.store.extra_reserved_bytes[WRITTEN_DIRECTORY] = config.node.reserved_disk_mib << 20
    async with EtcdClient(config) as etcd, StorageFileClient(config, service.store) as files:
        member = EtcdMember(config, etcd)
        service.application.add_routes([*member.routes, ClockService().route])
        add_log_routes(service, config, etcd, files)
        async with service, asyncio.TaskGroup() as tasks:
            disk = DiskMonitor(service.store, config.node.data_directory)
            tasks.create_task(disk.run())
            tasks.create_task(member.run())
            await member.is_ready.wait()
            await Registration(etcd, config, "storage", disk.get_fault).run()
