# The host's Dask settings stopped all builds

**Symptom.** With `distributed.scheduler.idle-timeout` set for the host's other jobs, a build failed with `no worker connected`, while all nodes were `up`.

**Cause.** Nodes overrode some of Dask's keys, and `DASK_*`, ~/.config/dask and /etc/dask set the others. The controller also never
noticed that its scheduler had closed itself.

**Fix.** A controller or worker discards those settings before it imports `distributed`, which reads some at its import. A scheduler that
closes ends the controller's term, and the next term starts a new one.

**Cost.** A custom encoder that uses Dask on a worker sees only defaults. A malformed settings file still fails the import of `dask`, with its path.

**Tests.** tests/build/test_dask_settings.py: `test_host_settings_do_not_apply`, and tests/build/test_scheduler.py: `test_scheduler_that_closes_itself_ends_its_term`.
