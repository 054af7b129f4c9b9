# Tuning ran kernels on files that were not validated

Found by a model's review of the journal (journal-37).

**Symptom.** No input is known that makes tuning write a malformed file. With a patched encoder, trials served one without an error.

**Cause.** Only servers called `validate_shard`, and kernels don't check bounds.

**Fix.** Trials validate each set of files once, and the replay validates its graph. A malformed file fails the task with its cause.

**Cost.** One pass over each trial's files. Not timed.

**Test.** tests/build/test_trial_validation.py.
