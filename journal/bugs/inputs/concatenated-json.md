# One malformed JSON object dropped all that followed on its line

Found by an independent model-run test of the clients and connectors (connectors1-5).

**Symptom.** 989 valid events were neither saved nor counted with `--skip-invalid-rows`.

**Cause.** The reader resumed at the next newline, which concatenated objects lack.

**Fix.** It also resumes between two adjacent objects.

**Cost.** None.

**Test.** tests/events/test_exact_events.py: `test_concatenated_objects_continue_after_a_malformed_one`.
