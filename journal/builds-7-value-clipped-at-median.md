# For the heaviest type, a `value` above the median had no effect

Found by an independent model-run test of builds (builds-7).

**Symptom.** 60 purchases at the median were more popular than 50 at 1,000 times the median.

**Cause.** The strength was clipped to 1 after the value's factor.

**Fix.** It is clipped to 16, the largest factor.

**Cost.** None for events without values.

**Test.** tests/build/test_event_values.py: `test_strength_of_the_heaviest_type_spans_the_whole_range`.
