# A storage clock that was wrong by under a second set the cluster's time

**Found by** an independent model-run test of the core (core2-3).

**Symptom.** With one of three storage clocks 0.8 s ahead, 28 of 60 retractions that ended 0.2 s after an acknowledgement missed its event.

**Cause.** A synchronization ended with the first majority within 1 s, although the next answer would have given the median.

**Fix.** It ends early only within 10 ms. 0 of 60 then missed. While a node is absent, the bounds still span the others' clocks.

**Cost.** If a node is silent and the others differ by over 10 ms, a synchronization takes 0.5 s longer. Busy writers don't wait for it.

**Test.** tests/cluster/test_small_clock_skew.py.
