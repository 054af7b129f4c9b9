"""Generated configuration files, and their source, from which the servers of `up` reload settings."""

import os
from collections.abc import Collection
from pathlib import Path

import msgspec
import tomli_w

from coengage.config import Config, is_setting_variable, load_config
from coengage.core.files import write_atomically

RELOADED_SECURITY_FIELDS = {"api_keys", "tls_certificate", "tls_key"}
RELOADED_FIELDS = RELOADED_SECURITY_FIELDS | {"scenarios"}
_SOURCE_VARIABLE = "COENGAGE_CONFIG_SOURCE"


class ConfigSource(msgspec.Struct):
    path: str
    variables: dict[str, str]


def export_config_source(path: Path) -> None:
    """Pass `path` and this process's overrides to its future child processes."""
    variables = {name: value for name, value in os.environ.items() if is_setting_variable(name)}
    os.environ[_SOURCE_VARIABLE] = msgspec.json.encode(ConfigSource(str(path.absolute()), variables)).decode()


def read_config_source() -> ConfigSource | None:
    text = os.environ.get(_SOURCE_VARIABLE)
    return msgspec.json.decode(text, type=ConfigSource) if text else None


def write_config(path: Path, config: Config) -> None:
    values = config.model_dump(mode="json", exclude_unset=True, exclude_none=True)
    write_atomically(path, [tomli_w.dumps(values).encode()])


def copy_reloaded_fields(config: Config, source: Config, names: Collection[str] = RELOADED_FIELDS) -> Config:
    """Return `config` with the values that `source` has for the reloaded fields `names`."""
    values = {name: getattr(source.security, name) for name in RELOADED_SECURITY_FIELDS.intersection(names)}
    config = config.model_copy(update={"security": config.security.model_copy(update=values)})
    is_changed = "scenarios" in names and source.scenarios != config.scenarios
    return config.model_copy(update={"scenarios": source.scenarios}) if is_changed else config


def _dump_reloaded_fields(config: Config) -> dict[str, object]:
    scenarios = config.model_dump(mode="json", include={"scenarios"})
    return config.security.model_dump(mode="json", include=RELOADED_SECURITY_FIELDS) | scenarios


def _read_unchanged_values(path: Path, config: Config) -> dict[str, object]:
    """Return the reloaded fields that `config` shares with the source from which `path` was generated."""
    try:
        previous_values = msgspec.json.decode(path.with_suffix(".source").read_bytes(), type=dict)
    except (FileNotFoundError, UnicodeDecodeError, msgspec.DecodeError):
        return {}
    return dict(item for item in _dump_reloaded_fields(config).items() if item in previous_values.items())


def _write_source_values(path: Path, values: dict[str, object]) -> None:
    write_atomically(path.with_suffix(".source"), [msgspec.json.encode(values | {"format_version": 1})])


def has_source_changed(path: Path, config: Config) -> bool:
    return _read_unchanged_values(path, config).keys() != RELOADED_FIELDS


def apply_file_edits(path: Path, config: Config) -> Config:
    """Return `config` with the edits of reloaded fields in `path`. Each holds until `config` changes the field."""
    if not (names := _read_unchanged_values(path, config)) or not path.exists():
        return config
    return copy_reloaded_fields(config, load_config(path), names)


def regenerate_config(path: Path, config: Config) -> Config:
    """Write a node's file for `up`, and return its content."""
    if has_source_changed(path, config):  # If the last write fails, the new values in `path` must not count as edits.
        _write_source_values(path, _read_unchanged_values(path, config))
    write_config(path, edited_config := apply_file_edits(path, config))
    _write_source_values(path, _dump_reloaded_fields(config))
    return edited_config
