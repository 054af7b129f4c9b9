"""The chart's rendering, with a mock of Kubernetes' API server."""

import json
import re
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from coengage.config import load_config
from coengage.roles.storage.etcd_binary import install_program

CHART = Path(__file__).parents[2] / "deploy/helm"
APPS = {"groupVersion": "apps/v1", "version": "v1"}
DISCOVERY = {
    "/version": {"major": "1", "minor": "34", "gitVersion": "v1.34.0"},
    "/api": {"versions": []},
    "/apis": {"groups": [{"name": "apps", "versions": [APPS], "preferredVersion": APPS}]},
    "/apis/apps/v1": APPS | {"resources": [{"name": "statefulsets", "kind": "StatefulSet", "namespaced": True}]},
}


def render_chart(*arguments):
    return subprocess.run(
        [install_program("helm", "kubernetes-helm"), "template", "coengage", CHART, *arguments],
        capture_output=True,
        text=True,
    )


def test_scenarios_keep_their_names():
    output = render_chart("--set=image=a", '--set-json=settings={"scenarios": {"Feed-b": "{count = 5}"}}').stdout
    value = json.loads(re.search(r"name: COENGAGE_SCENARIOS .*\n *value: (.*)", output)[1])
    assert load_config(None, {"COENGAGE_SCENARIOS": value}).scenarios["Feed-b"].count == 5


def test_every_role_spreads_by_zone_and_learns_its_zone():
    output = render_chart("--set=image=a").stdout
    assert output.count("topologyKey: topology.kubernetes.io/zone") == 4
    assert len(re.findall(r"COENGAGE_NODE__ZONE.*labels\['topology.kubernetes.io/zone'\]", output)) == 4
    assert not load_config(None, {"COENGAGE_NODE__ZONE": ""}).node.zone  # A pod without the label.
    assert "zone" not in render_chart("--set=image=a,zoneLabel=").stdout.lower()


def test_stopped_chart_has_no_pods():
    assert re.findall(r"replicas: (\d+)", render_chart("--set=image=a,stopped=true").stdout) == ["0"] * 4


@pytest.mark.parametrize(
    ("pod_count", "values", "is_refused"),
    [(1, "image=new", True), (0, "image=new", False), (1, "image=old", False), (1, "image=a,rollingImage=a", False)],
)
def test_new_image_needs_a_full_stop(tmp_path, pod_count, values, is_refused):
    spec = {"replicas": 0, "template": {"spec": {"containers": [{"image": "old"}]}}}
    stateful_set = {"apiVersion": "apps/v1", "kind": "StatefulSet", "spec": spec, "status": {"replicas": pod_count}}
    paths = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            paths.append(self.path.partition("?")[0])
            self.send_response(200)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps(DISCOVERY.get(self.path.partition("?")[0], stateful_set)).encode())

    (config_path := tmp_path / "kubeconfig").touch()
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        target = f"--kube-apiserver=http://127.0.0.1:{server.server_port}", f"--kubeconfig={config_path}"
        result = render_chart(f"--set={values}", "--dry-run=server", *target)
        server.shutdown()
    assert any("/statefulsets/" in path for path in paths), result.stderr
    assert ("needs a full stop" in result.stderr) == is_refused
    assert is_refused or paths.count("/apis/apps/v1/namespaces/default/statefulsets/coengage-worker")
