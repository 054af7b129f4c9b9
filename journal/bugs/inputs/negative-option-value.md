# `hide` took an option's negative value for an ID

Found by an independent model-run test of the clients and connectors (connectors3-1).

**Symptom.** `hide --null-markers -1 --file a.csv` exited with 0, and hid `-1` and `a.csv` instead of the file's IDs.

**Cause.** Every negative number was moved behind `--`.

**Fix.** The argument after an option that takes a value stays with it.

**Cost.** None.

**Test.** tests/cli/test_id_arguments.py.
