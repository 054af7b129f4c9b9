# A server's build request skipped the quality gate

Found by an independent model-run test of the known issues (known-4).

**Symptom.** A flood of wrong events filled half of the live memory, and the build that the server requested published them.

**Cause.** Servers wrote the operator's request key.

**Fix.** They write their own key, with the version that they need replaced. Its build passes the gate like a scheduled one. The
request starts no further build while that graph is held, nor after a discard until the next refresh.

**Cost.** During a hold, the live memory can fill up, and responses then have `pool_degraded`.

**Test.** tests/controller/test_build_triggers.py.
