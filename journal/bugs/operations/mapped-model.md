# Overwriting a loaded model ended the process

Found by a model-run audit of this journal (journal-23).

**Symptom.** SIGBUS after `cp` over the files of a loaded `Recommender`.

**Cause.** The files were verified once, and then mapped in place.

**Fix.** They are copied and verified into one temporary file, which is mapped and unlinked.

**Cost.** Each `load` takes the model's size in the temporary directory. Processes share it only if they fork after the load.

**Test.** tests/api/test_saved_models.py: `test_model_is_saved_after_its_files_are_lost`.

**Rejected.** The servers' sealed memory file: it exists only on Linux, and can't be paged out.
