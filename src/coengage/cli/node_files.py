"""The node configurations that `up` and `init` write."""

from collections.abc import Mapping
from typing import Any

from coengage.config import Config, parse_config
from coengage.config.source import write_config
from coengage.config.usage import list_unused_keys

__all__ = ["SHARED_CONFIG_NAME", "override_config", "remove_unused_settings", "write_config"]

SHARED_CONFIG_NAME = "cluster.toml"  # The file in which `init` keeps the settings of all roles.


def override_config(config: Config, **sections: Mapping[str, Any]) -> Config:
    """Return `config` with the given keys replaced. Keys that were unset stay unset."""
    values = config.model_dump(mode="json", exclude_unset=True, exclude_none=True)
    return parse_config(values | {name: {**values.get(name, {}), **keys} for name, keys in sections.items()})


def remove_unused_settings(config: Config, role: str) -> Config:
    unused_keys = {section_name: keys for section_name, keys in list_unused_keys(config, role).items() if keys}
    return parse_config(config.model_dump(mode="json", exclude_unset=True, exclude_none=True, exclude=unused_keys))
