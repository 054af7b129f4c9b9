# An override with a hyphen was ignored

- **Found by:** an independent model-run test of the operator's tools (operator-10).
- **Symptom:** `COENGAGE_SCENARIOS__FEED-B` had no effect, and `HomeFeed` became another scenario.
- **Cause:** The pattern skipped such names, and keys were lowered.
- **Fix:** Every `COENGAGE_*__*` variable is applied or refused, and scenario names match in any case. The image's entry
  point is a shell, which may drop such a variable, so the chart passes one table in `COENGAGE_SCENARIOS`.
- **Cost:** A node refuses to start with a malformed variable that it ignored before.
- **Test:** `tests/core/test_setting_variables.py` and `tests/cli/test_helm_chart.py`.
