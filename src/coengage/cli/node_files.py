"""The node configurations that `up` and `init` write."""

from collections.abc import Mapping
from typing import Any

from coengage.config import Config, parse_config
from coengage.config.source import write_config
from coengage.config.usage import list_unused_keys

__all__ = ["SHARED_CONFIG_NAME", "override_config", "remove_unused_settings", "share_host", "write_config"]

SHARED_CONFIG_NAME = "cluster.toml"  # The file in which `init` keeps the settings of all roles.


def override_config(config: Config, **sections: Mapping[str, Any]) -> Config:
    """Return `config` with the given keys replaced. Keys that were unset stay unset."""
    values = config.model_dump(mode="json", exclude_unset=True, exclude_none=True)
    return parse_config(values | {name: {**values.get(name, {}), **keys} for name, keys in sections.items()})


def share_host(config: Config, server_count: int, node_count: int) -> Config:
    """Return a server's `config` for a host with several nodes. The servers get half of its memory, or their share."""
    memory = f"{int(1000 * max(1 / node_count, 1 / (2 * server_count), 0.01)) / 10:g}%"
    defaults = {"processes": 1, "memory": memory}
    return override_config(
        config, serving={key: defaults[key] for key in defaults.keys() - config.serving.model_fields_set}
    )


def remove_unused_settings(config: Config, role: str) -> Config:
    unused_keys = {section_name: keys for section_name, keys in list_unused_keys(config, role).items() if keys}
    return parse_config(config.model_dump(mode="json", exclude_unset=True, exclude_none=True, exclude=unused_keys))
