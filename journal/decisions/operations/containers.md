# Running in containers

**Problem.** A review of our assumptions found that no cluster started on conda-forge's Python, with Debian's `127.0.1.1`
entry, or with a read-only cache, and that thread counts and the memory check ignored cgroups.

| Fault | Options | Choice |
| --- | --- | --- |
| No `os.memfd_create` | Detect it and fall back, or always call libc | Always libc: one path |
| The own name is 127.0.1.1 | Refuse; bind the address of the route to a storage node; bind all addresses | All addresses. The route's address was the review's proposal, but nodes also connect to their own machine by its name. |
| Dask on 0.0.0.0 probes the route to a public address | Bind a concrete address, or give its listener a default host | The default host, with `contact_address` for the advertised name |
| numba refuses a cache that it can't write | Copy the cache to /tmp in each process; compile without a cache; ignore write errors | Ignore write errors. It needs numba's cache classes, but also covers a full disk. |
| numba keys its cache by CPU model | One generic target, or one per x86-64 level | One per level, since the kernels have AVX2 and AVX-512 paths. The entry point asks the dynamic loader for the level. The speed against the exact model is not measured; the path for AVX-512 VBMI is not used. |
| cgroup limits | `dask.system`, or read the files | Read the files: we also need the usage, and the limits of ancestors |

The page cache counts as available memory, and shared memory does not, because it holds the served version.

Override variables have two underscores, because Kubernetes sets `COENGAGE_SERVICE_HOST` for a service named `coengage`.

**Check.** On conda-forge's Python 3.14, the image's `demo --exit` step passed for both levels. With that cache read-only,
`benchmarks/chart_check.py` ran 11 nodes as user 10001 through ingest, a build and a request: 42 s with the chart's settings,
and 41 s with `127.0.1.1` and no bind address. There was no container runtime, so the Dockerfile itself has never been built.
