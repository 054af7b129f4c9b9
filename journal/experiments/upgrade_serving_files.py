"""Lets an earlier release write a data directory and a saved model, and compares their responses after an upgrade.

Usage: python upgrade_serving_files.py SOURCE_DIRECTORY_OF_THAT_RELEASE SCRATCH_DIRECTORY PORT [CONFIG_TEXT]
"""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import time
import urllib.request
import uuid
from pathlib import Path

MODEL_SCRIPT = """
import json, sys
from coengage import Recommender
if sys.argv[1] == "fit":
    Recommender.fit(sys.argv[2] + "/events.csv").save(sys.argv[2] + "/model")
model = Recommender.load(sys.argv[2] + "/model")
print(json.dumps([model.recommend(str(user), 1000).items for user in range(200)]))
"""


def run_python(source_directory, *arguments, start=subprocess.check_output, **options):
    return start([sys.executable, *arguments], env=os.environ | {"PYTHONPATH": str(source_directory)}, **options)


def run_command(source_directory, *arguments, **options):
    script = "from coengage.cli.main import main; main()"
    return run_python(source_directory, "-c", script, *map(str, arguments), **options)


def read_json(url):
    deadline = time.monotonic() + 500
    while True:
        try:
            return json.load(urllib.request.urlopen(url, timeout=60))
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(1)


@contextlib.contextmanager
def run_cluster(source_directory, directory, port):
    options = ["--data-directory", directory / "data", "--port", port, "--replicas", 1, "--storage-nodes", 1]
    with (directory / "up.log").open("a") as log:
        arguments = "up", *options, "--config", directory / "config.toml"
        process = run_command(source_directory, *arguments, start=subprocess.Popen, stdout=log, stderr=log)
    try:
        while not (directory / "data/cluster.json").exists() and process.poll() is None:
            time.sleep(1)
        yield f"http://127.0.0.1:{port}"
    finally:
        process.send_signal(signal.SIGTERM)
        process.wait()


def read_responses(url):
    return [read_json(f"{url}/v1/recommendations?user_id={user}&count=1000") for user in range(200)]


def compare_lists(name, old_lists, new_lists):
    pairs = list(zip(old_lists, new_lists, strict=True))
    overlap = sum(len(set(old[:20]) & set(new[:20])) for old, new in pairs) / 20 / len(pairs)
    print(f"{name}: equal sets {sum(set(old) == set(new) for old, new in pairs)} of {len(pairs)}, top 20 {overlap:.1%}")


def main(old_source, directory, port, config=""):
    directory, new_source, generator = Path(directory), Path(__file__).parents[2] / "src", random.Random(0)
    directory.mkdir(parents=True)
    (directory / "config.toml").write_text(config)
    items = [str(uuid.UUID(int=generator.getrandbits(128))) for _ in range(800)] + ["7", "007", "Zoë"]
    now_ms = int(time.time() * 1000)
    rows = [
        f"{user},{items[-int(len(items) * generator.random() ** 2)]},{now_ms - generator.randrange(10**8, 10**9)}\n"
        for user in range(1000)
        for _ in range(generator.choice([2, 10, 60]))
    ]
    (directory / "events.csv").write_text("".join(["user_id,item_id,timestamp\n", *rows]))
    with run_cluster(old_source, directory, port) as url:
        run_command(old_source, "import", directory / "events.csv", "--url", url)
        run_command(old_source, "build", "--url", url)
        old_responses, old_status = read_responses(url), read_json(f"{url}/v1/status")
    with run_cluster(new_source, directory, port) as url:
        new_responses = read_responses(url)
        print("versions:", *({response["version"] for response in part} for part in (old_responses, new_responses)))
        print("converted files:", sum(path.is_file() for path in directory.glob("data/**/converted-*/**/*")))
        compare_lists("cluster", *([response["items"] for response in part] for part in (old_responses, new_responses)))
        result = json.loads(run_command(new_source, "build", "--url", url, "--json"))
        print("events of the old and the next build:", old_status["event_count"], result["event_count"])
        compare_lists("next build", *([row["items"] for row in part] for part in (old_responses, read_responses(url))))
    outputs = [
        run_python(source, "-c", MODEL_SCRIPT, action, directory)
        for source, action in ((old_source, "fit"), (new_source, "load"))
    ]
    compare_lists("saved model", *map(json.loads, outputs))


if __name__ == "__main__":
    main(*sys.argv[1:])
