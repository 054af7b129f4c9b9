# serving-6, journal-12: new accounts counted fully in trending after a build

**Found by** an independent model-run test of the servers (serving-6), after a review of this journal (journal-12).

**Symptom.** An item that 20 new accounts had clicked was absent for a visitor before a build, and first after it.

**Cause.** The build summed the engagements without the weight that a server gives an account for its history.

**Fix.** The build applies that weight, and a deletion subtracts with it. Each partition estimates the established length from its own users, because
the version's is known only after this stage. The previous version's would make a build depend on its predecessor, and another pass would read all
aggregates twice. An estimate can be off by one, or by more in a partition of a few dozen users.

**Cost.** On a graph of 0.5.0, the deletion of a new account subtracts too little from an item that has other users.

**Test.** tests/api/test_new_accounts.py. The reference in tests/build/test_item_counts.py has the weights too.
