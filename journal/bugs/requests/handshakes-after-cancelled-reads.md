# Cancelled reads cost an overloaded etcd a TLS handshake each

**Found by** the [run with 304 nodes](../../measurements/cluster/cluster-size.md#tls-handshakes-keep-etcd-overloaded), and listed by model-run reviews
(journal-7, weakened-4).

**Symptom and cause.** The nodes never all joined. A hedge or timeout cancelled a request, which closed its connection, so the next
attempt cost the slow member a handshake.

**Fix.** A cancelled read finishes in the background for up to 5 s, and its connection returns to the pool. Unlike the experiment's
patch, at most 8 of a member's 16 connections are used so. Otherwise stalled reads could keep a write from getting one. A
cancelled write still closes its connection.

**Cost.** One more task per read.

**Test.** `test_reads_that_time_out_keep_their_connection`. **The run with 304 nodes was not repeated,** because the machine
was shared. So the mechanism is removed for reads, but it is not shown that such a cluster now forms on a busy machine.
