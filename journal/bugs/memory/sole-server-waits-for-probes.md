# limits1-3: a lagging server without peers waited for probes

**Found by** an independent model-run test of the servers' memory rules (limits1-3). [The fix of F14](../live/outdated-probe-sets-flag.md) caused it.

**Symptom.** With the storage node paused, consecutive reads took a median of 50 ms, with one server and with two. 0.5.0 took 2.4 ms with two.

**Cause.** Each read waited for the next round of probes, also if that had no peer to probe.

**Fix.** A read doesn't wait if the server has no peer, or only peers whose last request timed out.
While it has peers and all of them lag, the wait remains, as the cost of F14.

**Test.** tests/server/test_forwarding_without_peers.py, which fails without the fix.
