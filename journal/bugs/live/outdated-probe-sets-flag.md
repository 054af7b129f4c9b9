# F14: a lagging server answered with the flag although another was current

**Found by** a model-run fault campaign, in 5 reads that broke promise F14. It had no script; the test below reproduces it on real request processes.

**Cause.** A server that knew no current peer reused that result for 0.5 to 1 s. It also gave up after one peer had refused a read.

**Fix.** Before it answers with the flag, a server waits for probes that start after the read has arrived. Concurrent reads share them.
A refused or failed read goes to up to two more servers.

**Limit.** No read waits for a peer whose last request timed out, or a paused server would add 0.25 s to each read. Such a peer is probed twice a second, as before.

**Cost.** While all servers lag, a read waits up to 50 ms and one round trip longer, and each request process sends up to 160 probes a second.

**Test.** `test_lagging_server_forwards_as_soon_as_another_is_current` in tests/server/test_request_process_faults.py fails with 0.5.0's forwarder.
