# An export failed at once while a worker restarted

Found by an independent model-run test of the fix for tools1-6 (graphs1-2). Release 0.5.0 retried, and succeeded.

**Symptom.** After a SIGTERM to the only worker, `coengage export` advised a new build, although the worker started again 8 s later.

**Cause.** A worker leaves the cluster at every SIGTERM, so a server can't tell a restart from a removal, and answers 410.

**Fix.** That 410 has its own problem type, which `export` and `recommend-all` retry for 60 s per file.

**Cost.** After a real removal, these commands name the cause only after the retries. Other HTTP clients must retry that type themselves.

**Test.** tests/server/test_lost_export_files.py.

**Rejected.** A period of 503 on the server: it needs the time at which the worker left, which etcd doesn't keep.
