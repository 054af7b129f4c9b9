"""CI fails if a test can't run."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.prerequisites import REQUIREMENT_VARIABLE

ROOT_DIRECTORY = Path(__file__).parents[1]
TEST_SOURCE = """
import pytest
def test_call(): pytest.skip("needs root")
@pytest.mark.skipif(True, reason="needs a browser")
def test_mark(): pass
@pytest.mark.xfail(strict=True)
def test_known_issue(): assert False
"""


@pytest.mark.parametrize(("value", "summary"), [("", "3 skipped, 1 xfailed"), ("1", "1 failed, 1 xfailed, 2 errors")])
def test_skipped_test_fails_only_if_all_are_required(tmp_path, value, summary):
    (tmp_path / "test_skips.py").write_text(TEST_SOURCE)
    (tmp_path / "test_module.py").write_text("import pytest; pytest.importorskip('missing_module')")
    command = [sys.executable, "-m", "pytest", "-p", "tests.support.prerequisites", "--continue-on-collection-errors"]
    variables = {REQUIREMENT_VARIABLE: value, "PYTHONPATH": str(ROOT_DIRECTORY), "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"}
    result = subprocess.run(command, cwd=tmp_path, env=os.environ | variables, capture_output=True, text=True)
    assert summary in result.stdout
    assert bool(result.returncode) == bool(value)


def test_ci_requires_all_tests():
    assert f"{REQUIREMENT_VARIABLE}=1 make test" in (ROOT_DIRECTORY / ".ci/run").read_text()
