# memory4-2: an unwritable kernel cache enlarges a server

Found by an independent model-run test of the servers' memory (memory4-2).

**Symptom.** With an empty, unwritable cache, a server with one request process had 1,361 MiB of private memory. With a complete, read-only one, it had 342 MiB. Both answered.

**Cause.** The compiler's subprocess passes its kernels through the cache. Without one, each process compiles them, and keeps the compiler's memory.

**Open.** No fix was tried. It needs a second, private cache directory that is chosen before the kernels are imported. A fixed name in `/tmp` would let another user supply machine code.
A writable `NUMBA_CACHE_DIR` avoids the bug.

**Test.** `test_compiler_also_runs_with_an_unwritable_cache` is an expected failure. It checks the cause, because measuring the memory takes minutes.
