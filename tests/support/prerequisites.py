"""A plugin that fails skipped tests in CI, whose machine must have every program and privilege that tests need."""

import os

import pytest

REQUIREMENT_VARIABLE = "REQUIRE_ALL_TESTS"  # .ci/run sets it.


def _fail_skipped(report):
    if report.skipped and not hasattr(report, "wasxfail") and os.getenv(REQUIREMENT_VARIABLE):
        report.outcome = "failed"
        report.longrepr = f"{REQUIREMENT_VARIABLE} is set, so no test may be skipped. {report.longrepr[-1]}"
    return report


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    return _fail_skipped((yield))


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report():
    return _fail_skipped((yield))
