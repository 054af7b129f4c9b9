import os
import subprocess
import sys

import pytest


@pytest.mark.parametrize(("pattern", "size"), [("*.nbi", 0), ("*.nbc", 100)])
def test_kernel_with_a_truncated_cache_file_is_compiled_again(tmp_path, pattern, size):
    def run_kernel():
        source = "import numpy; from coengage.core.ids import mix_bits; print(mix_bits(numpy.uint64(1)))"
        return subprocess.check_output(
            [sys.executable, "-c", source], env=os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
        )

    expected = run_kernel()
    (path,) = tmp_path.rglob(pattern)
    os.truncate(path, size)
    assert run_kernel() == expected
    assert path.stat().st_size > size
