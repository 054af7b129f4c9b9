import os
import re
import subprocess
import sys
from pathlib import Path

from tests.support.cluster import LocalCluster, run_cli

README = (Path(__file__).parents[1] / "README.md").read_text()
EVENTS = "user_id,item_id\nuser-1,tent\nuser-2,tent\nuser-2,stove\n"


def test_python_example_runs(tmp_path, monkeypatch, capsys):
    (tmp_path / "events.csv").write_text(EVENTS)
    monkeypatch.chdir(tmp_path)
    exec(README.split("```python")[1].split("```")[0])
    assert capsys.readouterr().out.startswith("['stove']")


def test_service_example_runs(tmp_path):
    (tmp_path / "events.csv").write_text(EVENTS)
    script = re.search(r"```sh\ncoengage up .*?\n(.*?)```", README, re.DOTALL)[1]
    with LocalCluster(tmp_path, shards=1, replicas=1, storage_nodes=1, workers=1) as cluster:
        for command in (["recommend", "user-1"], ["export", "--output-directory", tmp_path]):
            assert "run `coengage build`" in run_cli(*command, "--url", cluster.url).stderr
        environment = {"COENGAGE_URL": cluster.url, "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
        script = script.replace("http://127.0.0.1:8400", cluster.url)
        assert '"stove"' in subprocess.check_output(
            ["sh", "-ec", script], cwd=tmp_path, env=os.environ | environment, text=True
        )
