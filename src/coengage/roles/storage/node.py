"""The storage role: an etcd member, and a file service for the log's segments."""

import asyncio
import gc
import sys

from coengage.config import Config
from coengage.core.files import TEMPORARY_SUFFIX
from coengage.core.heap import trim_heap_periodically
from coengage.etcd.client import EtcdClient
from coengage.etcd.membership import Registration
from coengage.log.format.segment import MERGED_DIRECTORY, WRITTEN_DIRECTORY
from coengage.log.maintenance.leaderless import run_leaderless_merges
from coengage.log.metadata.status import MERGED_DISK_FAULT
from coengage.migrations.storage_directory import check_salvage, remove_obsolete_files
from coengage.publication.store import LEADER_KEY
from coengage.roles.storage.etcd_admin import EtcdAdmin
from coengage.roles.storage.etcd_disk import EtcdDisk
from coengage.roles.storage.etcd_member import EtcdMember
from coengage.roles.storage.health_routes import HealthRoutes
from coengage.roles.storage.local_files import StorageFileClient
from coengage.roles.storage.outside_node import OutsideNode
from coengage.roles.storage.peers import StoragePeers
from coengage.roles.storage.routes import add_log_routes
from coengage.roles.storage.segment_repair import SegmentRepairer
from coengage.roles.storage.set_changes import SetChanger
from coengage.transport.cluster_clock import ClockService, ClusterClock
from coengage.transport.files.disk_health import DiskMonitor
from coengage.transport.files.service import FileService


async def run_node(config: Config) -> None:
    sys.setswitchinterval(0.001)  # The relay waits this long for a merge's GIL after each system call.
    gc.freeze()
    check_salvage(config.node.data_directory)
    merged_directory = config.log.merged_directory
    mounts = {MERGED_DIRECTORY: merged_directory / config.node.name} if merged_directory else {}
    service = FileService(config, config.node.data_directory / "files", mounts)
    # Unmerged segments, new or repaired, leave space for the merges that free the disk.
    service.store.extra_reserved_bytes[WRITTEN_DIRECTORY] = config.node.reserved_disk_mib << 20
    disk = EtcdDisk(config)
    async with (
        EtcdClient(config) as etcd,
        StorageFileClient(config, service.store) as files,
        StoragePeers(config, disk) as peers,
        EtcdAdmin(config, disk, peers) as admin,
    ):
        repairer = SegmentRepairer(config, etcd, files, service.store, disk.is_voter, disk.list_leaving_addresses)
        member = EtcdMember(config, disk, peers, admin, repairer)
        health_routes = HealthRoutes(config, disk, member, repairer)
        health_routes.add_routes(service.application)
        files.check_own_copy = health_routes.check_copy_counts
        clock = ClusterClock(config, files)
        changer = SetChanger(config, disk, peers, admin, etcd, files)
        outside_node = OutsideNode(config, disk, peers, admin, etcd, service.store)
        service.application.add_routes([peers.route, changer.route, ClockService(clock).route])
        add_log_routes(service, config, etcd, files, clock)
        disk_monitor = DiskMonitor(
            config.node.data_directory,
            lambda: service.store.get_free_bytes(WRITTEN_DIRECTORY),
            stall_timeout=10,
            sync=True,
        )
        merged_disk_monitor = DiskMonitor(
            service.store.get_path(MERGED_DIRECTORY),
            lambda: service.store.get_free_bytes(MERGED_DIRECTORY),
            stall_timeout=10,
            sync=True,
            probe_name=f"disk-probe{TEMPORARY_SUFFIX}",  # Listings omit it.
        )

        def get_disk_fault() -> str | None:
            merged_fault = merged_disk_monitor.get_fault()
            return disk_monitor.get_fault() or (merged_fault and MERGED_DISK_FAULT + merged_fault)

        async with service, asyncio.TaskGroup() as tasks:
            await outside_node.wait_until_admitted()
            tasks.create_task(outside_node.restart_after_removal())
            tasks.create_task(changer.run())
            if merged_directory:
                tasks.create_task(merged_disk_monitor.run())
            for work in (disk_monitor.run(), repairer.run(), member.run(), clock.run(), trim_heap_periodically()):
                tasks.create_task(work)
            await member.supervisor.is_serving.wait()
            await repairer.has_caught_up.wait()
            remove_obsolete_files(disk.directory)
            tasks.create_task(run_leaderless_merges(config, etcd, files, LEADER_KEY))
            await Registration(etcd, config, "storage", get_disk_fault).run()
