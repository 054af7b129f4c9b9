"""Which roles and commands read each setting, so that none is ignored silently."""

import hashlib
import json
from typing import Any

from coengage.config import Config

_ROLES = ("storage", "server", "controller", "worker")
_BUILDERS = ("controller", "evaluate", "Recommender")

# By section, and by key for the keys that differ from their section.
_READERS = {
    "build": _BUILDERS,
    "build.refresh_interval": ("controller", "server"),
    "build.history_window": ("controller",),
    "build.encoder": (*_BUILDERS, "worker"),
    "build.encoder_options": (*_BUILDERS, "worker"),
    "build.task_memory": (*_BUILDERS, "worker"),
    "build.exportable_versions": ("controller",),
    "build.freshness_deadline": ("controller", "server"),
    "build.quality_gate": ("controller",),
    "ranking": _BUILDERS,
    "events": (*_BUILDERS, "server"),
    "log": ("controller",),
    "log.commit_interval": ("server", "storage"),
    "log.merged_directory": ("storage",),
    "log.archive": _ROLES,
    "log.follow": ("storage", "server", "controller"),
    "serving": ("server",),
    "serving.shards": ("controller", "server"),
    "serving.pool_max_lag": ("server", "storage"),
    "serving.stale_after": ("controller", "server"),
    "serving.replicated_memory": _BUILDERS,
    "serving.resident_versions": ("controller",),
    "serving.pool_window": ("controller", "server", "evaluate"),
    "cluster": _ROLES,
    "node": _ROLES,
    "node.threads": ("storage", "worker"),
    "node.machine_id": ("storage",),
    "node.etcd_path": ("storage",),
    "security": _ROLES,
    "security.follow_api_key": ("controller",),
    "security.follow_ca_file": ("controller",),
    "scenarios": ("server", "Recommender"),
}
# The roles whose nodes must agree on a setting, where those are not all of its readers.
_SHARING_ROLES = {
    "build.encoder": ("controller",),
    "build.encoder_options": ("controller",),
    "build.refresh_interval": ("controller",),
    "build.task_memory": ("controller",),
    "log.merged_directory": (),
    "serving.shards": ("controller",),
    "serving.processes": (),
    "serving.memory": (),
    "serving.live_memory": (),
    "serving.impression_memory": (),
    "serving.max_connections": (),
    "cluster": (),
    "node": (),
    "security": (),
    "security.encrypt_data": _ROLES,
    "security.api_keys": ("server",),
}


def get_readers(section_name: str, key: str) -> tuple[str, ...]:
    return _READERS.get(f"{section_name}.{key}", _READERS[section_name])


def list_unused_keys(config: Config, reader: str) -> dict[str, set[str]]:
    """Return the keys that `config` sets, but that the role or command `reader` doesn't read, by section."""
    return {
        section_name: {key for key in section if reader not in get_readers(section_name, key)}
        for section_name, section in config.model_dump(exclude_unset=True).items()
    }


def describe_unused_settings(config: Config, reader: str) -> list[str]:
    return [
        f"{reader} ignores {section_name}.{key}, which applies to: {', '.join(get_readers(section_name, key))}"
        for section_name, keys in list_unused_keys(config, reader).items()
        for key in sorted(keys)
    ]


def get_sharing_roles(name: str) -> tuple[str, ...]:
    """Return the roles whose nodes must all have the same value of the setting `name`, which is SECTION.KEY."""
    section_name, _, key = name.partition(".")
    return _SHARING_ROLES.get(name, _SHARING_ROLES.get(section_name, get_readers(section_name, key)))


def list_changed_settings(config: Config) -> dict[str, Any]:
    """Return the values that differ from their defaults, by SECTION.KEY."""
    sections = config.model_dump(mode="json")
    sections["security"]["api_keys"] = {
        scope: sorted({*keys}) for scope, keys in config.security.api_keys.items() if keys
    }
    return {
        f"{section_name}.{key}": value
        for section_name, defaults in Config().model_dump(mode="json").items()
        for key, value in sections[section_name].items()
        if value != defaults.get(key)
    }


def compute_setting_digests(config: Config, role: str) -> dict[str, str]:
    """Return hashes of the changed settings that `role` shares with other nodes. Some values are secret."""
    return {
        name: hashlib.sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()[:12]
        for name, value in list_changed_settings(config).items()
        if role in get_sharing_roles(name)
    }
