import ast
from pathlib import Path

import pytest

import coengage

PACKAGE_DIRECTORY = Path(coengage.__file__).parent
LAYERS = ["core", "graph", "model", "retrieval", "cluster", "log", "build", "controller", "server", "api", "cli"]


def list_imported_names(path):
    for node in ast.walk(ast.parse(path.read_text(encoding="utf-8"))):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            assert node.level == 0, f"{path} has a relative import, which the kernel cache key does not follow"
            yield from (f"{node.module}.{alias.name}" for alias in node.names)


def test_every_package_is_a_layer():
    assert {path.parent.name for path in PACKAGE_DIRECTORY.glob("*/__init__.py")} == set(LAYERS)


@pytest.mark.parametrize("layer", LAYERS)
def test_layer_imports_no_later_layer(layer):
    forbidden_prefixes = tuple(f"coengage.{name}." for name in LAYERS[LAYERS.index(layer) + 1 :])
    for path in (PACKAGE_DIRECTORY / layer).rglob("*.py"):
        assert [name for name in list_imported_names(path) if f"{name}.".startswith(forbidden_prefixes)] == [], path
