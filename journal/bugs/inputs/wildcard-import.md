# `from coengage import *` failed in `coengage-client`

Found by an independent model-run test of the input fixes (inputs4-5).

**Symptom.** It raised ImportError.

**Cause.** `__all__` listed `Recommender`, which that distribution lacks.

**Fix.** `__all__` lists it only if its module exists.

**Cost.** None.

**Test.** `test_application_needs_only_the_distribution` in tests/api/test_client_distribution.py.
