# weakened-20: `test_resizing_fails_no_request` failed once on 2 cores

**Found by** an independent model-run audit of the tests at 304adf9. The failure's output was not kept.

**Not reproduced, so the cause is unknown.** The test and its predecessor passed 3 of 3 runs with all processes pinned to 2 cores of a machine with a load of
about 60 on 32 cores. Each run took about 130 s.

Five later runs passed as well, four of them with two clusters on the same 2 cores. With five clusters on them, four runs failed
and one did not finish: the added server did not start within 120 s. That shows only that CPU starvation can fail the test. The test and its limits are unchanged.
