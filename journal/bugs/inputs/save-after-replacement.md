# `Recommender.save` needed files that it didn't own

Found by an independent model-run test of the input files (files-13).

**Symptom.** `FileNotFoundError` after a refit into the model's directory, or after a forked child exited. A truncated
manifest could not be replaced.

**Cause.** `save` read the graph again by path, and a child ran the temporary directory's finalizer.

**Fix.** `save` writes the mapped bytes of a [private image](../operations/mapped-model.md). It replaces an unreadable manifest
only beside a graph's directories. `load` starts again if a concurrent `save` replaced the files.

**Cost.** See that entry.

**Test.** tests/api/test_saved_models.py.
