import os
import signal
import subprocess

import httpx

from tests.support.cluster import COMMAND
from tests.support.waiting import wait_until


def test_demo_prints_candidates_sends_traffic_and_cleans_up(tmp_path_factory, first_port):
    url = f"http://127.0.0.1:{first_port}"
    directory = tmp_path_factory.mktemp("demo")

    def count_saved_events():
        lines = httpx.get(f"{url}/metrics", trust_env=False).text.splitlines()
        return next(float(line.split()[1]) for line in lines if line.startswith("coengage_saved_events_total"))

    command = [*COMMAND, "demo", "--port", str(first_port)]
    environment = os.environ | {"TMPDIR": directory}
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=environment) as demo:
        try:
            assert any("u2i2i" in line for line in demo.stdout)
            assert any(line == f"Status page: {url}/\n" for line in demo.stdout)
            initial_count = count_saved_events()
            wait_until(lambda: count_saved_events() > initial_count, "live events")
        finally:
            demo.send_signal(signal.SIGINT)
        wait_until(lambda: not list(directory.glob("*/cluster.json")), "the start of the shutdown")
        demo.terminate()  # As make does, when its process group gets SIGTERM.
        assert "Warning" not in demo.communicate()[1]
    assert demo.returncode == 0 and not list(directory.glob("coengage-demo-*"))
