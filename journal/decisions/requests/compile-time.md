# The time to compile the kernels

**Problem.** A cold start compiled for 609 CPU-seconds, against 329 in 0.5.1. That delays every first start, and CI.

## Where the time went

`respond_locally` with an empty cache, in CPU-seconds, timed around numba's passes. Each column is one run on a machine with a load of 50 to 110 on 32 cores.

| Phase | Before | Callees are only linked | And not inlined by accident |
| --- | --: | --: | --: |
| LLVM's module optimization | 154 | 50 | 10 |
| Machine code | 100 | 30 | 6 |
| numba's type inference and lowering | 21 | 22 | 22 |
| Others | 28 | 24 | 23 |
| **Total** | **303** | **126** | **61** |
| Size of the machine code | | 365 kB | 133 kB |

- **numba finishes every callee as if Python could call it.** It links the callee's own callees, optimizes the module twice and emits machine code.
  Each caller repeats all that, so a function at depth 8 was optimized 16 times. `jit/link_only.py` skips these steps for `compile_helper` and `compile_inline`.
  It overrides private methods of numba, whose version range is pinned. The image and CI compile every kernel, so a change there fails at once.
- **`forceinline` is inherited.** A `compile_helper` whose first caller was a `compile_inline` was inlined everywhere, and so were its callees. One function of 171 kB held 24
  copies of the filter. The result also depended on the order in which a process compiled its kernels.

Wrong guess: that a few large kernels or unrolled vector loops took the time.

## Whole starts

Each figure is one run with an empty cache, in CPU-seconds, at a load of about 65.

| | 0.5.1 | Before | After |
| --- | --: | --: | --: |
| All kernels of a server, simultaneously | 228 | 478 | 131 |
| `benchmarks.fit` of 99,000 events, of which the fit takes 45 | [329](../../measurements/build/steady-state-build.md), earlier | 609, beside it | 261 |

The kernels are as fast as before: a build of 300,000 nodes took 45.7 and 44.1 CPU-seconds against 44.4 and 44.5, and the engine 0.99 to 1.02 times as long.

What remains is numba's Python, about 0.1 s for each function.
