"""Opens a data directory of release 0.5.1. Usage: upgrade.py OLD_PYTHON DIRECTORY PORT [sharded]"""

import sys
from pathlib import Path

import tomli_w
from model import CONFIG, Model, create_client, create_cluster, wait_for_servers

from tests.support.cluster import COMMAND

old_python, directory, port, *is_sharded = sys.argv[1:]
model, COMMAND[0] = Model(int(port)), old_python
old_config = CONFIG | {"serving": CONFIG["serving"] | ({"replicated_memory": 0} if is_sharded else {})}


def check_cluster(label):
    wait_for_servers(cluster)
    model.check_responses(cluster.endpoints, label)


with create_cluster(Path(directory), int(port), old_config) as cluster:
    with create_client(cluster) as client:
        model.send_history(client)
        for _ in range(2):
            client.build()
            model.check_totals(client)
            model.send_changes(client)
        check_cluster("0.5.1")
        old_version = client.get_status()["version"]
        old_lists = [client.get_similar_items(item).items for item in model.items[:300]]
    cluster.stop()
    COMMAND[0] = sys.executable
    cluster._config_path.write_text(tomli_w.dumps(CONFIG | {"node": {"threads": 2}}))
    cluster.start()
    with create_client(cluster) as client:
        check_cluster("upgraded")
        model.record_outcome("version", client.get_status()["version"] >= old_version)
        new_lists = [client.get_similar_items(item).items for item in model.items[:300]]
        shared_count = sum(len({*old} & {*new}) for old, new in zip(old_lists, new_lists, strict=True))
        print("similar items:", sum(map(len, old_lists)), "before,", shared_count, "of them after")
        for step in "rollback", "rollback", "build", "rollback", "build":
            model.send_changes(client)
            check_cluster(f"changes before the {step}")
            getattr(client, step)()
            if step == "build":
                model.check_totals(client)
            check_cluster(f"after the {step}")
        print(client.get_status()["problems"], dict(model.counts))
