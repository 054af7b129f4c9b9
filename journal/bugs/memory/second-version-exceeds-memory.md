# weakened-1: attempts to load a second version dropped events, or got a server killed

**Found by** an independent model-run review of the history (weakened-1), and by the [run under a memory limit](../../decisions/memory/server-memory.md#a-run-under-a-memory-limit).

**Symptom.** With a cold kernel cache, three of four servers were killed within 7 minutes of the peak. With a warm one, the peak's graph was refused for 1,059 s.

We sampled each cgroup every 50 ms, with each process's private memory and the sizes of the shared files.

| Cause | Fix | Cost |
| --- | --- | --- |
| A process that had compiled the kernels kept 465 to 715 MiB, instead of 166 to 200. | A subprocess fills the cache, and loads wait for it. | One more process at a first start. With a read-only cache that lacks kernels, each process still compiles them. |
| Below 65,536 items, no check counted the item queues, of up to 128 MiB. Without huge pages, checked regions were not allocated either. Frames then took 130 MiB within 0.5 s. | They are counted and allocated with the live state. | A version has its queues from the start: 8 to 128 MiB. |
| No check preceded a frame, and a chunk's check could use a sample from before the image. | A load checks each frame. Over 1 MiB needs a new sample. | About 0.7 ms per large chunk or frame. |
| A load kept its memory while the served version dropped events. | A complete served version interrupts the load, and waits up to 3 s for its memory. | The log is applied that much later, with the flag. The load starts again. |
| A refused version marked its activity log as incomplete, which peers could read. | It applies nothing more. | |
| A replay read groups of 16 MiB, and needed up to 100 MiB beyond the margin. | A group has at most 1/512 of the memory. | More reads below 8 GiB. Not timed. |
| Each version's complete activities could take 96 MiB of a server with 217 MiB per version. | At most a quarter of a version's memory, or 16 MiB. | Below 2.3 GiB, activities older than 60 s are sampled earlier. |

**Wrong guess.** We suspected the buffers of requests and frames. The pages that a frame touches in the live state took far more.

**What remained,** and is [fixed for shards with replicas](large-graph-blocks-later-graphs.md). Beside the peak's graph, whose version took 597 MiB, later graphs of about 300 MiB were still refused. The server keeps serving complete
responses, but its graph ages. Each of those graphs has about 87 MiB of item lists, because the default replication budget is at least 128 MiB and omits
the item queues. We did not change that budget: a smaller one makes responses depend on other shards, and the run's servers get their limit only after they have reported their memory.

**The collections after a refusal** took 39 ms each in a process that had loaded the kernels. In a run with six refused graphs, 0 of 729 probes were degraded.

**Tests.** tests/server/test_kernel_compiler.py, tests/server/test_load_beside_served_version.py, tests/log/test_tailer_memory.py, and
`test_load_checks_the_memory_before_a_peers_frame`, which was an expected failure. Each row has a test that fails without the fixes.
