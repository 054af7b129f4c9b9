"""The logs of `up`, and its wait for a recovery."""

import shutil
import subprocess

from coengage.cli.local_cluster.process import MAX_LOG_BYTES
from tests.support.cluster import COMMAND, run_cli
from tests.support.ports import reserve_ports
from tests.support.waiting import wait_until


def test_up_rotates_logs_and_can_be_recovered_while_it_waits(tmp_path):
    directory, output_path = tmp_path / "data", tmp_path / "output"

    def run_up(check):
        options = f"--port={port} --shards=1 --replicas=1 --workers=1".split()
        with output_path.open("w") as output:
            process = subprocess.Popen(
                [*COMMAND, "up", "--data-directory", directory, *options], stdout=output, stderr=output
            )
        try:
            check()
        finally:
            process.terminate()
            process.wait(60)

    def wait_for_output(text):
        wait_until(lambda: text in output_path.read_text(), text, 300)

    def check_rotation():
        wait_for_output("Ready")
        with (path := directory / "logs/worker-0.log").open("ab") as log:
            log.write(b"\n" * (MAX_LOG_BYTES + 1))
        wait_until(lambda: path.stat().st_size < MAX_LOG_BYTES, "the rotation")
        assert path.with_suffix(".log.1").stat().st_size > MAX_LOG_BYTES

    def check_recovery():
        wait_for_output(command := "recover --without storage-0 --without storage-1")
        wait_until(lambda: run_cli(*command.split(), "--data-directory", directory).returncode == 0, "recover", 120)
        wait_for_output("Ready")

    with reserve_ports() as port:
        run_up(check_rotation)
        for index in range(2):
            shutil.rmtree(directory / f"storage-{index}")
        run_up(check_recovery)
