"""Runs all nodes of a cluster on this machine, and restarts those that exit."""

import asyncio
import collections
import contextlib
import functools
import http.client
import json
import os
import ssl
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path

import click

from coengage.cli.encoder_check import check_custom_encoder
from coengage.cli.local_cluster.layout import (
    LocalClusterOptions,
    add_credentials,
    is_storage_bootstrapped,
    plan_nodes,
    write_storage_state,
)
from coengage.cli.local_cluster.process import NodeProcess
from coengage.cli.local_cluster.unused_directories import delete_unused_directories, remove_unused_nodes
from coengage.cli.node_directories import check_no_links
from coengage.config import load_config
from coengage.config.cluster import PORTS_PER_NODE
from coengage.core.directory_owner import lock_directory
from coengage.core.errors import CoengageError, UnavailableError
from coengage.core.files import write_atomically
from coengage.etcd.client import EtcdClient
from coengage.publication.commands import read_status
from coengage.retrieval.options import parse_scenarios
from coengage.roles.server.app.storage_outage import StorageOutageCheck
from coengage.transport.addresses import bind_port
from coengage.transport.files.client import FileClient
from coengage.transport.security import check_credentials, resolve_bind_address

__all__ = ["LocalClusterOptions", "Supervisor", "run_local_cluster"]

_POLL_INTERVAL = 0.1
_START_TIMEOUT = 280.0
_OUTAGE_REPORT_DELAY = 15.0
_LOAD_TIMEOUT = 10.0  # A version may be too large, lost or refused as stale, and writes work without it.
_MAX_START_FAILURES = 3
_MIN_SECONDS_BETWEEN_STARTS = 2.0


@contextlib.contextmanager
def run_local_cluster(options: LocalClusterOptions) -> Iterator["Supervisor"]:
    """Yield once the cluster accepts events, and stop it afterwards."""
    config = load_config(options.config_path, os.environ)
    parse_scenarios(config.scenarios)  # Report a mistake before any node starts.
    check_custom_encoder(config)
    with lock_directory(options.data_directory):
        config = add_credentials(config, options.data_directory)
        check_credentials(config, "server")
        check_no_links(socket_directory := options.data_directory.absolute() / "sockets")
        nodes = plan_nodes(options, config, socket_directory)
        for port in range(options.port, nodes[-1][1].node.port + PORTS_PER_NODE):
            bind_port(resolve_bind_address(config), port).close()
        write_storage_state(options, is_bootstrapped=is_storage_bootstrapped(options))
        node_names = {node.node.name for _, node in nodes}
        delete_unused_directories(options.data_directory, node_names)
        supervisor = Supervisor([NodeProcess(*node, options.data_directory) for node in nodes], options.data_directory)
        try:
            supervisor.start()
            with contextlib.suppress(UnavailableError):  # The status then names them, and the next start repeats this.
                asyncio.run(remove_unused_nodes(nodes[0][1], node_names))
            write_storage_state(options, is_bootstrapped=True)
            supervisor.publish_description()
            yield supervisor
        finally:
            supervisor.stop()


class Supervisor:
    def __init__(self, nodes: list[NodeProcess], directory: Path) -> None:
        self._planned_nodes = nodes
        self._nodes: list[NodeProcess] = []
        self._description_path = directory / "cluster.json"
        self._exit_counts: collections.Counter[NodeProcess] = collections.Counter()
        self._reported_cause = ""
        self._start_errors: dict[NodeProcess, str] = {}
        self._is_stopping = threading.Event()
        self._monitor = threading.Thread(target=self._monitor_nodes, daemon=True)
        scheme = "https" if nodes[0].config.security.tls_certificate else "http"
        servers = [node.config.node for node in nodes if node.role == "server"]
        self.endpoints = [f"{scheme}://{server.host}:{server.http_port}" for server in servers]

    def start(self) -> None:
        """Start all nodes, and wait until every server accepts events."""
        self._description_path.unlink(missing_ok=True)
        for node in self._planned_nodes:
            node.start()
            self._nodes.append(node)
        deadline = time.monotonic() + _START_TIMEOUT
        server_checks: list[Callable[[], bool]] = [functools.partial(_is_healthy, url) for url in self.endpoints]
        for check in (self._is_storage_ready, *server_checks):
            while not check():
                self._restart_exited_nodes()
                self._check_start_failures()
                if time.monotonic() > deadline:
                    raise CoengageError(f"start-up exceeded {_START_TIMEOUT} s: see {node.log_path.parent}")
                time.sleep(_POLL_INTERVAL)
        self._wait_for_version()

    def _wait_for_version(self) -> None:
        """Wait until the servers have loaded any published version. Before that, only some shards' users are served."""

        async def has_version() -> bool:
            async with EtcdClient(self._nodes[0].config) as etcd:
                return (await read_status(etcd)).current is not None

        deadline = time.monotonic() + _LOAD_TIMEOUT
        with contextlib.suppress(CoengageError):
            for endpoint in self.endpoints if asyncio.run(has_version()) else ():
                while time.monotonic() < deadline and not _is_healthy(endpoint, "/readyz"):
                    time.sleep(_POLL_INTERVAL)

    def _check_start_failures(self) -> None:
        for node, exit_count in self._exit_counts.items():
            # A storage node depends on no other role, so its first failure is final.
            if exit_count >= (1 if node.role == "storage" else _MAX_START_FAILURES):
                cause = node.log_path.read_text(errors="replace").strip().rpartition("\n")[2]
                raise CoengageError(f"a node fails to start: {cause.removeprefix('Error: ')} ({node.log_path})")

    def publish_description(self) -> None:
        """Write cluster.json, and from now on restart nodes and rewrite it in the background."""
        self._write_description()
        self._monitor.start()

    def reload_servers(self) -> None:
        for node in self._nodes:
            if node.role == "server":
                node.reload_settings()

    def stop(self) -> None:
        self._is_stopping.set()
        if self._monitor.is_alive():
            self._monitor.join()
        self._description_path.unlink(missing_ok=True)
        # Storage stops last, so that the other nodes can finish their writes and release their leases.
        for is_storage in (False, True):
            nodes = [node for node in self._nodes if (node.role == "storage") == is_storage]
            for node in nodes:
                node.request_stop()
            for node in nodes:
                node.wait_until_stopped()

    def _is_storage_ready(self) -> bool:
        async def read_key() -> None:
            async with EtcdClient(self._nodes[0].config) as etcd:
                await etcd.get("/", timeout=1)

        try:
            asyncio.run(read_key())
        except UnavailableError:
            if time.monotonic() - self._nodes[0].started_at > _OUTAGE_REPORT_DELAY:
                asyncio.run(self._report_outage())
            return False
        return True

    async def _report_outage(self) -> None:
        async with FileClient(config := self._nodes[0].config) as files:
            cause = await StorageOutageCheck(config.cluster, files).find_cause()
        if cause and cause != self._reported_cause:
            click.echo(f"Waiting, because {cause}", err=True)
            self._reported_cause = cause

    def _monitor_nodes(self) -> None:
        is_outdated = False
        while not self._is_stopping.wait(_POLL_INTERVAL):
            with contextlib.suppress(OSError):  # A full disk must not end the supervision.
                is_outdated |= self._restart_exited_nodes()
                if is_outdated:
                    self._write_description()
                    is_outdated = False

    def _restart_exited_nodes(self) -> bool:
        """Return whether any node was restarted."""
        has_restarted = False
        for node in self._nodes:
            with contextlib.suppress(OSError):
                node.rotate_log()
            if (exit_code := node.process.poll()) is None:
                continue
            node.kill()
            if time.monotonic() - node.started_at >= _MIN_SECONDS_BETWEEN_STARTS and self._restart_node(node):
                self._exit_counts[node] += 1
                has_restarted = True
                if self._monitor.is_alive():
                    _print_message(f"Restarted {node.config.node.name} after {exit_code=}; see {node.log_path}")
        return has_restarted

    def _restart_node(self, node: NodeProcess) -> bool:
        """Return whether `node` has started. A repeated error is printed once."""
        previous_error = self._start_errors.pop(node, None)
        try:
            node.start()
        except (CoengageError, OSError) as error:
            self._start_errors[node] = cause = getattr(error, "strerror", None) or str(error)
            if cause != previous_error:
                _print_message(f"Cannot restart {node.config.node.name}: {cause}")
        return node not in self._start_errors

    def _write_description(self) -> None:
        nodes = [
            {
                "name": node.config.node.name,
                "role": node.role,
                "pid": node.process.pid,
                "data_directory": str(node.config.node.data_directory),
                "address": node.config.node.address,
            }
            for node in self._nodes
        ]
        description = json.dumps({"format_version": 1, "endpoints": self.endpoints, "nodes": nodes}, indent=2)
        write_atomically(self._description_path, [description.encode()], sync=False)


def _print_message(message: str) -> None:
    with contextlib.suppress(OSError):  # The terminal or the pipe may be closed.
        click.echo(message, err=True)


def _is_healthy(endpoint: str, path: str = "/healthz") -> bool:
    # The probe carries no secret, and the certificate names the public host rather than this address.
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    try:
        opener.open(endpoint + path, timeout=2).close()
    except (OSError, http.client.HTTPException):
        return False
    return True
