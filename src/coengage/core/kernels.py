"""The decorator that compiles every numba kernel."""

import functools
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import numba
import platformdirs
import xxhash

Function = TypeVar("Function", bound=Callable[..., Any])

_PACKAGE_DIRECTORY = Path(__file__).parents[1]
_IMPORT_PATTERN = re.compile(r"^from coengage\.([\w.]+) import", re.MULTILINE)


@functools.cache
def _hash_source(path: Path) -> str:
    """Return a digest of the module at `path` and of the coengage modules that it imports, transitively."""
    source = path.read_text(encoding="utf-8")
    imported_paths = [_PACKAGE_DIRECTORY / f"{name.replace('.', '/')}.py" for name in _IMPORT_PATTERN.findall(source)]
    digests = [_hash_source(imported_path) for imported_path in imported_paths if imported_path.exists()]
    return xxhash.xxh3_64_hexdigest("".join([source, *digests]).encode())


def compile_kernel(**options: Any) -> Callable[[Function], Function]:
    """Return a `numba.njit` decorator that releases the GIL and caches machine code on disk.

    numba invalidates its cache only when a kernel's own file changes. The cache directory is
    therefore keyed by the imported modules too, whose kernels and constants are inlined.
    """

    def decorate(function: Function) -> Function:
        configured_directory = numba.config.CACHE_DIR
        cache_root = Path(configured_directory or platformdirs.user_cache_path("coengage") / "kernels")
        numba.config.CACHE_DIR = str(cache_root / _hash_source(Path(function.__code__.co_filename)))
        try:
            return numba.njit(**{"cache": True, "nogil": True, "error_model": "numpy", **options})(function)
        finally:
            numba.config.CACHE_DIR = configured_directory

    return decorate
