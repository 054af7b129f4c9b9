# answers-7: replicas gave different filtered items after a restart

**Found by** an independent model-run test of the responses (answers-7).

**Symptom.** After a merge and a restart, one replica's first 100 filtered items were no prefix of the other's 200.

**Cause.** Ties followed the order of a value's members, which is the order in which a server applied the upserts.

**Fix.** The value lists, the fill from members and the trending list sort their candidates first: by index, and new items by the hash of their ID.
Which members a value with over 16,380 items stores still depends on the order.

**Cost.** A heapsort per refresh of such a list, and of the matching members in a fill. 512 KiB per engine.

**Test.** `test_filtered_response_does_not_depend_on_the_order_of_upserts` in tests/retrieval/test_request_rules.py.
