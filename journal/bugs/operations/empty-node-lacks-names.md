# `recover` refused the name of an absent storage node

Found by an independent model-run test of the operator's tools (tools4-1).

**Symptom.** Two of three storage machines were gone, and `storage-0` was started empty, as the manual says. `coengage recover
--without storage-0 --without storage-2` failed with `'storage-2' is none of the storage nodes`. Its address was accepted.

**Cause.** The first node that answers gets the request. A node learned each name only from its owner, so an empty one lacked an absent one's.

**Fix.** A node's report to its peers has all names that it knows. They fill only the gaps of the receiver.

**Cost.** One more field in the protocol between storage nodes.

**Test.** `test_empty_node_accepts_the_name_of_an_absent_node` in tests/cli/test_recover.py.
