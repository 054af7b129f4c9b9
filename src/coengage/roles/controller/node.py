"""The controller role: it leads, or waits to."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from functools import partial

import structlog

from coengage.build.executors.dask_scheduler import start_scheduler
from coengage.config import Config
from coengage.core.aggregates import StoredAggregates
from coengage.core.errors import UnavailableError
from coengage.core.tasks import run_isolated
from coengage.etcd.client import EtcdClient
from coengage.etcd.membership import Registration, list_nodes
from coengage.follow.follower import run_follower
from coengage.follow.link import PrimaryLink
from coengage.log.maintenance.schedule import run_maintenance
from coengage.roles.controller.build_runner import BuildRunner
from coengage.roles.controller.graph_file_monitor import GraphFileMonitor
from coengage.roles.controller.job_scheduler import JobScheduler
from coengage.roles.controller.leadership import RENEWAL_INTERVAL, Leadership, LeadershipLostError, acquire_leadership
from coengage.roles.controller.published_window import read_published_aggregates
from coengage.roles.controller.retraction_check import is_cut_retracted
from coengage.roles.controller.switch_driver import SwitchDriver
from coengage.transport.addresses import bind_port
from coengage.transport.cluster_clock import ClusterClock
from coengage.transport.files.client import FileClient
from coengage.transport.peer_transport import PeerTransport
from coengage.transport.security import resolve_bind_address

REELECTION_DELAY = 3 * RENEWAL_INTERVAL  # After a term. A standby polls once per RENEWAL_INTERVAL.

logger = structlog.get_logger(__name__)


async def run_node(config: Config) -> None:
    async with (
        _accept_probes(config),
        EtcdClient(config) as etcd,
        FileClient(config) as files,
        asyncio.TaskGroup() as tasks,
    ):
        registration = Registration(etcd, config, "controller")
        tasks.create_task(registration.run())
        await registration.is_registered.wait()
        was_leader = False
        while True:
            try:
                if was_leader and len(await list_nodes(etcd, "controller")) > 1:
                    await asyncio.sleep(REELECTION_DELAY)
                was_leader = False
                async with acquire_leadership(etcd, config.node.name, ClusterClock(config, files)) as leadership:
                    logger.info("leadership acquired")
                    was_leader = True
                    await run_isolated(_run_term(config, leadership, files))
            except* (LeadershipLostError, UnavailableError) as errors:
                logger.warning("not leading", cause=repr(errors.exceptions[0]))
            await asyncio.sleep(RENEWAL_INTERVAL)


@contextlib.asynccontextmanager
async def _accept_probes(config: Config) -> AsyncIterator[None]:
    """Complete the handshakes of `probe_unconfirmed_nodes`, as the file service of every other role does."""
    listener = bind_port(resolve_bind_address(config), config.node.port)
    with contextlib.closing(await PeerTransport(config).listen(asyncio.Protocol, listener)):
        yield


async def _run_term(config: Config, leadership: Leadership, files: FileClient) -> None:
    check_cut = partial(is_cut_retracted, config, leadership.etcd, files)
    switch_driver = SwitchDriver(leadership, ClusterClock(config, files), check_cut)

    def get_retained_offset() -> int:
        graphs = switch_driver.get_published_graphs() if switch_driver.history_complete else []
        return min((graph.log_offset for graph in graphs), default=0)

    def get_version() -> int:
        return current.version if (current := switch_driver.publication.current) else 0

    async def read_newest_aggregates() -> StoredAggregates | None:
        return await read_published_aggregates(leadership.etcd, switch_driver.get_published_graphs())

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(leadership.renew_lease())
        tasks.create_task(switch_driver.run())
        tasks.create_task(run_follower(config, leadership.etcd, files, PrimaryLink(config), get_version))
        tasks.create_task(
            run_maintenance(
                config,
                leadership.etcd,
                files,
                leadership.leader_condition,
                get_retained_offset,
                read_newest_aggregates,
                GraphFileMonitor(leadership.etcd, files, switch_driver.get_kept_graphs).has_graphs_before,
            )
        )
        async with start_scheduler(config, leadership.etcd, files) as scheduler:
            runner = BuildRunner(config, leadership, scheduler, switch_driver)
            await JobScheduler(config, leadership, switch_driver, runner).run()
