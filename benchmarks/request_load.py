"""Runs the open-loop request generator, and summarizes its output."""

import json
import math
import random
import subprocess
import tempfile
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from benchmarks.support.uuid_population import UuidPopulation, format_uuids

MAX_RATE_PER_PROCESS = 40_000
OUTSTANDING_SECONDS = 0.35  # Until latency reaches this, no request waits for a free connection.
ZIPF_EXPONENT = 0.8
LATENCY_LIMIT_MS = 50
CATEGORY_COUNT = 11  # An item's category is its number modulo this prime, which is independent of its topic.


def compile_program(name, *linker_options):
    """Return the executable of this directory's C program `name`."""
    source_path = Path(__file__).with_name(f"{name}.c")
    executable_path = source_path.parent / "bin" / name
    if not executable_path.exists() or executable_path.stat().st_mtime < source_path.stat().st_mtime:
        executable_path.parent.mkdir(exist_ok=True)
        subprocess.run(["cc", "-O3", "-o", executable_path, source_path, "-lm", *linker_options], check=True)
    return executable_path


def sample_users(user_count, sample_size, seed):
    """Return user numbers whose frequencies follow Zipf's law, independently of the users' activity."""
    power = 1 - ZIPF_EXPONENT
    quantiles = np.random.default_rng(seed).random(sample_size)
    ranks = (1 + quantiles * ((user_count + 1) ** power - 1)) ** (1 / power)
    return ranks.astype(np.int64) * 2_654_435_761 % user_count  # The prime multiplier permutes the users.


def sample_user_ids(population, sample_size, seed, hot_user_share=0.0):
    users = sample_users(population.user_count, sample_size, seed)
    users[np.random.default_rng([seed, 1]).random(sample_size) < hot_user_share] = users[0]
    if isinstance(population, UuidPopulation):
        return format_uuids(users).to_pylist()
    return [f"{population.user_prefix}{user}" for user in users.tolist()]


def compute_quantile(latency_counts, quantile):
    if not latency_counts:
        return None
    latencies, counts = zip(*latency_counts.items(), strict=True)
    return float(np.quantile(latencies, quantile, weights=counts, method="inverted_cdf"))


def summarize_windows(windows):
    """Merge one-second windows. The latencies include timeouts, but not refusals."""
    outcomes, latency_counts = Counter(), Counter()
    for window in windows:
        outcomes.update(window["outcomes"])
        latency_counts.update(dict(window["latencies_ms"]))
    refusal_seconds = sum(window["refusal_seconds"] for window in windows)
    return {
        "correct": outcomes.pop("correct"),
        "failures": dict(+outcomes),
        "p50_ms": compute_quantile(latency_counts, 0.5),
        "p99_ms": compute_quantile(latency_counts, 0.99),
        "mean_refusal_ms": round(1e3 * refusal_seconds / max(outcomes["refused"], 1), 1),
        "failovers": sum(window["failover_count"] for window in windows),
        "retried_refusals": sum(window["retry_count"] for window in windows),
        "versions": sorted({window["version"] for window in windows}),
    }


@dataclass
class LoadResult:
    windows: list
    samples: list

    def summarize(self, first_second=0, window_seconds=10):
        windows = [window for window in self.windows if window["second"] >= first_second]
        groups = {}
        for window in windows:
            groups.setdefault((window["second"] - first_second) // window_seconds, []).append(window)
        window_p99s = [summarize_windows(group)["p99_ms"] for group in groups.values()]
        return summarize_windows(windows) | {"window_p99_ms": window_p99s, "checked_samples": len(self.samples)}


def format_targets(user_ids, filtered_share, seed):
    generator = random.Random(seed)
    for user_id in user_ids:
        query = f"filter=category:{generator.randrange(CATEGORY_COUNT)}&" if generator.random() < filtered_share else ""
        yield f"/v1/recommendations?{query}user_id={user_id}\n"


class RequestLoad:
    """Requests recommendations for `user_ids`, in order and repeatedly, at `rate` requests/s."""

    def __init__(
        self,
        endpoints,
        user_ids,
        rate,
        seconds,
        failover_ms=2000,
        seed=0,
        ramp_seconds=0,
        client_options=(),
        filtered_share=0,
    ):
        """`client_options` are the command-line options in load_generator.c."""
        executable_path = compile_program("load_generator")
        self._directory = tempfile.TemporaryDirectory()
        process_count = math.ceil(rate / MAX_RATE_PER_PROCESS)
        connection_count = 16 + math.ceil(rate * OUTSTANDING_SECONDS / process_count / len(endpoints))
        addresses = [endpoint.removeprefix("http://") for endpoint in endpoints]
        paths = [Path(self._directory.name) / f"{index}.targets" for index in range(process_count)]
        for index, path in enumerate(paths):
            with path.open("w") as file:
                file.writelines(format_targets(user_ids[index::process_count], filtered_share, seed))
        self._processes, client_options = [], (*client_options, f"--categories={CATEGORY_COUNT}")
        for index, path in enumerate(paths):
            options = rate / process_count, seconds, connection_count, failover_ms, seed * process_count + index
            with path.with_suffix(".jsonl").open("w") as output:
                command = [executable_path, *client_options, path, *map(str, options), str(ramp_seconds), *addresses]
                self._processes.append(subprocess.Popen(command, stdout=output))

    def wait_for_result(self):
        with self._directory as directory:
            exit_codes = [process.wait() for process in self._processes]
            assert not any(exit_codes), f"load generator failed: exit_codes={exit_codes}"
            lines = [line for path in Path(directory).glob("*.jsonl") for line in path.read_text().splitlines()]
        records = [json.loads(line) for line in lines]
        samples = [record for record in records if "response" in record]
        for sample in samples:
            items, scores = sample["response"]["items"], sample["response"]["scores"]
            assert len(set(items)) == len(items) and scores == sorted(scores, reverse=True), sample
        return LoadResult([record for record in records if "second" in record], samples)
