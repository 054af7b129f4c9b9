import ast
from pathlib import Path

import pytest

import coengage

PACKAGE_DIRECTORY = Path(coengage.__file__).parent
BASE = {"config", "core", "jit"}
NETWORK = BASE | {"etcd", "transport"}
ALGORITHMS = BASE | {"events", "graph", "index", "model", "retrieval"}
ALLOWED_IMPORTS = {
    "jit": set(),
    "config": {"core"},
    "core": BASE,
    "events": BASE,
    "graph": BASE | {"events"},
    "model": BASE | {"graph"},
    "index": BASE | {"events", "graph"},
    "retrieval": BASE | {"events", "index", "model"},
    "transport": BASE,
    "etcd": NETWORK,
    "log": NETWORK | {"events"},
    "publication": NETWORK,
    "build": ALGORITHMS | NETWORK | {"publication"},
    "roles.storage": NETWORK | {"events", "log", "publication"},
    "roles.worker": NETWORK | {"build", "log"},
    "roles.controller": NETWORK | {"build", "events", "log", "publication"},
    "roles.server": NETWORK | {"events", "index", "log", "publication", "retrieval"},
    "client": {"core", "events"},
    "kafka": {"client", "core", "events"},
    "evaluation": ALGORITHMS | {"build", "recommender"},
    "cli": ALGORITHMS
    | NETWORK
    | {"build", "client", "evaluation", "kafka", "log", "publication", "recommender", "roles"},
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
