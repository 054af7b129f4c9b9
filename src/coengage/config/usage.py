"""Which roles and commands read each setting, so that none is ignored silently."""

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
    "build.freshness_deadline": ("controller",),
    "build.quality_gate": ("controller",),
    "ranking": _BUILDERS,
    "events": (*_BUILDERS, "server"),
    "log": ("controller",),
    "log.commit_interval": ("server", "storage"),
    "log.merged_directory": ("storage",),
    "log.archive": _ROLES,
    "serving": ("server",),
    "serving.shards": ("controller", "server"),
    "serving.pool_max_lag": ("server", "storage"),
    "serving.stale_after": ("controller", "server"),
    "serving.replicated_memory": ("controller",),
    "serving.pool_window": ("controller", "server", "evaluate"),
    "cluster": _ROLES,
    "node": _ROLES,
    "node.threads": ("storage", "worker"),
    "node.etcd_path": ("storage",),
    "security": _ROLES,
    "scenarios": ("server", "Recommender"),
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
