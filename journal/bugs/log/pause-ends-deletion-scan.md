# A pause ended a deletion's scan, and a retry restored the user

**Found by** an independent model-run test of the core (core2-5).

**Symptom.** With a server that paused repeatedly for 4.2 s, resent events with future timestamps restored 3 of 316 deleted users in a
tiny log, and 0 of 1,644 without pauses. After the controller began to complete scans (known-2), the next version still had 0 of 273 and 4 of 175.

**Cause.** The scan took any timeout for a large log, and the commit then succeeded.

**Fix.** After a failed scan, the deletion waits for an answer from etcd, and scans again for up to 1 s. Two runs restored 0 of 153 and
0 of 191, which is weak evidence at this rate. If the second scan fails too, known-2 applies.

**Cost.** A deletion whose scan times out takes 1 s longer.

**Test.** tests/log/test_paused_deletion_scan.py.
