# A pipe-separated file with commas in a cell was refused

**Found by.** An independent model-run test of the input fixes (inputs2-4).

**Symptom.** `1|2|red, large, cotton, new` failed with `--columns user_id,item_id,-`. 0.5.0 read it.

**Cause.** The fix of connectors2-2 refused any other separator that gave more cells.

**Fix.** That separator must also occur in an ID or, with one ID column, equally often in each line.

**Cost.** Files that still meet this condition need `--separator`.

**Test.** `test_pipe_separates_ids_beside_a_cell_with_commas` in tests/events/test_unambiguous_files.py.

**Undone,** because it [misread other files](ids-split-at-pipes.md). Such a file is ambiguous, and the error names `--separator`.
