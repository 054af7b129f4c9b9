"""Reloads the scenarios, and the public port's API keys and certificate, on SIGHUP."""

import asyncio
import contextlib
import os
import signal
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import structlog

from coengage.config import Config, load_config
from coengage.config.source import (
    ConfigSource,
    apply_file_edits,
    copy_reloaded_fields,
    has_source_changed,
    read_config_source,
    regenerate_config,
)
from coengage.config.usage import list_changed_settings
from coengage.core.errors import InvalidInputError
from coengage.core.process_locks import acquire_directory_lock
from coengage.retrieval.options import parse_scenarios
from coengage.roles.server.http.tls import read_public_certificate
from coengage.roles.server.processes.process_pool import ProcessPool

WRITE_FAILURE_VARIABLE = "COENGAGE_WRITE_FAILURE_DESCRIPTOR"  # An eventfd of `up`: nonzero if the last update failed.
# `up` sets these itself, so they differ from the file of `up --config`.
_GENERATED_PREFIXES = ("node.", "cluster.", "security.", "serving.shards", "serving.processes")

_logger = structlog.get_logger(__name__)


def _merge_changes(loaded: Config, initial: Config) -> Config:
    if any(loaded.security.api_keys.values()) != any(initial.security.api_keys.values()):
        raise InvalidInputError("turning security.api_keys on or off needs a restart")
    if (loaded.security.tls_certificate is None) != (initial.security.tls_certificate is None):
        raise InvalidInputError("turning security.tls_certificate on or off needs a restart")
    parse_scenarios(loaded.scenarios)
    return copy_reloaded_fields(initial, loaded)


def read_source_changes(config: Config, source: ConfigSource) -> Config:
    """Return `config` with the reloaded fields from the file of `up --config`. Raise an error if they are invalid."""
    changed = _merge_changes(load_config(Path(source.path), source.variables), config)
    read_public_certificate(changed.security)
    return changed


def update_generated_file(config_path: Path, config: Config, *, blocking: bool = True) -> None:
    """Copy the reloaded fields to the server's file, which a restart reads. A missing file gets all of `config`."""
    # Both `up` and this server write the file and its source record.
    with acquire_directory_lock(config_path.parent, f".{config_path.stem}.lock", blocking=blocking):
        base = load_config(config_path) if config_path.exists() else config
        regenerate_config(config_path, copy_reloaded_fields(base, config))


def set_write_failure(descriptor: int, *, has_failed: bool) -> None:
    if has_failed:
        os.eventfd_write(descriptor, 1)
    else:
        with contextlib.suppress(BlockingIOError):  # The counter is already 0.
            os.eventfd_read(descriptor)


def _load_changes(config_path: Path, config: Config) -> Config:
    if source := read_config_source():
        changed, has_failed = read_source_changes(config, source), False
        try:
            if has_source_changed(config_path, changed) or not config_path.exists():
                update_generated_file(config_path, changed)
        except OSError:  # On a full disk, `up` must update the file before it restarts this server.
            has_failed = True
        if descriptor := os.environ.get(WRITE_FAILURE_VARIABLE):
            set_write_failure(int(descriptor), has_failed=has_failed)
        return _merge_changes(apply_file_edits(config_path, changed), config)
    return _merge_changes(load_config(config_path, os.environ), config)


def list_unapplied_settings(config_path: Path, config: Config) -> list[str]:
    """Return the names of the settings that the files change from the running `config`, and that need a restart."""
    running_values = list_changed_settings(config)

    def list_differences(edited: Config) -> set[str]:
        values = list_changed_settings(copy_reloaded_fields(edited, config))
        return {name for name in values | running_values if values.get(name) != running_values.get(name)}

    names = list_differences(load_config(config_path, os.environ))
    if source := read_config_source():
        source_config = load_config(Path(source.path), source.variables)
        names |= {name for name in list_differences(source_config) if not name.startswith(_GENERATED_PREFIXES)}
    return sorted(names)


async def reload_on_signal(
    config_path: Path, config: Config, pool: ProcessPool, on_reloaded: Callable[[Config], None]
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
                changed = await asyncio.to_thread(_load_changes, config_path, config)
                await pool.set_config(changed, read_public_certificate(changed.security))
                on_reloaded(changed)
            except (InvalidInputError, OSError) as error:
                _logger.error("cannot reload the API keys, certificate and scenarios", cause=str(error))
            else:
                _logger.info("reloaded the API keys, certificate and scenarios")
            with contextlib.suppress(InvalidInputError, OSError):  # An invalid file is logged above.
                if names := await asyncio.to_thread(list_unapplied_settings, config_path, config):
                    _logger.error("these changed settings apply only after a restart", settings=", ".join(names))
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, blocked_signals)
