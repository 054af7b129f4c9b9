"""Runs the Helm chart's containers as processes: each in its own network, without root, on a read-only file system.

Needs root, helm on PATH, and a `coengage` on PATH and an XDG_CACHE_HOME that user 10001 can read:

    unshare --net --mount python -m benchmarks.chart_check [--own-name-on-loopback]
"""

import argparse
import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import psutil
import yaml

from coengage import Client, UnavailableError
from coengage.config import load_config
from tests.support.sample_events import generate_group_events
from tests.support.waiting import wait_until

# The arguments are the pod's writable directory, its hosts file and its command.
POD_SCRIPT = """set -e
mount --bind "$1" "$1"; mount --bind "$2" /etc/hosts; mount -o remount,bind,ro /
cd "$1"; shift 2
exec setpriv --reuid 10001 --regid 10001 --clear-groups --no-new-privs --bounding-set -all "$@"
"""


def run_commands(*commands):
    for command in commands:
        subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


def create_secrets(directory):
    """Follow docs/containers.md, and lay the files out as Kubernetes mounts them."""
    storage_hosts = ",".join(f"coengage-storage-{index}.coengage-nodes" for index in range(3))
    roles = f"--storage {storage_hosts} --servers coengage,coengage --controllers coengage --workers coengage"
    run_commands(f"coengage init --output-directory {directory}/cluster {roles}")
    shutil.copytree(directory / "cluster/secrets", directory / "etc/coengage")
    shutil.copy(directory / "cluster/cluster.toml", directory / "etc/coengage")
    (directory / "etc/coengage-tls").mkdir()
    for source, target in ("server-0.pem", "tls.crt"), ("server-0-key.pem", "tls.key"):
        shutil.copy(directory / "cluster/hosts/coengage/tls" / source, directory / "etc/coengage-tls" / target)


def start_pod(directory, name, container, addresses, own_name_on_loopback):
    link, data_directory, hosts_path = f"pod{addresses[name]}", directory / name, directory / f"{name}.hosts"
    own_address = {name: "127.0.1.1"} if own_name_on_loopback else {}
    hosts_path.write_text("".join(f"{ip} {pod}.coengage-nodes\n" for pod, ip in (addresses | own_address).items()))
    (data_directory / "tmp").mkdir(parents=True)
    run_commands(
        f"ip netns add {name}",
        f"ip link add {link} up master pods type veth peer eth0 netns {name}",
        f"ip -n {name} address add {addresses[name]}/24 dev eth0",
        f"ip -n {name} link set eth0 up",
        f"ip -n {name} link set lo up",
        f"chown -R 10001 {data_directory}",
    )
    environment = {key: os.environ[key] for key in ("PATH", "XDG_CACHE_HOME")} | {"TMPDIR": f"{data_directory}/tmp"}
    for variable in container["env"]:
        fields = {"COENGAGE_NODE__NAME": name, "COENGAGE_NODE__ZONE": ""}  # Of the pod, which has no zone label.
        value = fields.get(variable["name"], variable.get("value")).replace("$(COENGAGE_NODE__NAME)", name)
        value = value.replace("/etc/", f"{directory}/etc/").replace("/var/lib/coengage", str(data_directory))
        environment[variable["name"]] = value
    if own_name_on_loopback:
        del environment["COENGAGE_NODE__BIND_ADDRESS"]
    command = [
        directory / "container-entrypoint",
        *(text.replace("/etc/", f"{directory}/etc/") for text in container["args"]),
    ]
    arguments = ["ip", "netns", "exec", name, "sh", "-c", POD_SCRIPT, "pod", data_directory, hosts_path, *command]
    return subprocess.Popen(arguments, env=environment)


def check_cluster(directory, node_count):
    def are_nodes_up():
        with contextlib.suppress(UnavailableError):
            return sum(node["state"] == "up" for node in client.get_status()["nodes"]) == node_count

    api_key = load_config(directory / "cluster/cluster.toml").security.api_keys["admin"][0]
    with Client("https://coengage:8400", api_key=api_key, ca_file=directory / "cluster/public-authority.pem") as client:
        wait_until(are_nodes_up, "all nodes", 180)
        client.send_events(generate_group_events())
        print(client.build())
        assert len(client.recommend("user-0-0", count=10).items) == 10
        print("problems:", client.get_status()["problems"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--own-name-on-loopback", action="store_true", help="Use Debian's 127.0.1.1 in /etc/hosts.")
    own_name_on_loopback = parser.parse_args().own_name_on_loopback
    assert not any(link.isup for link in psutil.net_if_stats().values()), "run this under `unshare --net --mount`"
    rendered = subprocess.check_output(["helm", "template", "coengage", "deploy/helm", "--set", "image=unused"])
    containers = {
        f"{item['metadata']['name']}-{index}": item["spec"]["template"]["spec"]["containers"][0]
        for item in yaml.safe_load_all(rendered)
        if item["kind"] == "StatefulSet"
        for index in range(item["spec"]["replicas"])
    }
    addresses = {name: f"10.0.0.{index + 2}" for index, name in enumerate(containers)}
    with tempfile.TemporaryDirectory() as directory_name, contextlib.ExitStack() as stack:
        create_secrets(directory := Path(directory_name))
        shutil.copy("deploy/container-entrypoint", directory)
        (directory / "hosts").write_text(f"{addresses['coengage-server-0']} coengage\n")
        run_commands(
            f"chown -R 10001 {directory}",
            "mount -t tmpfs tmpfs /run",
            f"mount --bind {directory}/hosts /etc/hosts",
            "ip link add pods up type bridge",
            "ip address add 10.0.0.1/24 dev pods",
        )
        for name, container in containers.items():
            process = stack.enter_context(start_pod(directory, name, container, addresses, own_name_on_loopback))
            stack.callback(process.terminate)
        check_cluster(directory, len(containers))


if __name__ == "__main__":
    main()
