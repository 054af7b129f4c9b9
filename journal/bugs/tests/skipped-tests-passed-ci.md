# weakened-16: CI passed without its tests of partitions, clocks and the browser

**Found by** an independent model-run audit of the tests at 304adf9. They skip without root, nftables or Chromium.

**Fix.** .ci/run sets `REQUIRE_ALL_TESTS`, and the plugin tests/support/prerequisites.py then turns every skip into a failure, also those of future tests.

**Test.** tests/test_prerequisites.py.
