# `Recommender.save` blocked under `flock DIRECTORY`

**Found by.** An independent model-run test of the input fixes (inputs2-7).

**Symptom.** `flock model python train.py` blocked in `save("model")`. It ended in 0.5.0.

**Cause.** The fix of connectors2-10 locked the directory itself, so `save` waited for its parent process.

**Fix.** It locks `.coengage-save-lock` in the directory, and removes that file afterwards.

**Cost.** A killed `save` leaves the empty file until the next one.

**Test.** tests/core/test_directory_lock.py.
