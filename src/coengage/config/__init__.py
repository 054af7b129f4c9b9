"""The TOML configuration."""

import os
import re
import tomllib
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any, Self

from pydantic import Field, ValidationError, model_validator

from coengage.config.base import Section
from coengage.config.build import BuildConfig
from coengage.config.cluster import ClusterConfig, NodeConfig, SecurityConfig
from coengage.config.events import EventsConfig, LogConfig
from coengage.config.ranking import RankingConfig
from coengage.config.scenarios import ScenarioConfigs
from coengage.config.serving import ServingConfig
from coengage.core.errors import InvalidInputError

_VARIABLE_PATTERN = re.compile(r"COENGAGE_(SCENARIOS|.*__.*)")


class Config(Section):
    build: BuildConfig = BuildConfig()
    ranking: RankingConfig = RankingConfig()
    events: EventsConfig = EventsConfig()
    log: LogConfig = LogConfig()
    serving: ServingConfig = ServingConfig()
    cluster: ClusterConfig = ClusterConfig()
    node: NodeConfig = NodeConfig()
    security: SecurityConfig = SecurityConfig()
    scenarios: ScenarioConfigs = Field(default={})

    @model_validator(mode="after")
    def _check_retention(self) -> Self:
        if self.log.retention and not self.build.history_window:
            raise ValueError("log.retention needs build.history_window, or every build reads the whole log")
        return self


def parse_config(values: Mapping[str, Any]) -> Config:
    try:
        return Config.model_validate(values)
    except ValidationError as error:
        detail = error.errors()[0]
        cause = "unknown key" if detail["type"] == "extra_forbidden" else detail["msg"].removeprefix("Value error, ")
        location = f" at {'.'.join(map(str, detail['loc']))}" if detail["loc"] else ""
        raise InvalidInputError(f"invalid configuration{location}: {cause}") from error
    except RecursionError as error:
        raise InvalidInputError("invalid configuration: tables or arrays are nested too deeply") from error


def is_setting_variable(name: str) -> bool:
    return _VARIABLE_PATTERN.fullmatch(name) is not None


def _apply_variables(values: dict[str, Any], environment: Mapping[str, str]) -> None:
    """Replace keys of `values`. Lists and tables are TOML, and other values are unquoted text."""
    for name, text in sorted(environment.items()):
        if not is_setting_variable(name):
            continue
        try:
            value = tomllib.loads(f"value = {text}")["value"] if text.startswith(("[", "{")) else text
        except tomllib.TOMLDecodeError as error:
            raise InvalidInputError(f"environment variable {name} is not a TOML value: {error}") from error
        section_name, _, key = name.removeprefix("COENGAGE_").partition("__")
        if not isinstance(section := values.setdefault(section_name.lower(), {}), dict):
            continue  # Validation refuses it.
        if section_name.lower() != "scenarios":
            section[key.lower()] = value
        elif key:
            section[_find_scenario_name(key, section)] = value
        elif isinstance(value, dict):
            section.update(value)
        else:
            raise InvalidInputError(f"environment variable {name} must be a TOML table of scenarios")


def _find_scenario_name(key: str, names: Collection[str]) -> str:
    """A `key` in upper case stands for the one of `names` that equals it in any case, or else for its lower case."""
    if not key.isupper():
        return key
    if len(matches := [name for name in names if name.upper() == key]) > 1:
        raise InvalidInputError(f"COENGAGE_SCENARIOS__{key} matches the scenarios {matches}: use COENGAGE_SCENARIOS")
    return matches[0] if matches else key.lower()


def read_config_values(path: Path | None) -> dict[str, Any]:
    try:
        return tomllib.loads(path.read_text(encoding="utf-8-sig")) if path else {}
    except (OSError, ValueError, RecursionError) as error:
        raise InvalidInputError(f"cannot read configuration file {path}: {error}") from error


def load_config(path: Path | None, environment: Mapping[str, str] | None = None) -> Config:
    """Read any file at `path` over the defaults. COENGAGE_SECTION__KEY in `environment` overrides a key."""
    values = read_config_values(path)
    _apply_variables(values, environment or {})
    config = parse_config(values)
    security, directory = config.security, path.absolute().parent if path else Path.cwd()
    paths = {"secrets_directory": directory / security.secrets_directory} if security.secrets_directory else {}
    for name, tls_path in ("tls_certificate", security.tls_certificate), ("tls_key", security.tls_key):
        if tls_path and os.path.exists(directory / tls_path):  # noqa: PTH110 (Path.exists can raise PermissionError)
            paths[name] = directory / tls_path
    return config.model_copy(update={"security": security.model_copy(update=paths)}) if paths else config
