# One old event gave a crawler full influence

Found by a model's review of the journal (journal-11).

**Symptom.** With 10,000 items in a day, one event from a year before raised a user's influence from 0 to 1.

**Cause.** Rates were averages from the first to the last event.

**Fix.** They are per active day, and days count by their activity: `sum(n)^2 / sum(n^2)` for the daily event counts `n`, and at most
the old span. So no user's rate falls.

**Cost.** One more pass over a partition's times. A real user with a single day above a limit now loses influence.

**Test.** tests/graph/test_active_days.py, with a plain reference for the kernel.

**Rejected.** Counting the days with any event: one event on each of six more days would restore full influence.
