# followup-6: a hung request process was never replaced

**Found by** an independent model-run follow-up test (followup-6).

**Symptom.** With one of two request processes paused, 20 of 40 new connections timed out, and each version took over 60 s.

**Cause.** The main process waited for a ping without a timeout, and the other processes kept assigning connections to the paused one.

**Fix.** A process whose ping is 1 s late gets no connections until it answers. After 20 such seconds it is killed and replaced, and
after 120 while it starts. The main process counts its own timeouts instead of reading a clock, so a pause of the whole server kills nothing.

**Cost.** The process's open connections, and a version's load, wait for those 20 s. A process that is blocked that long loses its connections.

**Test.** `test_hung_process_gets_no_connections_and_is_replaced` in tests/server/test_request_process_faults.py fails without the timeout.
