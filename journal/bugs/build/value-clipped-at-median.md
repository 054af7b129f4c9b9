# For the heaviest type, a `value` above the median had no effect

Found by an independent model-run test of builds (builds-7).

**Symptom.** 60 purchases at the median were more popular than 50 at 1,000 times the median.

**Cause.** The strength was clipped to 1 after the value's factor.

**Fix.** It is clipped to 16, the largest factor.

**Cost.** None for events without values.

**Test.** tests/build/test_event_values.py: `test_strength_of_the_heaviest_type_spans_the_whole_range`.

**Watch time.** `coengage evaluate` on KuaiRand, with each user's last 20% held out (26,544 queries), default settings, one run each:

| `value` | Recall@20 / recall@200 (%) |
| --- | --- |
| None | 15.31 / 52.3 |
| `play_time_ms`, in release 0.5.0 | 14.99 / 51.3 |
| `play_time_ms`, with all fixes of `value` | 15.05 / 51.5 |

So these bugs don't explain why watch time lowers recall, and nothing was tuned. The earlier loss from 14.3 to 13.0% has no recorded
split, and is not comparable. The metric counts every held-out engagement alike, however short.
