# Deadline control

**Problem.** An event that just misses a cut waits for that build and for the next one. Builds of 2.9 hours therefore
delay it by 5.8 hours, against a promise of 4, even though builds never queue.

All figures come from `simulate_builds` in `tests/controller/test_deadline.py`, which runs the production `Schedule` and
`BuildBudget` on a simulated clock: one build of 1 hour, then builds that take 2.9 hours at the full budget. The "fixed
share" is the part of a build that no budget shortens. The controller assumes 0.5; that value was a guess,
which is why the table varies the true share.

## Design

- A build may take the time left until the deadline, but at most half of the deadline, because it also delays the events
  that arrive just after its own cut. It always gets a sixteenth: after a long outage the deadline is missed anyway, and
  degrading a five-minute build would gain nothing.
- The budget is chosen before the build, from the previous build's duration, with a margin of 20%. The estimate is
  stored in etcd, so a new leader has it.
- A first overrun can't be known in advance. From 10% progress on, the controller projects the finish, and restarts the
  stages once on the same cut if that ends sooner than continuing. Changing the budget between stages would waste no
  work, but the output would no longer be a function of the cut and one `budget_scale`. We did not build that.

| True fixed share | Steady budget scale | Worst delay (h) | Steady delay (h) |
| --- | --- | --- | --- |
| any, without control | 1 | 5.8 | 5.8 |
| 0.2 | 0.44 | 3.2 | 3.2 |
| 0.5 | 0.1 | 3.5 | 3.2 |
| 0.6 | 0.1 | 4.01 | 3.7 |
| 0.8 | 0.1 | 5.05 | 4.8 |

The worst delay follows the restarted build. With a fixed share of 0.6 that one misses the deadline by under a minute,
and with 0.8 no budget is enough. The delay still doesn't compound: builds of 8 hours settle at a constant 8.8 hours.

## The measured share

An in-process build of 2M nodes took 104 and 102 CPU-s at `budget_scale` 1, and 74 and 77 at 0.1, alternately. So the true
fixed share is 0.7: `item-edges` falls from 21 to 8 CPU-s and `pagerank` from 18 to 10, and little else changes. With that
share, full builds of 2.6 hours settle at a delay of 3.8 hours, after one of 4.06, and builds of 2.9 hours at 4.24.

Assuming 0.7 instead of 0.5 gave the same steady scales and delays. It shortened the worst delay by at most 0.2 hours,
only where that already met the deadline, and made the scale oscillate at a true share of 0.2. The constant stays.

## What failed

The first version derived each estimate from the last build alone. With a true fixed share of 0.2, a build at scale 0.1
was so fast that the next one started at scale 1, was projected late, and restarted at 0.1, every time. Averaging a
falling estimate with the previous one made the scale settle at 0.44 within three builds.
