import ast
from pathlib import Path

import pytest

import coengage

PACKAGE_DIRECTORY = Path(coengage.__file__).parent
BASE = {"config", "core", "jit"}
NETWORK = BASE | {"etcd", "transport"}
ALGORITHMS = BASE | {"events", "graph", "index", "live", "model", "retrieval"}
ALLOWED_IMPORTS = {
    "jit": set(),
    "config": {"core"},
    "core": BASE,
    "events": BASE,
    "graph": BASE | {"events"},
    "model": BASE | {"graph"},
    "index": BASE | {"events", "graph", "migrations"},
    "retrieval": BASE | {"events", "index", "live", "model"},
    "live": BASE
    | {"events", "index"}
    | {f"retrieval.{module}" for module in ("attributes", "graph", "graph_reads", "profiles", "shard")},
    "migrations": NETWORK | {"events", "index", "log.format", "roles.storage.etcd_wal"},
    "transport": BASE,
    "etcd": NETWORK | {"migrations"},
    "log": NETWORK | {"events", "migrations"},
    "publication": NETWORK | {"migrations.manifests"},
    "follow": NETWORK | {"client.connection", "client.failover", "events", "log", "migrations", "publication"},
    "build": ALGORITHMS | NETWORK | {"publication"},
    "roles.storage": NETWORK | {"events", "log", "migrations", "publication"},
    "roles.worker": NETWORK | {"build", "log"},
    "roles.controller": NETWORK | {"build", "events", "follow", "log", "publication"},
    "roles.server": NETWORK | {"events", "follow", "index", "live", "log", "publication", "retrieval"},
    "client": {"core", "events"},
    "kafka": {"client", "core", "events"},
    "evaluation": ALGORITHMS | {"build", "recommender"},
    "cli": ALGORITHMS
    | NETWORK
    | {"build", "client", "evaluation", "follow", "kafka", "log", "migrations", "publication", "recommender", "roles"},
}
# The sibling subpackages that each subpackage may import.
ALLOWED_SIBLINGS = {
    "log": {
        "format": set(),
        "embedded": {"format"},
        "metadata": {"format", "maintenance.compaction_plan"},
        "read": {"archive.bundle", "archive.store", "embedded", "format", "metadata", "relay.channel"},
        "tail": {"format", "metadata", "read", "relay.channel"},
        "write": {"archive", "format", "maintenance.compaction_plan", "metadata", "read", "relay.channel"},
        "relay": {"format", "metadata", "read", "tail", "write"},
        "maintenance": {"archive", "format", "imports.importer", "metadata", "read", "write"},
        "imports": {"archive", "format", "maintenance", "metadata", "read", "tail.tombstone_cache", "write"},
        "archive": {"format", "maintenance", "metadata", "read"},
        "backup": {"archive", "format", "maintenance", "metadata", "read", "write"},
    },
    "roles.server": {
        "runtime": set(),
        "http": {"runtime"},
        "shards": {"http", "runtime", "versions"},
        "feed": {"runtime", "shards", "versions"},
        "versions": {"feed", "processes.process_pool", "runtime"},
        "reads": {"http", "runtime", "shards", "versions"},
        "app": {"http", "reads", "runtime", "shards"},
        "batching": {"http", "reads", "runtime", "shards", "versions"},
        "ingest": {"app", "http", "runtime"},
        "routing": {"app", "batching", "http", "ingest.channel", "processes.main_requests", "reads", "runtime"},
        "processes": {"app", "batching", "http", "ingest", "reads", "routing", "runtime", "shards", "versions"},
    },
}


def list_imported_names(path):
    for node in ast.walk(ast.parse(path.read_text(encoding="utf-8"))):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            assert node.level == 0, f"{path} has a relative import, which the kernel cache key does not follow"
            yield from (f"{node.module}.{alias.name}" for alias in node.names)


def test_every_package_lists_its_imports():
    paths = [*PACKAGE_DIRECTORY.glob("*/__init__.py"), *PACKAGE_DIRECTORY.glob("roles/*/__init__.py")]
    assert {".".join(path.parent.relative_to(PACKAGE_DIRECTORY).parts) for path in paths} == {*ALLOWED_IMPORTS, "roles"}


@pytest.mark.parametrize("package", ALLOWED_IMPORTS)
def test_package_imports_only_allowed_packages(package):
    allowed_prefixes = tuple(f"coengage.{name}." for name in {package, *ALLOWED_IMPORTS[package]})
    for path in PACKAGE_DIRECTORY.joinpath(*package.split(".")).rglob("*.py"):
        names = [name for name in list_imported_names(path) if name.count(".") > 1 and name.startswith("coengage.")]
        assert [name for name in names if not f"{name}.".startswith(allowed_prefixes)] == [], path


@pytest.mark.parametrize("package", ALLOWED_SIBLINGS)
def test_subpackages_import_only_allowed_siblings(package):
    directory = PACKAGE_DIRECTORY.joinpath(*package.split("."))
    assert {path.parent.name for path in directory.glob("*/__init__.py")} == set(ALLOWED_SIBLINGS[package])
    assert {path.name for path in directory.glob("*.py")} <= {"__init__.py", "node.py"}
    prefix = f"coengage.{package}."
    for subpackage, siblings in ALLOWED_SIBLINGS[package].items():
        allowed_prefixes = tuple(f"{prefix}{name}." for name in {subpackage, *siblings})
        for path in (directory / subpackage).rglob("*.py"):
            names = [name for name in list_imported_names(path) if name.startswith(prefix)]
            assert [name for name in names if not f"{name}.".startswith(allowed_prefixes)] == [], path
