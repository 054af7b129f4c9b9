# A server that started with a wrong clock hid new items

**Found by.** An independent model-run test of recorded request histories (history-8).

**Symptom.** With a clock that was a day off at the start, a trending item had rank 174 on another server, or was absent.

**Cause.** The live state ran on the wall clock of the server's start, but compared that with timestamps and cut times.

**Fix.** Each live state gets a steady clock that starts at the cluster's time when its version loads. So a correction of all
clocks also takes effect with the next version.

**Cost.** None.

**Test.** tests/log/test_live_clock.py.
