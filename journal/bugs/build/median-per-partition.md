# `value` was divided by its partition's median

Found by independent model-run tests of builds (builds-2) and of the input files (files-12).

**Symptom.** Users with identical events had the U-I weights 0.703 and 0.328, by the hash of their IDs.

**Cause.** Each partition computed its own medians, and servers used the median of those.

**Fix.** The new stage `values` counts the 16-bit codes of the graph's events by type. Their exact medians go to all partitions and
into the manifest. Builds and live events call one function on those codes.

**Cost.** A build reads the aggregates once more if any event has a value. Live values are rounded to 8 mantissa bits, like stored
ones.

**Test.** tests/build/test_event_values.py: `test_all_partitions_use_the_median_of_the_version`.

**Rejected.** A histogram from the merge. It would include the stored events beyond the budget, which depend on earlier builds.
