# memory4-2: an unwritable kernel cache enlarges a server

Found by an independent model-run test of the servers' memory (memory4-2).

**Symptom.** With an empty, unwritable cache, a server with one request process had 1,361 MiB of private memory. With a complete, read-only one, it had 342 MiB. Both answered.

**Cause.** The compiler's subprocess passes its kernels through the cache. Without one, each process compiles them, and keeps the compiler's memory.
A kernel also counted as cached if only another CPU's was, as in the container image on a CPU without AVX2.

**Fix.** The check reads the cache's index for this CPU. If a serving kernel is missing and can't be stored, a server uses `kernels/` in its data directory as its cache.
With an empty, unwritable cache, it then had 401 MiB.

**Rejected.** A fixed name in `/tmp` would let another user supply machine code.

**Cost.** Such a server compiles all serving kernels once per data directory and release, and keeps those of earlier releases there.

**Test.** The tests of an unwritable cache and of another CPU in tests/server/test_kernel_compiler.py. The first replaces an expected failure, which expected the
same result from an import alone. It runs the server's startup code.
