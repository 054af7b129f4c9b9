"""One node as a child process that leads its own process group."""

import contextlib
import os
import select
import shutil
import signal
import subprocess
import sys
import threading
import time
import weakref
from pathlib import Path

from coengage.cli.node import SHUTDOWN_TIMEOUT, SINGLE_THREAD_ENVIRONMENT
from coengage.cli.node_directories import check_no_links
from coengage.config import Config, is_setting_variable, load_config
from coengage.config.cluster import Role
from coengage.config.source import has_source_changed, read_config_source, regenerate_config
from coengage.core.errors import InvalidInputError
from coengage.migrations.directory_paths import migrate_copied_directory
from coengage.roles.server.processes.reloading import (
    WRITE_FAILURE_VARIABLE,
    read_source_changes,
    set_write_failure,
    update_generated_file,
)

MAX_LOG_BYTES = 16 << 20


class NodeProcess:
    """The node's configuration and log are kept under `directory`, outside its own data directory."""

    process: subprocess.Popen[bytes]

    def __init__(self, role: Role, config: Config, directory: Path) -> None:
        self.role = role
        self.log_path = directory / "logs" / f"{config.node.name}.log"
        self.log_path.parent.mkdir(parents=True, exist_ok=True)
        self._config_path = directory / "config" / f"{config.node.name}.toml"
        check_no_links(config.node.data_directory)
        if role == "storage":
            migrate_copied_directory(config, self._config_path)
        self.config = regenerate_config(self._config_path, config)
        self._source_config, self._is_file_outdated = config, False  # As of the last valid reload.
        self._file_lock = threading.RLock()  # Reloads and restarts run in different threads.
        self._failure_descriptor = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        weakref.finalize(self, os.close, self._failure_descriptor)
        self._check_file_edits()

    def _check_file_edits(self) -> None:
        edited, source = load_config(self._config_path).security, self._source_config.security
        lacks_keys = any(source.api_keys.values()) and not any(edited.api_keys.values())
        if lacks_keys or (source.tls_certificate and not edited.tls_certificate):
            name = "api_keys" if lacks_keys else "tls_certificate"
            raise InvalidInputError(
                f"an edit of {self._config_path} disables security.{name}: delete that file, and edit that of --config"
            )

    def start(self) -> None:
        """Start the node. It exits when this process does, because that closes its stdin."""
        self.started_at = time.monotonic()
        if self.role == "server":
            self._update_file()
            set_write_failure(self._failure_descriptor, has_failed=False)
            self._check_file_edits()
        # `up` has applied the overrides to the node's file, where its own ports and directories replace them.
        environment = {name: value for name, value in os.environ.items() if not is_setting_variable(name)}
        with self.log_path.open("ab") as log_file:
            self.process = subprocess.Popen(
                [sys.executable, "-Pm", "coengage", "node", self.role, "--config", self._config_path, "--supervised"],
                stdin=subprocess.PIPE,
                stdout=log_file,
                stderr=log_file,
                env=environment | SINGLE_THREAD_ENVIRONMENT | {WRITE_FAILURE_VARIABLE: str(self._failure_descriptor)},
                pass_fds=[self._failure_descriptor],
                process_group=0,
            )

    def reload_settings(self) -> None:
        """Update a server's file before the signal, which is lost if the server has exited or has just started."""
        with contextlib.suppress(InvalidInputError, OSError):  # The server logs an invalid file.
            self._update_file()
        self.process.send_signal(signal.SIGHUP)

    def _update_file(self) -> None:
        """A restart reads the source too, because a SIGHUP may have gone only to the server."""
        with self._file_lock:
            try:
                if source := read_config_source():
                    if (path := Path(source.path)).exists() and not path.is_file():  # Reading a pipe could block.
                        raise InvalidInputError(f"configuration file {path} is not a regular file")
                    self._source_config = read_source_changes(self.config, source)
                    self._is_file_outdated = has_source_changed(self._config_path, self._source_config)
            except (InvalidInputError, OSError):
                if self._is_file_outdated:  # The server may have written the same keys since.
                    self._is_file_outdated = has_source_changed(self._config_path, self._source_config)
                if self._is_file_outdated or self._has_server_write_failed() or not self._config_path.exists():
                    raise  # The server may have reloaded newer keys than those of `_source_config`.
                return
            if self._is_file_outdated or not self._config_path.exists():
                # Only a live server, which may be paused, can hold the lock. It updates the file after the signal.
                update_generated_file(self._config_path, self._source_config, blocking=False)
                self._is_file_outdated = False

    def _has_server_write_failed(self) -> bool:
        poller = select.poll()
        poller.register(self._failure_descriptor, select.POLLIN)
        return bool(poller.poll(0))

    def rotate_log(self) -> None:
        """Move a full log's content to NAME.log.1. The node keeps its descriptor, which appends."""
        if self.log_path.stat().st_size > MAX_LOG_BYTES:
            try:
                shutil.copyfile(self.log_path, f"{self.log_path}.1")
            finally:
                os.truncate(self.log_path, 0)

    def request_stop(self) -> None:
        self.process.terminate()
        self.signal_group(signal.SIGCONT)

    def wait_until_stopped(self) -> None:
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(SHUTDOWN_TIMEOUT)
        self.kill()

    def kill(self) -> None:
        """End the node and any child that outlived it."""
        self.signal_group(signal.SIGKILL)
        self.process.wait()
        assert self.process.stdin is not None
        self.process.stdin.close()

    def signal_group(self, signal_number: int) -> None:
        if self.process.stdin and not self.process.stdin.closed:  # After `kill`, the group ID may be reused.
            with contextlib.suppress(ProcessLookupError, PermissionError):
                os.killpg(self.process.pid, signal_number)
