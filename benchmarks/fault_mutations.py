"""Breaks one guarantee at a time in a copy of the source, and requires the checker to notice. This needs root."""

import os
import shutil
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import uvloop

from benchmarks.faults import create_isolated_deployment
from benchmarks.host_faults import partition_from_storage
from tests.faults.checker import check_history
from tests.faults.history import read_history
from tests.faults.scenario import Step, run_scenario

# The check that must fail: the file, the original text and its replacement.
MUTATIONS = {
    "saved_events": (
        "log/writer.py",
        "tables.append(rows)",
        "tables.append(rows[len(rows) == 9 and deadline % 1 < 0.02 :])",
    ),
    "single_version": (
        "server/shard_service.py",
        "_versions.get(version)",
        "_versions.get(max(self._versions, default=0))",
    ),
    "monotonic_versions": ("server/version_state.py", "read_clock() < self.lease_deadline", "self.version > 0"),
    "pool": ("server/loaded_version.py", "self.get_pool_lag() > self._max_lag", "False"),
    "staleness": ("server/retriever.py", "get_age() >", "get_age() - 1 >"),
    "hidden_items": ("retrieval/live_writer.py", "== Action.HIDE_ITEM", "is None"),
    "deleted_users": ("server/live_feed.py", "if chunk.directives.num_rows:", "if False:"),
}


def count_violations(directory):
    directory.mkdir()
    deployment = create_isolated_deployment(directory)
    steps = [Step([(partition_from_storage, node)], 18) for node in deployment.get_nodes("server")[:2]]
    uvloop.run(run_scenario(deployment, steps, directory / "history.jsonl", seed=0))
    verdicts = check_history(read_history(directory / "history.jsonl"))
    return {name: len(verdict.violations) for name, verdict in verdicts.items() if verdict.violations}


def main():
    with tempfile.TemporaryDirectory() as directory:
        source_directory = shutil.copytree(Path(__file__).parents[1] / "src", Path(directory, "src"))
        os.environ["PYTHONPATH"] = str(source_directory)
        for check_name, (file_name, original, replacement) in MUTATIONS.items():
            path = source_directory / "coengage" / file_name
            source = path.read_text()
            assert original in source, f"{file_name} no longer contains {original!r}"
            path.write_text(source.replace(original, replacement))
            with ProcessPoolExecutor(1) as pool:  # Its namespaces end with the process.
                violation_counts = pool.submit(count_violations, Path(directory, check_name)).result()
            path.write_text(source)
            print(check_name, violation_counts, flush=True)
            assert check_name in violation_counts, f"the checker missed the mutation of {file_name}"


if __name__ == "__main__":
    main()
