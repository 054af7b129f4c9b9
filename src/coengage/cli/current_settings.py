"""The settings of an existing cluster, from the files that `init` wrote and that an operator may have edited since."""

from pathlib import Path
from typing import Any

from coengage.cli.node_files import SHARED_CONFIG_NAME
from coengage.config import Config, parse_config, read_config_values
from coengage.config.cluster import NodeConfig
from coengage.config.usage import get_sharing_roles, list_changed_settings
from coengage.core.errors import InvalidInputError

_CERTIFICATE_SETTINGS = ("security.tls_certificate", "security.tls_key")


def get_role(node: NodeConfig) -> str:
    return node.name.partition("-")[0]


def get_certificate_names(node: NodeConfig) -> tuple[str, str]:
    """Return the relative paths of the certificate and the key that `init` generates for a server."""
    return f"tls/{node.name}.pem", f"tls/{node.name}-key.pem"


def read_node_configs(output_directory: Path) -> dict[Path, Config]:
    return {path: parse_config(read_config_values(path)) for path in sorted(output_directory.glob("hosts/*/*.toml"))}


def read_current_settings(
    output_directory: Path, nodes: dict[Path, Config], overrides: Config, adds_servers: bool
) -> Config:
    """Return the shared file with the later changes of all `nodes`.

    Raise InvalidInputError if the current value of a setting is ambiguous, unless `overrides` sets it.
    """
    shared_path = output_directory / SHARED_CONFIG_NAME
    values = read_config_values(shared_path)
    shared, overridden = list_changed_settings(parse_config(values)), overrides.model_dump(exclude_unset=True)
    settings = {path: list_changed_settings(config) for path, config in nodes.items()}
    for name in sorted(set(shared).union(*settings.values())):
        section_name, _, key = name.partition(".")
        roles = ("server",) if adds_servers and name in _CERTIFICATE_SETTINGS else get_sharing_roles(name)
        node_values: dict[Path, Any] = {
            path: None if (value := settings[path].get(name)) in get_certificate_names(config.node) else value
            for path, config in nodes.items()
            if get_role(config.node) in roles
        }
        changed_paths = [path for path, value in node_values.items() if value != shared.get(name)]
        if not changed_paths or key in overridden.get(section_name, ()):
            continue
        value = node_values[changed_paths[0]]
        other_paths = [path for path in node_values if node_values[path] != value]
        if other_paths or any(path.stat().st_mtime_ns <= shared_path.stat().st_mtime_ns for path in changed_paths):
            raise InvalidInputError(
                f"{name} differs between {changed_paths[0]} and {[*other_paths, shared_path][0]}: "
                "give both the current value, set it in --config, or delete the file of a removed node"
            )
        values.setdefault(section_name, {})[key] = value
        if value is None:
            del values[section_name][key]
    return parse_config(values)
