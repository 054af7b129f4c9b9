"""Reloads the public port's API keys and certificate on SIGHUP."""

import asyncio
import os
import signal
from pathlib import Path
from typing import NoReturn

import structlog

from coengage.config import Config, load_config
from coengage.config.cluster import SecurityConfig
from coengage.config.source import RELOADED_FIELDS, ConfigSource, read_config_source, regenerate_config
from coengage.core.errors import InvalidInputError
from coengage.etcd.membership import Registration
from coengage.roles.server.http.tls import read_public_certificate
from coengage.roles.server.process_pool import ProcessPool

_logger = structlog.get_logger(__name__)


def _load_security(source: ConfigSource, initial: SecurityConfig) -> SecurityConfig:
    loaded = load_config(Path(source.path), source.variables).security
    if any(loaded.api_keys.values()) != any(initial.api_keys.values()):
        raise InvalidInputError("turning security.api_keys on or off needs a restart")
    if (loaded.tls_certificate is None) != (initial.tls_certificate is None):
        raise InvalidInputError("turning security.tls_certificate on or off needs a restart")
    return initial.model_copy(update={name: getattr(loaded, name) for name in RELOADED_FIELDS})


def update_generated_file(config_path: Path, config: Config, source: ConfigSource) -> None:
    """Copy valid changes from the file of `up --config` to the server's, which a restart reads too."""
    read_public_certificate(security := _load_security(source, config.security))
    regenerate_config(config_path, load_config(config_path).model_copy(update={"security": security}))


async def reload_on_signal(
    config_path: Path, config: Config, pool: ProcessPool, registration: Registration
) -> NoReturn:
    """The command has blocked SIGHUP since its start, so an earlier one is pending."""
    reload_requested = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, reload_requested.set)
    blocked_signals = signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGHUP])
    try:
        while True:
            await reload_requested.wait()
            reload_requested.clear()
            try:
                if source := read_config_source():
                    update_generated_file(config_path, config, source)
                security = _load_security(ConfigSource(str(config_path), dict(os.environ)), config.security)
                await pool.set_security(security, read_public_certificate(security))
                registration.set_config(config.model_copy(update={"security": security}))
            except (InvalidInputError, OSError) as error:
                _logger.error("cannot reload the API keys and certificate", cause=str(error))
            else:
                _logger.info("reloaded the API keys and certificate")
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, blocked_signals)
