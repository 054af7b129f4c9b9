"""numba's cache of machine code, in a directory that may be read-only, full or missing."""

import contextlib
from typing import Any

from numba.core.caching import CompileResultCacheImpl, FunctionCache, UserProvidedCacheLocator


class _Locator(UserProvidedCacheLocator):  # type: ignore[misc]
    @classmethod
    def get_suitable_cache_subpath(cls, py_file: str) -> str:
        """The cache directory already identifies the module, so installations of the same source share kernels."""
        return ""

    def ensure_cache_path(self) -> None:
        with contextlib.suppress(OSError):
            super().ensure_cache_path()


class _Implementation(CompileResultCacheImpl):  # type: ignore[misc]
    _locator_classes = (_Locator,)


class KernelCache(FunctionCache):  # type: ignore[misc]
    """Uses `numba.config.CACHE_DIR` as it is at construction. Every process compiles an unsaved kernel."""

    _impl_class = _Implementation

    def _guard_against_spurious_io_errors(self) -> Any:
        return contextlib.suppress(OSError)
