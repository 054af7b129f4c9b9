"""`coengage init`."""

import collections
import datetime
import itertools
import re
import secrets
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import get_args

import click

from coengage.cli.current_settings import get_certificate_names, get_role, read_current_settings, read_node_configs
from coengage.cli.node_files import (
    SHARED_CONFIG_NAME,
    override_config,
    remove_unused_settings,
    share_host,
    write_config,
)
from coengage.cli.options import LocalPath
from coengage.config import Config, parse_config, read_config_values
from coengage.config.cluster import NAME_PATTERN, PORTS_PER_NODE, NodeConfig, Role, Scope
from coengage.config.storage_nodes import find_majority_host
from coengage.core.errors import InvalidInputError
from coengage.transport.credentials import (
    CertifiedKey,
    certify_storage_hosts,
    create_authority,
    issue_public_certificate,
    read_certificate_hosts,
    write_credentials,
)
from coengage.transport.security import TlsFiles

_BOOTSTRAP_WINDOW = datetime.timedelta(days=1)
_SECRETS_NAME = "secrets"
_AUTHORITY_KEY_NAME = "authority-key.pem"
_PUBLIC_AUTHORITY_NAMES = ("public-authority.pem", "public-authority-key.pem")
_DEFAULT_NODE = NodeConfig()


def _parse_hosts(_context: click.Context, _option: click.Parameter, values: tuple[str, ...]) -> list[str]:
    """Return the entries of the form HOST or HOST@ZONE."""
    entries = [entry.strip() for value in values for entry in value.split(",")]
    for entry in entries:
        if not all(re.fullmatch(NAME_PATTERN, part) for part in entry.split("@", 1)):
            raise click.BadParameter(f"expected a host name or an IPv4 address, optionally with @ZONE, got {entry!r}")
    return entries


def _remove_zones(entries: list[str]) -> list[str]:
    return [entry.partition("@")[0] for entry in entries]


def _collect_zones(entries: Iterable[str], existing: list[NodeConfig]) -> dict[str, str]:
    """Return the zones by host. One entry or existing node with a zone sets it for all new nodes on its host."""
    zones = {node.host: node.zone for node in existing if node.zone}
    for host, _, zone in (entry.partition("@") for entry in entries):
        if zone and zones.setdefault(host, zone) != zone:
            raise InvalidInputError(f"the host {host} is in two zones: {zones[host]} and {zone}")
    return zones


@click.command()
@click.option("--output-directory", required=True, type=LocalPath(file_okay=False))
@click.option("--storage", multiple=True, callback=_parse_hosts, metavar="HOSTS", help="Hosts of 3 or 5 storage nodes.")
@click.option("--servers", "server", multiple=True, callback=_parse_hosts, metavar="HOSTS", help="Shards x replicas.")
@click.option("--controllers", "controller", multiple=True, callback=_parse_hosts, metavar="HOSTS")
@click.option("--workers", "worker", multiple=True, callback=_parse_hosts, metavar="HOSTS")
@click.option(
    "--data-directory",
    type=LocalPath(),
    show_default="/var/lib/coengage",
    help="On each host, the parent of the nodes' data directories.",
)
@click.option("--port", type=int, show_default=str(_DEFAULT_NODE.http_port), help="Each host's first public port.")
@click.option(
    "--internal-port", type=int, show_default=str(_DEFAULT_NODE.port), help="Each host's first internal port."
)
@click.option(
    "--config", "config_path", type=click.Path(path_type=Path), help="Settings for the new nodes that read them."
)
@click.option("--no-public-tls", is_flag=True, help="Plain HTTP on the public port, for when a load balancer ends TLS.")
@click.option(
    "--public-names",
    multiple=True,
    callback=_parse_hosts,
    metavar="HOSTS",
    help="Further names in the new servers' certificates, such as a TCP load balancer's.",
)
def command(
    output_directory: Path,
    data_directory: Path | None,
    port: int | None,
    internal_port: int | None,
    config_path: Path | None,
    no_public_tls: bool,
    public_names: list[str],
    **entries_by_role: list[str],
) -> None:
    """Write the configuration and secrets of a cluster that spans machines.

    HOSTS are host names or IPv4 addresses, separated by commas. Name a host twice for two nodes on it.
    HOST@ZONE also names the host's failure domain, over which replicas are spread.
    With the output directory of an earlier run, this adds nodes to that cluster. A storage node then waits for
    `coengage storage add` or `replace`.
    """
    shared_path = output_directory / SHARED_CONFIG_NAME
    is_new_cluster = not shared_path.exists()
    base = parse_config(read_config_values(config_path))  # Relative paths refer to the hosts' directories.
    existing_configs = read_node_configs(output_directory)
    existing_nodes = [config.node for config in existing_configs.values()]
    zones = _collect_zones(itertools.chain(*entries_by_role.values()), existing_nodes)
    hosts_by_role = {role: _remove_zones(entries) for role, entries in entries_by_role.items()}
    node_options = {"data_directory": data_directory, "http_port": port, "port": internal_port}
    base = override_config(base, node={key: value for key, value in node_options.items() if value is not None})
    if is_new_cluster:
        shared = _create_shared_config(base, hosts_by_role)
    else:
        current = read_current_settings(output_directory, existing_configs, base, bool(hosts_by_role["server"]))
        if current != parse_config(read_config_values(shared_path)):
            write_config(shared_path, current)
            click.echo(f"Copied the changed settings of the existing nodes to {shared_path}.", err=True)
        shared = override_config(current, node={"check_settings": True})
        shared = override_config(shared, **base.model_dump(mode="json", exclude_unset=True))
    shared = override_config(shared, security={"secrets_directory": _SECRETS_NAME})
    configs = list(_plan_nodes(shared, hosts_by_role, existing_nodes))
    authority_path, authority_key_path = (output_directory / name for name in _PUBLIC_AUTHORITY_NAMES)
    needs_certificates = not no_public_tls and not shared.security.tls_certificate
    credentials = output_directory / _SECRETS_NAME, hosts_by_role["storage"], output_directory / _AUTHORITY_KEY_NAME
    if is_new_cluster:
        write_credentials(*credentials)
        if needs_certificates:
            # The random part lets a client trust the authorities of several clusters.
            name = f"CN=coengage public authority {secrets.token_hex(4)}"
            create_authority(name).write_files(authority_path, authority_key_path)
        write_config(shared_path, shared)
    elif hosts_by_role["storage"] and certify_storage_hosts(*credentials):
        for directory in output_directory.glob(f"hosts/*/{_SECRETS_NAME}"):
            shutil.copy(TlsFiles.from_directory(output_directory / _SECRETS_NAME).authority, directory)
        click.echo(
            f"{output_directory} had no {_AUTHORITY_KEY_NAME}, so the new hosts have a further authority. First copy "
            f"hosts/HOST/{_SECRETS_NAME} to each existing host, and restart its nodes, one at a time.",
            err=True,
        )
    authority = None
    if needs_certificates and authority_path.exists():  # Added servers have TLS only if the first ones do.
        authority = CertifiedKey.read_files(authority_path, authority_key_path)
        public_names = [*_remove_zones(public_names), *_read_public_names(existing_configs)]
    for config in configs:
        path = output_directory / "hosts" / config.node.host / f"{config.node.name}.toml"
        if zone := zones.get(config.node.host):
            config = override_config(config, node={"zone": zone})
        if authority and get_role(config.node) == "server":
            config = _add_public_certificate(config, path.parent, authority, public_names)
        write_config(path, remove_unused_settings(config, get_role(config.node)))
        shutil.copytree(output_directory / _SECRETS_NAME, path.parent / _SECRETS_NAME, dirs_exist_ok=True)
        click.echo(f"{config.node.host}: coengage node {get_role(config.node)} --config {path}")
        if get_role(config.node) == "storage" and not is_new_cluster:
            click.echo(f"Once it runs: coengage storage add {config.node.address} --config {shared_path}", err=True)
    click.echo(f"Copy {output_directory}/hosts/HOST to each host. The API keys are in {shared_path}.", err=True)
    if authority:
        click.echo(f"Clients use https://, and must trust {authority_path} (COENGAGE_CA_FILE).", err=True)
    if shared.security.tls_certificate:
        click.echo(f"Each server also needs {shared.security.tls_certificate} and its key.", err=True)


def _read_public_names(configs: dict[Path, Config]) -> Iterator[str]:
    """Yield the names in the existing servers' generated certificates, other than each one's host."""
    for path, config in configs.items():
        if (certificate_path := path.parent / get_certificate_names(config.node)[0]).exists():
            yield from set(read_certificate_hosts(certificate_path)) - {config.node.host}


def _add_public_certificate(config: Config, directory: Path, authority: CertifiedKey, names: list[str]) -> Config:
    """Write a server's certificate and key under `directory`, and return `config` with their relative paths."""
    certificate_name, key_name = get_certificate_names(config.node)
    certified_key = issue_public_certificate(authority, [config.node.host, *names])
    certified_key.write_files(directory / certificate_name, directory / key_name)
    return override_config(config, security={"tls_certificate": certificate_name, "tls_key": key_name})


def _create_shared_config(base: Config, hosts_by_role: dict[str, list[str]]) -> Config:
    if missing_roles := [role for role, hosts in hosts_by_role.items() if not hosts]:
        raise InvalidInputError(f"a new cluster needs hosts for every role, got none for {', '.join(missing_roles)}")
    if (server_count := len(hosts_by_role["server"])) < base.serving.shards:
        raise InvalidInputError(f"serving.shards={base.serving.shards} needs as many servers, got {server_count}")
    storage_hosts = hosts_by_role["storage"]
    if (host := find_majority_host(storage_hosts)) and set(itertools.chain(*hosts_by_role.values())) != {host}:
        node_count = storage_hosts.count(host)
        raise InvalidInputError(
            f"--storage puts {node_count} of {len(storage_hosts)} storage nodes on {host}, so losing that machine "
            "could lose acknowledged events: name other hosts, or one host once"
        )
    if "data_directory" not in base.node.model_fields_set:
        base = override_config(base, node={"data_directory": "/var/lib/coengage"})
    storage_configs = _plan_nodes(base, {"storage": hosts_by_role["storage"]}, [])
    cluster = {
        "storage_nodes": [config.node.address for config in storage_configs],
        "bootstrap_until": datetime.datetime.now(datetime.UTC) + _BOOTSTRAP_WINDOW,
    }
    api_keys = base.security.api_keys or {scope: (secrets.token_hex(24),) for scope in get_args(Scope)}
    encrypt_data = base.security.encrypt_data if "encrypt_data" in base.security.model_fields_set else True
    return override_config(base, cluster=cluster, security={"api_keys": api_keys, "encrypt_data": encrypt_data})


def _plan_nodes(shared: Config, hosts_by_role: dict[str, list[str]], existing: list[NodeConfig]) -> Iterator[Config]:
    """Yield the new nodes' configurations, with the lowest names and ports that no other node has."""
    names = {node.name for node in existing}
    used_ports: dict[str, set[int]] = collections.defaultdict(set)
    for node in existing:
        used_ports[node.host].update(range(node.port, node.port + PORTS_PER_NODE))
        if get_role(node) == "server":
            used_ports[node.host].add(node.http_port)
    node_counts = collections.Counter(itertools.chain((node.host for node in existing), *hosts_by_role.values()))
    server_counts = collections.Counter(node.host for node in existing if get_role(node) == "server")
    server_counts.update(hosts_by_role.get("server", ()))
    for role in get_args(Role):
        free_names = (name for index in itertools.count() if (name := f"{role}-{index}") not in names)
        for host, name in zip(hosts_by_role.get(role, ()), free_names, strict=False):
            port = _allocate_ports(used_ports[host], shared.node.port, PORTS_PER_NODE)
            values = {"name": name, "host": host, "port": port, "data_directory": shared.node.data_directory / name}
            if role == "server":
                values["http_port"] = _allocate_ports(used_ports[host], shared.node.http_port, 1)
                config = override_config(shared, node=values)
                yield share_host(config, server_counts[host], node_counts[host]) if node_counts[host] > 1 else config
            else:
                yield override_config(shared, node=values, security={"api_keys": {}})


def _allocate_ports(used_ports: set[int], first_port: int, count: int) -> int:
    port = next(port for port in itertools.count(first_port) if used_ports.isdisjoint(range(port, port + count)))
    used_ports.update(range(port, port + count))
    return port
