"""The decorator that compiles every numba kernel."""

import contextlib
import functools
import inspect
import pickle
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import filelock
import numba
import platformdirs
import xxhash
from numba import TypingError, types
from numba.core.compiler_lock import global_compiler_lock
from numba.core.registry import cpu_target

from coengage.jit import lowering  # noqa: F401  Registers Array and Struct with numba.
from coengage.jit.cache import KernelCache
from coengage.jit.types import ArrayType, StructType, get_numba_type

Function = TypeVar("Function", bound=Callable[..., Any])

_COMPILE_LOCK_TIMEOUT = 30.0
# Without a value, `forceinline` is inherited from the caller that happens to compile a kernel first.
_DEFAULT_OPTIONS = {"nogil": True, "error_model": "numpy", "forceinline": False}
_PACKAGE_DIRECTORY = Path(__file__).parents[1]
_IMPORT_PATTERN = re.compile(r"^from coengage\.([\w.]+) import (\([^)]*|.*)", re.MULTILINE)


def _list_imported_paths(source: str) -> list[Path]:
    """Return the files of the coengage modules in `from module import name` and `from package import module`."""
    paths = []
    for module, names in _IMPORT_PATTERN.findall(source):
        base_path = _PACKAGE_DIRECTORY.joinpath(*module.split("."))
        paths += [base_path / name for name in re.findall(r"\w+", names)] if base_path.is_dir() else [base_path]
    return [path.with_suffix(".py") for path in paths if path.with_suffix(".py").exists()]


@functools.cache
def _hash_source(path: Path) -> str:
    """Return a digest of the module at `path` and of the coengage modules that it imports, transitively."""
    source = path.read_text(encoding="utf-8")
    digests = map(_hash_source, _list_imported_paths(source))
    name = str(path).removeprefix(str(_PACKAGE_DIRECTORY))
    settings = f"{numba.__version__} {numba.config.BOUNDSCHECK}"
    return xxhash.xxh3_64_hexdigest("".join([name, settings, source, *digests]).encode())


def get_declared_types(function: Callable[..., Any]) -> tuple[Any, ...] | None:
    """Return the numba types of the parameters, if their annotations define all and one is an Array or a Struct."""
    declared = tuple(get_numba_type(value.annotation) for value in inspect.signature(function).parameters.values())
    is_typed = None not in declared and any(isinstance(value, ArrayType | StructType) for value in declared)
    return declared if is_typed else None


def _compile_declared(compile_signature: Callable[[Any], Any], declared: tuple[Any, ...], received: Any) -> Any:
    """Compile the only specialization of a typed kernel. numba then converts scalar arguments to it."""
    for expected_type, received_type in zip(declared, received, strict=True):
        if expected_type != received_type and not all(
            isinstance(value, types.Number | types.Boolean) for value in (expected_type, received_type)
        ):
            raise TypingError(f"a kernel's argument must be {expected_type}, got {received_type}")
    return compile_signature(declared)


def _compile_exclusively(compile_signature: Callable[[Any], Any], lock_path: Path, signature: Any) -> Any:
    """Let one process compile a kernel while the others wait to load it, unless that process is paused."""
    with global_compiler_lock, contextlib.ExitStack() as stack:
        cpu_target.target_context.refresh()  # A process's first one takes 0.5 s, for which no other must wait.
        with contextlib.suppress(OSError):  # A timeout, or a read-only cache.
            stack.enter_context(filelock.FileLock(lock_path, _COMPILE_LOCK_TIMEOUT))
        try:
            return compile_signature(signature)
        except (EOFError, pickle.UnpicklingError):  # numba doesn't sync its cache, so a power loss can truncate it.
            for path in lock_path.parent.rglob(f"*.{lock_path.stem}-*.nb[ci]"):
                path.unlink(missing_ok=True)
            return compile_signature(signature)


def compile_kernel(*, cache: bool = True, **options: Any) -> Callable[[Function], Function]:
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
            kernel = numba.njit(**_DEFAULT_OPTIONS | options)(function)
            if cache:
                kernel._cache = KernelCache(function)
        finally:
            numba.config.CACHE_DIR = configured_directory
        lock_path = cache_directory / f"{function.__name__}.lock"
        if not numba.config.DISABLE_JIT:
            if cache:
                kernel.compile = functools.partial(_compile_exclusively, kernel.compile, lock_path)
            if declared := get_declared_types(function):
                kernel.compile = functools.partial(_compile_declared, kernel.compile, declared)
        return kernel

    return decorate
