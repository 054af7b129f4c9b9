# Another user's lock file failed every `Recommender.save`

Found by an independent model-run test of the clients and connectors (connectors3-7).

**Symptom.** After a save by root was killed, a save by the model's owner raised PermissionError.

**Cause.** The fix of inputs3-6 needs write access to the lock file.

**Fix.** Without that access, the file is opened for reading.

**Cost.** On NFS, that one save runs without the lock.

**Test.** `test_lock_file_of_another_user_is_locked_and_removed` in tests/core/test_directory_lock.py.
