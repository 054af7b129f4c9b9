"""A storage node's routes for its health and recovery, and the rule that only a voter's copies count."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from coengage.config import Config
from coengage.core.errors import InvalidInputError, UnavailableError
from coengage.core.identity import process_membership
from coengage.core.tasks import wait_for_event
from coengage.etcd.client import DAMAGE_REPORT_PATH
from coengage.log.maintenance.merge import load_merge_kernels
from coengage.log.metadata.status import StorageHealth
from coengage.log.relay.channel import APPEND_PATH
from coengage.roles.storage.etcd_disk import EtcdDisk
from coengage.roles.storage.etcd_member import EtcdMember
from coengage.roles.storage.segment_repair import SegmentRepairer

_CATCH_UP_WAIT = 1.0  # A node that lacks nothing catches up within this time of a quorum's return.


class HealthRoutes:
    def __init__(self, config: Config, disk: EtcdDisk, member: EtcdMember, repairer: SegmentRepairer) -> None:
        self._config, self._disk = config, disk
        self._name, self._member, self._repairer = config.node.name, member, repairer
        # A restart waits for the default executor, and a first compilation takes minutes.
        self._kernel_load = asyncio.get_running_loop().run_in_executor(ThreadPoolExecutor(1), load_merge_kernels)

    def add_routes(self, application: web.Application) -> None:
        @web.middleware
        async def check_readiness(request: web.Request, handler: Handler) -> web.StreamResponse:
            if request.path == APPEND_PATH:  # A commit would wait for the kernels, so servers use the other relays.
                await asyncio.wait([self._kernel_load])
            if request.method == "PUT" and not self._disk.keeps_log(self._config.node.address):
                raise UnavailableError(f"{self._name} is not in the storage set")
            response = await handler(request)
            if request.method == "PUT":
                await self.check_copy_counts()
            return response

        application.middlewares.append(check_readiness)
        application.add_routes(
            [
                web.get("/v1/health", self._serve_health),
                web.post("/v1/recovery", self._give_up_nodes),
                web.post(DAMAGE_REPORT_PATH, self._receive_damage_report),
            ]
        )

    async def check_copy_counts(self) -> None:
        """Raise UnavailableError unless the copy that this node has just saved counts toward a majority."""
        supervisor = self._member.supervisor
        conditions = self._repairer.has_caught_up, supervisor.is_serving
        for condition in conditions:
            if not (condition.is_set() or supervisor.damage):
                await wait_for_event(condition, _CATCH_UP_WAIT / len(conditions))
        if supervisor.damage:
            raise UnavailableError(f"{self._name} is damaged: {supervisor.damage}")
        if not (all(condition.is_set() for condition in conditions) and self._member.is_voter()):
            raise UnavailableError(f"{self._name} has not caught up")

    async def _serve_health(self, _: web.Request) -> web.Response:
        member, repairer = self._member, self._repairer
        log, missing_count = repairer.get_measurement()
        pending_step: str | None
        if not self._disk.keeps_log(self._config.node.address):
            pending_step = "is not in the storage set"
        elif member.supervisor.damage:
            pending_step = member.supervisor.damage
        elif member.supervisor.is_serving.is_set() and repairer.has_caught_up.is_set():
            last_step = None if self._kernel_load.done() else "loading kernels"
            pending_step = last_step if member.supervisor.is_responsive else "etcd does not answer"
        elif missing_count and not repairer.has_caught_up.is_set():
            pending_step = ": ".join(filter(None, [f"copying {missing_count} segments", repairer.last_error]))
        else:
            pending_step = member.wait_reason or "catching up"
        original_id = process_membership.original_id
        health = StorageHealth(
            self._name,
            pending_step,
            member.describe_outage(),
            log,
            missing_count,
            repairer.free_bytes,
            unrestorable_names=repairer.get_unrestorable_names(),
            copy_ids={original_id: process_membership.identity.cluster_id} if original_id else {},
            storage_set=self._config.cluster.storage_nodes.current,
        )
        return web.Response(body=msgspec.msgpack.encode(health))

    async def _give_up_nodes(self, request: web.Request) -> web.Response:
        try:
            await self._member.give_up_nodes(msgspec.msgpack.decode(await request.read(), type=list[str]))
        except InvalidInputError as refusal:
            return web.Response(body=msgspec.msgpack.encode(str(refusal)))
        return web.Response(body=msgspec.msgpack.encode(None))

    async def _receive_damage_report(self, _: web.Request) -> web.Response:
        self._member.supervisor.is_damage_reported.set()
        return web.Response()
