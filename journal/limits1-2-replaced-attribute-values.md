# limits1-2: replaced attribute values fill the live memory (open)

**Found by** an independent model-run test of the servers' memory rules (limits1-2). 0.5.0 has it too.

**Symptom.** With `serving.live_memory` at 64 MiB, 10,000 items got a new 200-byte value 40 times. For the next minute, a filter returned
0 of 5 items, with `pool_degraded`, and no server requested a version. A requested build restored all 5.

**Cause.** A live state never frees a replaced value, and `LiveMemoryMonitor` ignores incomplete attributes.

**No fix was tried.** It needs a count of the replaced values' bytes, or a catalog that is really too large would be replayed without end.

**Test.** tests/server/test_replaced_attribute_values.py, an expected failure.
