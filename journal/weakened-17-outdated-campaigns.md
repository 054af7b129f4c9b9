# weakened-17: the documented campaigns and mutations predate the code

**Found by** an independent model-run audit of the tests at 304adf9.

**Partly done.** `ignored_broadcast` no longer matched the source, and is rewritten but was not run. `test_mutation_applies_to_the_source` in
tests/faults/test_checks.py now notices that at once. docs/benchmarks.md says what the recorded runs covered.

**Open.** A full campaign and a run of all mutations on 0.5.1, which take hours.
