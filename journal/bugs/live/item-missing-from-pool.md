# D2: a probe's item was missing from U2U2I

**Found by** an independent model-run test of the core under faults, as a suspicion (D2). In 5 of about 2,500 probes, `sources=u2u2i` lacked
the item of an event that was 1.5 s old, without a flag. One of 1,396 new items had no similar items.

**Attempt.** On 2 shards with 2 replicas, 5,104 new users each engaged with a known item and then with a new one, within 110 s and
across a version switch, without faults. After 1.05 s, 766 of them didn't get their own item. All 766 got it in a later request within 55 s.
No item lacked similar items.

**Conclusion.** No entry was lost. These misses are the documented sampling: a request reads one overflow block of each queue, which the
user and the second select. The item without similar items can be a lost cell of a shared item queue, or history-8.
The original probes can't be repeated, so neither is shown for them. Nothing was changed.
