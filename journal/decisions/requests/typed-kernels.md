# Typed kernel arguments

## Problem

In release 0.4.0, 459 of the 491 parameters of the serving kernels were `int`: addresses, counts and flags alike. Neither mypy nor
numba could see a swapped argument, numba's bounds checks covered nothing, and buffer capacities were literals that depended on
limits in other files.

## Options

An earlier experiment timed one accumulate-and-select kernel in each style, relative to raw addresses, in batches of 1:

| Style | Time | Why not |
| --- | --: | --- |
| Named tuple of NumPy arrays from Python | 2.0 to 2.8 | Unboxing costs 12 to 22 µs per call |
| numba's structref | 1.23 | Needs reference counting |
| Structured dtype with nested arrays | 1.2 | Fixed sizes |
| An annotated class behind one pointer, with NumPy array fields | 1.01 to 1.04 | Signed indexes pay 21 to 24% for wraparound, so each needs a cast, and `uint64 + int64` is a float. Kernels can't assign array fields. |

## Choice

The last style, with an `Array` type of our own in place of NumPy's: an address and a length, like a Go slice.

- It has no negative indexes, and every integer loads as an int64. So no subscript needs a cast.
- Kernels can slice it and store it in a field. A seed's list can therefore be a row of a file or a part of a peer's reply.
- `compile_kernel` compiles a typed kernel once, for its annotations. That also ends the second specializations that literal
  arguments caused.
- `NUMBA_BOUNDSCHECK=1` checks every element, vector and view access. `tests/retrieval/test_bounds.py` runs the engine's tests so,
  including a request with every limit at its maximum. That replaces the guard pages that a review proposed.

A call from Python with one struct and two integers takes 0.62 µs (one run).

## What went wrong

- The source table chains its kernels through closures that share a name. Each waited 30 s for the file lock that its caller held
  under that name. Only cached kernels take the lock now.
- The cache key didn't follow `from package import module`, which the source table uses. It does now.

The build's kernels still use raw addresses in `graph/` and `core/row_gather.py`.
