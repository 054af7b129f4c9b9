import os
import shutil
import subprocess
import sys

import pytest

import coengage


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


def test_read_only_cache_is_used_and_a_missing_kernel_is_compiled(tmp_path):
    source = """
import errno, os, sys
def refuse_writes(event, arguments):  # File modes don't stop root.
    if event == "os.mkdir" or (event == "open" and arguments[2] & (os.O_WRONLY | os.O_RDWR)):
        raise OSError(errno.EROFS, "Read-only file system")
if sys.argv[1] == "read-only":
    sys.addaudithook(refuse_writes)
import numpy
from coengage.core.ids import mix_bits
print(mix_bits(numpy.uint64(1)), len(mix_bits.stats.cache_hits))
"""
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
    outputs = [
        subprocess.check_output([sys.executable, "-c", source, mode], env=environment).split()
        for mode in ("read-only", "writable", "read-only")
    ]
    assert outputs == [[outputs[1][0], hit_count] for hit_count in (b"0", b"0", b"1")]


def test_another_installation_uses_the_cache_until_an_imported_module_changes(tmp_path):
    def count_cache_hits(**variables):
        source = """import numpy; from coengage.core.ids import mix_bits
mix_bits(numpy.uint64(1)); print(len(mix_bits.stats.cache_hits))"""
        environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "kernels"), **variables}
        return int(subprocess.check_output([sys.executable, "-c", source], env=environment))

    shutil.copytree(coengage.__path__[0], tmp_path / "coengage")
    assert count_cache_hits() == 0
    assert count_cache_hits(PYTHONPATH=str(tmp_path)) == 1
    with (tmp_path / "coengage/core/slots.py").open("a") as file:
        file.write("CHANGED = True\n")
    assert count_cache_hits(PYTHONPATH=str(tmp_path)) == 0


def test_ids_need_one_specialization_which_is_loaded_without_a_long_lock():
    """An ingest process loads it at its start. A later load would block its event loop while others hold the lock."""
    source = """
import filelock, pyarrow as pa
from numba.core.registry import cpu_target
from coengage.core.ids import hash_ids, hash_rows
steps, context, acquire = [], cpu_target.target_context, filelock.FileLock.acquire
context.refresh = lambda refresh=context.refresh: (steps.append("refresh"), refresh())
filelock.FileLock.acquire = lambda *arguments, **options: (steps.append("lock"), acquire(*arguments, **options))[1]
buffers = None, pa.py_buffer(bytes([0, 0, 0, 0, 1, 0, 0, 0])), pa.py_buffer(b"a")
assert hash_ids(pa.array(["a"])) == hash_ids(pa.Array.from_buffers(pa.string(), 1, list(buffers)))
print(len(hash_rows.signatures), steps[0], "lock" in steps)
"""
    assert subprocess.check_output([sys.executable, "-c", source], text=True).split() == ["1", "refresh", "True"]
