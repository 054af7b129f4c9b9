# weakened-1: one large graph kept out all later ones

Found by an independent model-run review of the history (weakened-1), and by the [run under a memory limit](../../decisions/memory/server-memory.md#a-run-under-a-memory-limit).

**Symptom.** After the peak, both replicas of its shard refused 13 graphs in a row, also those that no longer had the peak.

**Cause.** A version is admitted if it fits beside its predecessor, so it can take over half of the memory for versions. Only a successor frees that.
Of 1,536 MiB, the processes took about 460, the margin 128 and the peak's version 580 to 640. Later graphs needed 330 to 580, but each would have fitted alone.

**Fix.** After two refusals of another graph, a server estimates whether that would fit without the current version. If no server of a shard can load it, the controller selects
one such server whose current shard has another ready replica. It prefers the one with the fewest readers of its activities, who might have to rebuild their live states.
That server forwards its reads, unloads the current version and loads the next. The other replicas follow [after the switch](refused-current-version.md).
After a rejection, it loads the current version again.

**Rejected.** A smaller replication budget would save about 45 MiB, and two of the peak's versions lacked about 200. Refusing every graph that doesn't fit twice would keep out
the graph that ends the flag.

**Cost.** The shard has one replica less during both loads, about 25 s in the run, and during each attempt at a graph that turns out not to fit alone. Killing the other replica
at that time gave 503 until the next version was published. A small build took 18 s. The records in etcd have two more optional fields, in the same format version.

**What remains.** A shard with one replica still refuses such graphs, because it would have to stop serving. For the same reason, it can refuse a
[retraction's replay](retraction-replay-refused.md). A lower floor for the replication budget doesn't cure that: with the run's sizes, the planned lists and IDs take
114 MiB, and 70 MiB with a budget of 0, beside a live state of 162 MiB. It would also end replication where many nodes share a small machine, so we kept the floor.

**Failed attempt.** The first form kept the selection after the switch, so the server unloaded the new version too.

**Test.** tests/controller/test_replica_replacement.py. A forwarded response doesn't show that a server has loaded a version, so tests/faults/memory_run.py now also requires `/readyz`.
It counts the cgroups' kills too, because it does not watch the kernel compiler's process.
