"""A lagging server's read waits for probes only if there is a peer to probe."""

import asyncio

import pytest

from coengage.config import Config
from coengage.core.errors import UnavailableError
from coengage.roles.server.reads import failover


async def test_sole_server_does_not_wait_for_the_next_probes(monkeypatch):
    monkeypatch.setattr(failover, "_MIN_RECHECK_INTERVAL", 3600)
    forwarder = failover.ReadForwarder(Config())
    async with forwarder._session, asyncio.timeout(10):
        for _ in range(2):
            with pytest.raises(UnavailableError, match="no other server"):
                await forwarder._choose_url()
