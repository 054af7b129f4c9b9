# Undocumented interfaces of dependencies

**Problem.** `make install` uses the lock file, but `pip install` takes the newest releases. Several modules use interfaces
that a release may change without notice, and nothing had an upper bound. dask, llvmlite, starlette, tornado and yarl were
imported without being declared.

| Package | What we use | Documented alternative |
| --- | --- | --- |
| aiohttp | `BaseConnector._create_connection`, for the peer handshake and etcd's connection rate | The client reference tells subclasses to override it, but gives another signature and no result type. `socket_factory` returns a socket before it is connected, so it can't run a handshake. |
| aiohttp | `ResponseHandler`, `_release` and `_conns`, to stop an idle connection's read timer and to reuse the newest connection | None |
| distributed | An entry in `Worker.extensions`, for the tasks' shared state | `WorkerPlugin`, which replaced it |
| distributed | `Scheduler.worker_send` and `Worker.stream_handlers`, to send a stage before its tasks | `Client.run` is a separate call that waits for the worker, and is not ordered with tasks. |
| distributed | `heartbeat_interval`, `Server.close`, and the name `time` in `distributed.batched` | None |
| pyiceberg | `PyArrowFileIO._initialize_fs`, to give it our file system | Properties, from which it creates its own S3 client and asks AWS for the region |
| tornado | `IOLoop.time`, replaced by `time.monotonic` in controller and worker processes | None. Its documentation says that a monotonic clock is **not supported** any more. Without it, a clock set back stalls every periodic callback, heartbeats included. |
| numba | `global_compiler_lock`, `cgutils`, `cpu_target`, subclasses of its cache in `Dispatcher._cache`, and a wrapper around `Dispatcher.compile` | None |

The public port's TLS also opens the file of the `_ssl` module, to find the OpenSSL that it uses ([request-styles.md](../requests/request-styles.md)).

These packages are bounded below their next minor release. To raise a bound, run the tests and `python -m tests.faults.campaign`.
The cost is that an application which needs only the client also gets the bounds.

With every direct dependency at its lowest allowed version (`uv pip compile --resolution lowest-direct`, Python 3.11), the 139
tests of `tests/build` and `tests/cluster` pass. The other tests were not run that way.

etcd 3.6 is still untested: the conda-forge index that we could reach ends at 3.4.16.
