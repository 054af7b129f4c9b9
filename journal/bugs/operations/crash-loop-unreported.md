# serving-5, journal-29: a crash loop, a hung load and another server's degradation were no problems in the status

**Found by** an independent model-run test of the servers (serving-5), after a review of this journal (journal-29).

**Symptom.** A server that was killed during each replay was `loading` in 221 of 221 samples, and never in `problems`.

**Cause.** Each new process replaced its node's key before the lease expired, `loading` had no time limit, and a server knew only its own degradation.

**Fix.** A node's record counts the consecutive processes that ended without leaving, each within 10 minutes of its start. A server that loads after two is `failing`.
After three, a server, worker or controller that is up is a problem too, for its first minute.
The record also has a warning: a load of over 5 minutes (15 for a pending version), or a degradation of over 5 s, with its cause.

**Rejected.** The server reports could carry the warning, but each change of one makes all servers read all reports.

**Cost.** Two optional fields in the node record. A healthy load of over 5 minutes is listed too.

**Test.** tests/controller/test_server_recovery.py. Its tests of the status fail with the fix reverted.
