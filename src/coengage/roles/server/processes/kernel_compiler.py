"""Fills a cold kernel cache in a subprocess. A process that compiles the serving kernels retains over 300 MiB."""

import asyncio
import os
import subprocess
import sys
import threading
from pathlib import Path

import numba

from coengage.jit.cache import KernelCache
from coengage.retrieval.warmup import KERNEL_GROUPS, compile_kernels, is_compiled
from coengage.roles.server.batching.direct import DIRECT_KERNELS, compile_direct_kernels

_POLL_INTERVAL = 0.1
_KERNELS = [kernel for group in (*KERNEL_GROUPS, DIRECT_KERNELS) for kernel in group]


def compile_all_kernels() -> None:
    compile_kernels()
    compile_direct_kernels()


def can_fill_kernel_cache() -> bool:
    """Return whether the cache lacks a serving kernel, and can store it."""
    return any(not is_compiled(kernel) and os.access(kernel.stats.cache_path, os.W_OK) for kernel in _KERNELS)


def replace_unwritable_cache(directory: Path) -> None:
    """If the cache lacks a serving kernel and can't store it, use `directory` in this process and its subprocesses."""
    if all(os.access(kernel.stats.cache_path, os.W_OK) or is_compiled(kernel) for kernel in _KERNELS):
        return
    for kernel in _KERNELS:
        source_hash = Path(kernel.stats.cache_path).name  # See `compile_kernel`.
        numba.config.CACHE_DIR = str(directory.absolute() / source_hash)
        kernel._cache = KernelCache(kernel.py_func)
    numba.config.CACHE_DIR = os.environ["NUMBA_CACHE_DIR"] = str(directory.absolute())


async def fill_kernel_cache() -> None:
    """If the subprocess fails, the load of a version compiles the remaining kernels and reports any error."""
    if can_fill_kernel_cache():
        command = [sys.executable, "-P", "-m", __name__]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            try:
                while process.poll() is None:
                    await asyncio.sleep(_POLL_INTERVAL)
            finally:
                process.kill()


def _exit_with_parent() -> None:
    os.read(sys.stdin.fileno(), 1)
    os._exit(1)


if __name__ == "__main__":
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    compile_all_kernels()
    os._exit(0)  # Finalizing the compiler's objects takes seconds.
