# Under `up`, a restarted server needed no API key

**Found by.** An independent model-run test of the operator's tools (tools2-3).

**Symptom.** The only key was removed from a server's generated file. SIGHUP refused that, but after a crash, requests without a key got 200.

**Cause.** The fix of upgrades1-6 checks the file only when `up` starts.

**Fix.** `up` checks it before each start of a server, and prints the cause once. It generates a deleted file again.

**Cost.** That server stays down until its file has a key or is deleted.

**Test.** tests/cli/test_up_restarts.py.
