"""Settings that the Dask scheduler and its workers share."""

import logging
import time
from typing import Any

import dask.config
import distributed.batched
from distributed import Security
from tornado.ioloop import IOLoop

from coengage.config import Config
from coengage.transport.security import get_tls_files, resolve_bind_address

SCHEDULER_KEY = "/build/v1/scheduler"  # Holds the address of the leading controller's scheduler.
SPARE_THREAD_COUNT = 1  # For a stage that starts while concurrent stages occupy all of a worker's threads.


class _Security(Security):
    def get_listen_args(self, role: str) -> dict[str, Any]:
        # Without `default_host`, a listener on 0.0.0.0 probes the route to a public address.
        return {**super().get_listen_args(role), "default_host": "127.0.0.1"}


def configure_dask(config: Config) -> dict[str, Any]:
    """Set Dask's global configuration, and return the arguments with which this node's Dask server listens."""
    dask.config.set(
        {
            # Dask's HTTP server can't be disabled and doesn't authenticate, so it gets no routes.
            "distributed.scheduler.http.routes": [],
            "distributed.worker.http.routes": [],
            "distributed.scheduler.work-stealing": False,
            "distributed.scheduler.active-memory-manager.start": False,
            "distributed.scheduler.worker-ttl": "30s",
            "distributed.comm.timeouts.connect": "5s",
            "distributed.worker.profile.enabled": False,
            "distributed.admin.tick.interval": "500ms",
            "distributed.admin.system-monitor.interval": "5s",
            # These logs serve only Dask's dashboard and debugging, and they retain task messages.
            "distributed.admin.system-monitor.log-length": 10,
            "distributed.admin.low-level-log-length": 10,
            "distributed.diagnostics.computations.max-history": 1,
        }
    )
    # Dask's batches and heartbeats wait for Tornado deadlines in Unix time, so a clock set back by 1 h would stall
    # them for 1 h. Neither library has a setting for this: see journal/decisions/operations/dependencies.md.
    vars(distributed.batched)["time"] = IOLoop.time = time.monotonic  # type: ignore[method-assign, assignment]
    logging.getLogger("distributed").setLevel(logging.WARNING)
    tls_files = get_tls_files(config)
    security = _Security(require_encryption=False)
    if tls_files:
        roles = "client", "scheduler", "worker"
        security = _Security(
            require_encryption=True,
            tls_ca_file=str(tls_files.authority),
            **{f"tls_{role}_cert": str(tls_files.certificate) for role in roles},
            **{f"tls_{role}_key": str(tls_files.key) for role in roles},
        )
    protocol, port = "tls" if tls_files else "tcp", config.node.port + 1
    return {
        "host": resolve_bind_address(config),  # Without it, Dask probes the route to a public address.
        "port": port,
        "protocol": protocol,
        "contact_address": f"{protocol}://{config.node.host}:{port}",
        "security": security,
        "extensions": {},  # The spans extension keeps the task groups of all builds.
        "dashboard": False,
        "dashboard_address": f"127.0.0.1:{config.node.port + 2}",
    }
