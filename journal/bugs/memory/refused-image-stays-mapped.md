# A refused version stayed in memory

Found by a model-run test under a memory limit (memory2-1).

**Symptom.** After a refusal in `map_live_state`, the image stayed mapped for over a minute, and kept out later versions.

**Cause.** Apparently the traceback's reference cycle. Nothing started a collection then.

**Fix.** Each refusal schedules two collections.

**Cost.** Those pause the main process's event loop. They were not timed.

**Test.** tests/server/test_refused_version_is_freed.py.
