# With a slightly fast storage clock, a deletion erased its client's next event

**Found by** an independent model-run test of the core (core2-1).

**Symptom.** One of three storage clocks was 0.8 s ahead. Clients deleted a user, and then sent an event without a timestamp.
9 of 4,913 acknowledged events were lost (0 of 1,154 with a tenth of the clients), and 308 of 6,422 if the calls were cancelled
after 0.3 s. With right clocks, 0 of 6,682.

**Cause.** A deletion has the upper bound of the cluster's time. Its acknowledgement waited for the width of the server's current bounds,
which a later synchronization, or the server of a retry, can have narrower. A cancellation did not wait at all.

**Fix.** The commit stores its time under `/log/deletion-times-v1/`. Replies to deletions and cancellations wait until all those times
have passed. With this and core2-3, the runs lost 0 of 4,316 and 0 of 4,833, and 0 of 3,154 with a server that reached only two storage nodes.

**Cost.** One etcd key per commit of deletions, and one read per deletion or cancellation. While the clocks differ, a reply also waits
for other clients' deletions. The latency was not measured.

**Limit.** After a failed deletion, an event with the caller's own timestamp can still fall within the bounds' width.

**Test.** tests/log/test_deletion_time_bounds.py.
