# A reload without changes kept a server down on a full disk

**Found by.** An independent model-run test of the operator's tools (upgrades2-3).

**Symptom.** After SIGHUP to `up`, a killed server was not restarted: `No space left on device`.

**Cause.** Since tools2-4, each reload marked the generated file as outdated.

**Fix.** Only a changed key or certificate path marks it.

**Cost.** None.

**Test.** tests/cli/test_up_restarts.py.
