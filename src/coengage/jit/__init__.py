"""Support for numba kernels: compilation, intrinsics, vectors, memory and system calls."""
