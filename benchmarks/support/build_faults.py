"""Worker faults during a build, and the checksum that they must not change."""

import re
import signal
import time

from coengage.core.files import compute_checksum
from coengage.core.manifest import Manifest

FAULTS = "kill", "pause", "slow"
FAULT_STAGE = "item-edges"


def run_fault(send_signal, fault, is_finished):
    """Kill a worker, pause it, or let it run a tenth of the time, until `is_finished` is set."""
    while not is_finished.is_set():
        send_signal(signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        is_finished.wait(0.18 if fault == "slow" else None)
        send_signal(signal.SIGCONT)
        time.sleep(0.02)


def get_output_checksum(client):
    """Cover the edges and lists. Codes change with every build, whose training starts from the previous models."""
    manifest = Manifest.model_validate_json(client.send_request("GET", "/v1/export"))
    groups = manifest.common_files, manifest.export_files, *manifest.shard_files
    files = (file for files in groups for file in files if re.search(r"/(.*-edges|(user|item)-lists)/", file.name))
    return compute_checksum(file.checksum.encode() for file in files)
