"""Reloads the public port's API keys and certificate on SIGHUP."""

import asyncio
import os
import signal
from pathlib import Path
from typing import NoReturn

import structlog

from coengage.config import load_config
from coengage.config.cluster import SecurityConfig
from coengage.core.errors import InvalidInputError
from coengage.roles.server.http.tls import create_public_tls_context
from coengage.roles.server.process_pool import ProcessPool

_RELOADED_FIELDS = ("api_keys", "tls_certificate", "tls_key")
_logger = structlog.get_logger(__name__)


def _load_security(config_path: Path, initial: SecurityConfig) -> SecurityConfig:
    loaded = load_config(config_path, os.environ).security
    if any(loaded.api_keys.values()) != any(initial.api_keys.values()):
        raise InvalidInputError("turning security.api_keys on or off needs a restart")
    if (create_public_tls_context(loaded) is None) != (initial.tls_certificate is None):
        raise InvalidInputError("turning security.tls_certificate on or off needs a restart")
    return initial.model_copy(update={name: getattr(loaded, name) for name in _RELOADED_FIELDS})


async def reload_on_signal(config_path: Path, initial: SecurityConfig, pool: ProcessPool) -> NoReturn:
    reload_requested = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, reload_requested.set)
    while True:
        await reload_requested.wait()
        reload_requested.clear()
        try:
            await pool.set_security(_load_security(config_path, initial))
        except (InvalidInputError, RuntimeError) as error:  # The second is a request process's failure.
            _logger.error("cannot reload the API keys and certificate", cause=str(error))
        else:
            _logger.info("reloaded the API keys and certificate")
