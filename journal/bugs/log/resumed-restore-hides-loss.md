# A resumed restore reported no loss

- **Found by:** an independent model-run test of the operator's tools (operator-8).
- **Symptom:** An interrupted `--skip-damaged` run had dropped hides and deletions. With repaired files, the next run
  reported nothing.
- **Cause:** Those losses were counted last, from the files as the last run read them.
- **Fix:** Each commit counts the damaged record files that it uses, once per file. `--force` starts the same backup
  again.
- **Cost:** Format version 2 of the restore's state.
- **Test:** `tests/log/test_restore_faults.py`.
- **Alternatives and limits:** Counting only at the commits failed an existing test, which expects a report of a file
  that is damaged after its commit. The last step therefore still counts those.
