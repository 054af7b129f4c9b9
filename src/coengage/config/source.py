"""Generated configuration files, and their source, from which the servers of `up` reload their keys."""

import os
from pathlib import Path

import msgspec
import tomli_w

from coengage.config import Config, is_setting_variable
from coengage.core.files import write_atomically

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
