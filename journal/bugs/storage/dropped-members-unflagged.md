# answers-11: full attribute memory shortened filters on other attributes, without the flag

**Found by** an independent model-run test of the responses (answers-11).

**Symptom.** After 220,000 titles had filled the attribute memory, a filter with 301 matching items returned 4, with `pool_degraded: false`.

**Cause.** An item was left out of its value's members if their next chunk did not fit, and nothing recorded that.

**Fix.** That marks the attribute as incomplete, as a refused value does. The status names the cause.

**Cost.** None.

**Test.** `test_members_that_do_not_fit_flag_their_attribute_on_every_route` in tests/retrieval/test_live_state_size.py fails with the fix reverted.
