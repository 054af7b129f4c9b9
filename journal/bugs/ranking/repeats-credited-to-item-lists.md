# The fusion network credited another source's repeats to the item lists

**Symptom.** With more random inputs than CI uses, filtered responses with a fusion network differed from the plain reference, by up to a factor of two
in an item's score. That happened in 26 of 128 cases, many of them variants of one input, and in release 0.5.1 too.

**Cause.** The accumulator treated the first source *with entries* as the item lists. It doesn't record that source's repeats, and gives it the remainder of each
sum. So for a request without list entries, an item that was both trending and in a value's list had part of its sum in the wrong feature.
The same bound decided whether enough neighbors had remained.

**Fix.** The bound is the end of the item lists' entries, even if there are none. All 26 cases then equal the reference.

**Not measured.** The effect on recall. A stored network was fitted with the wrong features for those requests, until the next tuning.

**Test.** The second explicit example of `test_filtered_responses_match_reference_while_attributes_change` in tests/retrieval/test_reference.py.
