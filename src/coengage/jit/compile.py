"""The decorator that compiles every numba kernel."""

import contextlib
import functools
import pickle
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import filelock
import numba
import platformdirs
import xxhash
from numba.core.compiler_lock import global_compiler_lock

Function = TypeVar("Function", bound=Callable[..., Any])

_COMPILE_LOCK_TIMEOUT = 30.0
_PACKAGE_DIRECTORY = Path(__file__).parents[1]
_IMPORT_PATTERN = re.compile(r"^from coengage\.([\w.]+) import", re.MULTILINE)


@functools.cache
def _hash_source(path: Path) -> str:
    """Return a digest of the module at `path` and of the coengage modules that it imports, transitively."""
    source = path.read_text(encoding="utf-8")
    imported_paths = [_PACKAGE_DIRECTORY / f"{name.replace('.', '/')}.py" for name in _IMPORT_PATTERN.findall(source)]
    digests = [_hash_source(imported_path) for imported_path in imported_paths if imported_path.exists()]
    return xxhash.xxh3_64_hexdigest("".join([str(path), source, *digests]).encode())


def _compile_exclusively(compile_signature: Callable[[Any], Any], lock_path: Path, signature: Any) -> Any:
    """Let one process compile a kernel while the others wait to load it, unless that process is paused."""
    with global_compiler_lock, contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):  # A timeout, or a read-only cache.
            stack.enter_context(filelock.FileLock(lock_path, _COMPILE_LOCK_TIMEOUT))
        try:
            return compile_signature(signature)
        except (EOFError, pickle.UnpicklingError):  # numba doesn't sync its cache, so a power loss can truncate it.
            for path in lock_path.parent.rglob(f"*.{lock_path.stem}-*.nb[ci]"):
                path.unlink(missing_ok=True)
            return compile_signature(signature)


def compile_kernel(**options: Any) -> Callable[[Function], Function]:
    """Return a `numba.njit` decorator that releases the GIL and caches machine code on disk.

    numba invalidates its cache only when a kernel's own file changes. The cache directory is
    therefore keyed by the imported modules too, whose kernels and constants are inlined.
    """

    def decorate(function: Function) -> Function:
        configured_directory = numba.config.CACHE_DIR
        cache_root = Path(configured_directory or platformdirs.user_cache_path("coengage") / "kernels")
        cache_directory = cache_root / _hash_source(Path(function.__code__.co_filename))
        numba.config.CACHE_DIR = str(cache_directory)
        try:
            kernel = numba.njit(**{"cache": True, "nogil": True, "error_model": "numpy", **options})(function)
        finally:
            numba.config.CACHE_DIR = configured_directory
        lock_path = cache_directory / f"{function.__name__}.lock"
        if not numba.config.DISABLE_JIT:
            kernel.compile = functools.partial(_compile_exclusively, kernel.compile, lock_path)
        return kernel

    return decorate
