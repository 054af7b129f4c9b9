# A table's column names were taken for IDs

Found by an independent model-run test of the input files (files-11).

**Symptom.** `delete_users(frame)` deleted the user `user_id`.

**Cause.** Any iterable was a list of IDs, and a pandas table yields its column names.

**Fix.** Tables and open files are refused wherever IDs are expected. Hides, unhides and deletions also refuse a mapping.

**Cost.** A caller that passed a dict by ID to those three must pass its keys.

**Test.** tests/events/test_id_lists.py: `test_containers_of_names_are_refused`.
