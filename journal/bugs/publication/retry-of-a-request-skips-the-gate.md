# Retries of an operator's failed build skipped the quality gate

Suspected by a model that read the code after the fix of known-4, and reproduced on a cluster by the test below.

**Symptom.** `coengage build` failed. Wrong events arrived afterward, and an automatic retry published them without a hold.

**Cause.** The scheduler took a request as answered once its build had failed, but the gate only once one had succeeded. The scheduler's
only record of the failure was `last_error`, which a held graph clears, so a hold would also have revived the request.

**Fix.** The status keeps `failed_request_id`, and both use `BuildStatus.is_request_pending`.

**Cost.** If a retry is held, `completed_request_id` reaches the failed request only with a later published build. Clients already get
the failure from `last_error`.

**Test.** tests/controller/test_build_resumption.py: `test_retry_of_a_failed_request_passes_the_quality_gate`.
