# A paused storage node kept other nodes from stopping

Found by an independent model-run test of the core under faults (core6-2).

**Symptom.** While one of three storage nodes was paused, a server or controller ignored SIGTERM for 10 s, exited with 1, and stayed
listed as `down`. It needed `security.encrypt_data`, which `init` sets.

**Cause.** Closing a peer session waited for each peer's TLS `close_notify`, for up to 30 s. The forced exit came first.

**Fix.** The session's connector aborts its connections, as aiohttp's own `TCPConnector` does. No request is running by then.

**Cost.** None.

**Test.** `test_closing_a_session_does_not_wait_for_a_peer_that_has_stopped_reading` in tests/cluster/test_peer_session.py. The first
symptom was a worker's exit code of 1. An attempt to repeat it under `up`, which doesn't encrypt, showed nothing.
