"""Runs a server's ingest process as a member of the same cluster as the main process."""

import asyncio
from typing import NoReturn

from coengage.core.identity import process_membership
from coengage.core.tasks import start_task
from coengage.roles.server.processes.control_channel import ControlChannel
from coengage.roles.server.processes.request_process import ProcessSettings
from coengage.roles.server.processes.supervisor import ProcessSupervisor


class IngestSupervisor:
    def __init__(self, settings: ProcessSettings, connector_descriptor: int) -> None:
        self._arguments = settings.config, settings.node_state.metrics_path, connector_descriptor
        self._supervisor = ProcessSupervisor("ingest", [connector_descriptor])
        self.has_started = asyncio.Event()

    def get_fault(self) -> str | None:
        return "the ingest process does not answer" if self._supervisor.is_late() else None

    async def run(self) -> NoReturn:
        await self._supervisor.run(dict, lambda channel: asyncio.create_task(self._initialize_process(channel)))

    async def _initialize_process(self, channel: ControlChannel) -> None:
        await channel.call("start_serving", *self._arguments)
        self.has_started.set()
        start_task(self._share_membership(channel))

    async def _share_membership(self, channel: ControlChannel) -> None:
        await process_membership.wait_until_joined()
        if await channel.call("run_membership", process_membership.identity):
            process_membership.is_restart_requested.set()
