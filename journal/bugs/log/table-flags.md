# Tables named no version, and hid staleness

Found by a model-run audit of the manual (known-3).

**Symptom.** `recommend_table` and `recommend-all` returned a stale graph's candidates without any sign.

**Cause.** The conversion to rows dropped each response's version and flags.

**Fix.** Every row has `version`, `stale` and `pool_degraded`. `recommend-all` also warns about flagged rows, and its JSON
lists the versions and flags.

**Cost.** Three more columns: 8.25 bytes per row in Arrow.

**Test.** tests/core/test_result_tables.py and tests/cli/test_recommend_all.py.
