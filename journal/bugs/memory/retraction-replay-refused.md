# memory6-2: a retraction's replay did not fit beside the served version

Found by a model-run review of the servers' memory rules (memory6-2).

**Symptom.** Two replicas had the memory for one version each, and the worker was paused. For the 70 s of the test, both served retracted live events without a flag.

**Cause.** A replica offered to [unload its version](large-graph-blocks-later-graphs.md) only for another graph.

**Fix.** It also offers that for the same graph with a later retraction. The events were then gone after 14 s, and no read failed.

**Cost.** The shard has one replica less during both loads. A shard's only server still keeps the events until a version fits (weakened-1), and the status names the refusal.

**Test.** `test_retraction_is_replayed_with_memory_for_one_version`, which is an expected failure for one server.
