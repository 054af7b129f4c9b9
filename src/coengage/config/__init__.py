"""The TOML configuration."""

import os
import tomllib
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Self

from pydantic import ValidationError, model_validator

from coengage.config.base import Section
from coengage.config.build import BuildConfig
from coengage.config.cluster import ClusterConfig, NodeConfig, SecurityConfig
from coengage.config.events import EventsConfig, LogConfig
from coengage.config.ranking import RankingConfig
from coengage.config.serving import ServingConfig
from coengage.core.errors import InvalidInputError


class Config(Section):
    build: BuildConfig = BuildConfig()
    ranking: RankingConfig = RankingConfig()
    events: EventsConfig = EventsConfig()
    log: LogConfig = LogConfig()
    serving: ServingConfig = ServingConfig()
    cluster: ClusterConfig = ClusterConfig()
    node: NodeConfig = NodeConfig()
    security: SecurityConfig = SecurityConfig()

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


def load_config(path: Path | None) -> Config:
    """Read the file at `path`, or return the defaults if it is None."""
    if path is None:
        return Config()
    try:
        config = parse_config(tomllib.loads(path.read_text(encoding="utf-8-sig")))
    except (OSError, UnicodeDecodeError, tomllib.TOMLDecodeError) as error:
        raise InvalidInputError(f"cannot read configuration file {path}: {error}") from error
    security, directory = config.security, path.absolute().parent
    paths = {"secrets_directory": directory / security.secrets_directory} if security.secrets_directory else {}
    for name, tls_path in ("tls_certificate", security.tls_certificate), ("tls_key", security.tls_key):
        if tls_path and os.access(directory / tls_path, os.F_OK):
            paths[name] = directory / tls_path
    return config.model_copy(update={"security": security.model_copy(update=paths)}) if paths else config
