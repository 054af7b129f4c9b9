# A stream's events all got the call's time

Found by an independent model-run test of the clients and connectors (connectors1-1).

**Symptom.** Three clicks a second apart counted once, and a returning user's event was dropped.

**Cause.** The default timestamp was read once per call.

**Fix.** An iterator's record is dated when it is yielded, by the monotonic clock and the cluster's time. `coengage-client`
dates batches that span at most 100 ms.

**Cost.** One clock reading per record, and one time request per batch.

**Test.** tests/api/test_client_liveness.py: `test_streamed_events_get_the_times_at_which_they_were_yielded`.
