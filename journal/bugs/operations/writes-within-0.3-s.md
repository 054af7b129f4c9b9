# Writes within 0.3 s were saved in any order

**Found by.** A model's review of the journal (journal-33).

**Symptom.** An upsert replaced one that had arrived 10 ms after it. A retraction covered events that were saved just after its arrival.

**Cause.** A commit compared its keys only with the markers of writes that arrived 0.3 s later, and a marker had one time for all its
requests. A retraction had the same tolerance.

**Fix.** A marker has a lower bound of each request's arrival. A write never replaces one whose lower bound is above its own upper
bound. A hide or upsert then omits those rows (journal-21), and any other write gets 503. A descriptor has the error of its time, and a
retraction ends before the first segment that is certainly later than its arrival.

**The remainder.** Two writes are saved in any order if the intervals of their arrivals overlap. An interval is as wide as the bounds of the
cluster's clock, plus one kernel tick, plus at most 10 ms of the wait in the socket. If that could hide 0.3 s, the earlier rule refuses the write.

No protocol that saves both writes can do without such an interval. Let a request reach server A at time 0, and another reach B at
time d, where 2d is less than the delay of each message to B. Move everything that happens on B earlier by 2d, and set B's clock
ahead by 2d. Messages to B get faster and those from B slower, but all delays stay positive. Every process now observes the same messages
at the same readings of its clock, and so chooses the same order, although B's request came first. Refusing one of the two would
avoid the choice, but concurrent writes of a popular item would then often get 503.

This never affects a write that was acknowledged before the other was sent, as it has the lower offset. It affects a failed write only
if it has no write ID, and its client sends the next one within the interval. An event is dated just before its transaction, so a
retraction that arrives during that transaction may cover it.

**Cost.** An overtaken commit reads the new markers and repeats its transaction. A deletion, retraction or rollback that a concurrent
one of the same ID overtakes gets 503. Markers and descriptors each have one more field.

**Test.** `test_write_does_not_replace_one_that_arrived_just_after_it` in tests/log/test_commit_order.py, and
tests/log/test_overtaken_writes.py.
