# After a partition of the workers, builds kept the side that the servers couldn't reach

Found by an independent model-run test of the fix for core1-4 (graphs1-1).

**Symptom.** One of two workers reached neither the other nor the server. Every build left out the healthy worker, and no version was
published within 300 s. With the workers swapped, one was published after 24 s.

**Cause.** The probe covered only links between workers, and a tie removed the lowest address.

**Fix.** Workers also probe the servers and storage nodes. Among workers with a broken link to another worker, one that reaches no
server or no storage node is left out first. Unreachable servers and storage nodes also break ties. The same case published after 15 s.

**Cost.** More requests per probe. Healthy builds still make none.

**Test.** tests/build/test_worker_partitions.py.
