# Workers that reached no server failed every publication

**Found by** an independent model-run test of the core (core2-2).

**Symptom.** Two of three workers were cut off from the servers only. All four builds in 200 s failed, although the third worker could build alone.

**Cause.** Links were probed only after a failed read between workers, and only a broken link between workers left one out.

**Fix.** Any failed build is followed by a probe. Two or more workers that reach no server, or no storage node, are left out if another remains.
The build was then published after 48 s. See also [trends2-2](workers-without-a-shard.md).

**Cost.** A retry starts up to 5 s later if a node is silent, or 15 s if a worker doesn't answer the probe.

**Test.** tests/controller/test_workers_without_servers.py.
