"""`coengage node`."""

import asyncio
import contextlib
import ctypes
import functools
import importlib
import os
import resource
import signal
import sys
import threading
import time
from collections.abc import Coroutine
from pathlib import Path
from typing import Any

import click
import structlog
import threadpoolctl
import uvloop

from coengage.cli.encoder_check import check_custom_encoder
from coengage.cli.joining import run_member
from coengage.cli.node_files import SHARED_CONFIG_NAME
from coengage.config import load_config
from coengage.config.cluster import Role
from coengage.config.usage import describe_unused_settings
from coengage.core.directory_owner import lock_directory
from coengage.core.identity import process_membership
from coengage.core.logging import configure_logging
from coengage.etcd.membership import leave_cluster
from coengage.transport.security import check_credentials

SHUTDOWN_TIMEOUT = 10.0
# Nodes are already parallel by tasks and processes.
SINGLE_THREAD_ENVIRONMENT = dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"), "1")

_PR_SET_PDEATHSIG = 1
_STOP_MARKER_NAME = "stopped"  # An empty file. During a full stop, etcd can't record that the node has not crashed.
_ROLE_MODULES = {
    "storage": "coengage.roles.storage.node",
    "server": "coengage.roles.server.node",
    "controller": "coengage.roles.controller.node",
    "worker": "coengage.roles.worker.node",
}


@click.command()
@click.argument("role", type=click.Choice(list(_ROLE_MODULES)))
@click.option(
    "--config", "config_path", required=True, type=click.Path(path_type=Path), help="The node's configuration file."
)
@click.option("--supervised", is_flag=True, hidden=True, help="Kill the node's process group when stdin closes.")
def command(role: Role, config_path: Path, supervised: bool) -> None:
    """Run one node of a cluster that spans machines."""
    if supervised:
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGCONT)  # A paused node must resume to read its stdin.
        threading.Thread(target=_exit_with_supervisor, daemon=True).start()
    config = load_config(config_path, os.environ)
    _configure_process()
    configure_logging(config.node.name)
    if role in ("controller", "worker"):
        _discard_host_dask_settings()
    if role == "worker":
        check_custom_encoder(config)
        _detach_signals_in_forks()  # A custom encoder may use multiprocessing.
    check_credentials(config, role)
    if not supervised and config_path.name != SHARED_CONFIG_NAME:  # Otherwise, every role has the same settings.
        for warning in describe_unused_settings(config, role):
            structlog.get_logger(__name__).warning(warning)
    with lock_directory(config.node.data_directory):
        stop_marker = config.node.data_directory / _STOP_MARKER_NAME
        with contextlib.suppress(OSError):
            stop_marker.unlink()
            process_membership.follows_orderly_stop = True
        try:
            run_node = importlib.import_module(_ROLE_MODULES[role]).run_node
            if role == "server":
                run_node = functools.partial(run_node, config_path=config_path)
            is_restart = uvloop.run(_run_until_signal(run_member(config, role, run_node)))
        except ExceptionGroup as group:
            raise _get_first_error(group) from group
        if role != "storage":
            with contextlib.suppress(OSError):
                stop_marker.touch()
        if is_restart:
            os.execv(sys.executable, sys.orig_argv)
        if role != "storage":  # The cluster needs every storage node, so a stopped one is listed as down.
            uvloop.run(leave_cluster(config))


def _configure_process() -> None:
    threadpoolctl.threadpool_limits(1)
    os.environ.update(SINGLE_THREAD_ENVIRONMENT)  # For libraries and child processes that are loaded later.
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def _discard_host_dask_settings() -> None:
    """Discard `DASK_*`, ~/.config/dask and /etc/dask, before `distributed` applies some of them at its import."""
    import dask.config  # The other roles don't need its memory.

    dask.config.refresh(paths=[], env={})


def _detach_signals_in_forks() -> None:
    """A fork inherits the event loop's wakeup descriptor, through which the fork's SIGTERM would stop this node."""
    signal_numbers = signal.SIGINT, signal.SIGTERM
    # The signals are blocked during a fork, so that none arrives before the reset.
    block_signals = functools.partial(signal.pthread_sigmask, signal.SIG_BLOCK, signal_numbers)
    unblock_signals = functools.partial(signal.pthread_sigmask, signal.SIG_UNBLOCK, signal_numbers)

    def reset_signals() -> None:
        signal.set_wakeup_fd(-1)
        for signal_number in signal_numbers:
            signal.signal(signal_number, signal.SIG_DFL)
        unblock_signals()

    os.register_at_fork(before=block_signals, after_in_parent=unblock_signals, after_in_child=reset_signals)


def _exit_with_supervisor() -> None:
    os.read(sys.stdin.fileno(), 1)
    os.killpg(os.getpid(), signal.SIGKILL)


def _force_exit() -> None:
    """The timeout of a server's shutdown counts from the end of its handover."""
    while (delay := process_membership.handover_time + SHUTDOWN_TIMEOUT - time.monotonic()) > 0:
        time.sleep(delay)
    os._exit(1)


async def _run_until_signal(node: Coroutine[Any, Any, None]) -> bool:
    """Return whether the node has stopped in order to restart."""
    task, restart_request = (
        asyncio.create_task(node),
        asyncio.create_task(process_membership.is_restart_requested.wait()),
    )
    forced_exit = threading.Timer(SHUTDOWN_TIMEOUT, _force_exit)
    forced_exit.daemon = True
    has_received_signal = False

    def request_shutdown() -> None:
        if not forced_exit.is_alive():
            forced_exit.start()
            task.cancel()

    def handle_signal() -> None:
        nonlocal has_received_signal
        has_received_signal = True
        request_shutdown()

    restart_request.add_done_callback(lambda request: None if request.cancelled() else request_shutdown())
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, handle_signal)
    with contextlib.suppress(asyncio.CancelledError):
        await task
    return restart_request.done() and not has_received_signal


def _get_first_error(error: Exception) -> Exception:
    return _get_first_error(error.exceptions[0]) if isinstance(error, ExceptionGroup) else error
