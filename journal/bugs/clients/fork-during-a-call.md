# A child that was forked during a `Recommender` call blocked permanently

Found by an independent model-run test of the clients and connectors (connectors2-11).

**Symptom.** While a thread called `recommend` in a loop, each of three `multiprocessing` children blocked in its first call.

**Cause.** The child inherited locks that a thread of its parent held. New locks would not suffice, because the state may be half
written.

**Fix.** A fork takes the locks of every `Recommender`, and both processes release them.

**Cost.** A fork waits for running calls.

**Test.** tests/api/test_recommender_processes.py: `test_child_that_is_forked_during_a_call_can_use_the_model`.
