import os
import subprocess
import sys
from pathlib import Path


def test_kernels_stay_within_their_arrays():
    names = "attribute_columns", "candidates", "directives", "filters", "pool"
    paths = [Path(__file__).with_name(f"test_{name}.py") for name in names]
    command = [sys.executable, "-m", "pytest", "-q", "-x", "-p", "no:cacheprovider", *paths]
    # Optimizing the checked kernels takes most of the test's timeout, and adds no check.
    assert subprocess.run(command, env=os.environ | {"NUMBA_BOUNDSCHECK": "1", "NUMBA_OPT": "0"}).returncode == 0
