# A leader that was cut off from the workers won the next election

Found by a model-run test of network partitions (builds3-4).

**Symptom.** Beside a healthy standby, nothing was published for 400 s. The leader resigned after 228 s, and led again 1 s later.

**Cause.** It campaigned again after 1 s, which is also the interval at which a standby polls.

**Fix.** After a term, a controller waits 3 s longer if another one is registered.

**Cost.** If that standby can't lead, there is no leader for those 3 s. A resignation still takes three failed builds.

**Test.** tests/controller/test_resignation.py.
