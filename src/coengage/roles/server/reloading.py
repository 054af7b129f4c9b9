"""Reloads the public port's API keys and certificate on SIGHUP."""

import asyncio
import os
import signal
from pathlib import Path
from typing import NoReturn

import structlog

from coengage.config import Config, load_config
from coengage.config.cluster import SecurityConfig
from coengage.config.source import ConfigSource, read_config_source, write_config
from coengage.core.errors import InvalidInputError
from coengage.etcd.membership import Registration
from coengage.roles.server.http.tls import read_public_certificate
from coengage.roles.server.process_pool import ProcessPool

_RELOADED_FIELDS = ("api_keys", "tls_certificate", "tls_key")
_logger = structlog.get_logger(__name__)


class _SecurityLoader:
    """Reads the reloaded fields from the server's file, or under `up` from the file of its `--config`."""

    def __init__(self, config_path: Path, initial: SecurityConfig) -> None:
        self._config_path, self._initial = config_path, initial
        self.source = read_config_source() or ConfigSource(str(config_path), dict(os.environ))

    def load_security(self) -> SecurityConfig:
        loaded, initial = load_config(Path(self.source.path), self.source.variables).security, self._initial
        if any(loaded.api_keys.values()) != any(initial.api_keys.values()):
            raise InvalidInputError("turning security.api_keys on or off needs a restart")
        if (loaded.tls_certificate is None) != (initial.tls_certificate is None):
            raise InvalidInputError("turning security.tls_certificate on or off needs a restart")
        return initial.model_copy(update={name: getattr(loaded, name) for name in _RELOADED_FIELDS})

    def update_generated_file(self, security: SecurityConfig) -> None:
        """Save `security` for a restart by `up`. Refuse an edit of that file, because the next `up` would undo it."""
        if self.source.path == str(self._config_path):
            return
        config = load_config(self._config_path)
        is_edited = config.security != self._initial
        write_config(self._config_path, config.model_copy(update={"security": security}))
        self._initial = security
        if is_edited:
            raise InvalidInputError(f"`up` generates {self._config_path}: make the change in {self.source.path}")


async def reload_on_signal(
    config_path: Path, config: Config, pool: ProcessPool, registration: Registration
) -> NoReturn:
    """The command has blocked SIGHUP since its start, so an earlier one is pending."""
    reload_requested, loader = asyncio.Event(), _SecurityLoader(config_path, config.security)
    asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, reload_requested.set)
    blocked_signals = signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGHUP])
    try:
        while True:
            await reload_requested.wait()
            reload_requested.clear()
            try:
                security = loader.load_security()
                await pool.set_security(security, read_public_certificate(security))
                registration.set_config(config.model_copy(update={"security": security}))
                loader.update_generated_file(security)
            except (InvalidInputError, OSError) as error:
                _logger.error("cannot reload the API keys and certificate", cause=str(error))
            else:
                _logger.info("reloaded the API keys and certificate", path=loader.source.path)
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, blocked_signals)
