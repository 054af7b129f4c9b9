"""CPU time of a request with impressions and dislikes, against that of an engine without such types."""

import json
import time
from pathlib import Path

import click
import numpy as np
import pyarrow as pa

from benchmarks.engine import END_TIME_MS, convert_to_logged, load_graph, regroup_files, serve_requests
from coengage.evaluation.synthetic import Population
from coengage.live.feedback.state import FeedbackOptions
from coengage.log.tail.subscription import MAX_CHUNK_ROWS
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import Request
from coengage.retrieval.routing import pack_requests
from coengage.roles.server.runtime.shared_memory import SharedFile

USER_COUNT = 4000  # Per case and round.
PAGE_LENGTH = 20


def send_feedback(engine, user_ids, item_ids, event_type, count):
    """`item_ids` has `count` for each user. Their pages interleave, as in traffic. Return the CPU ns per event."""
    rows = np.arange(len(item_ids))
    rows = rows[np.argsort(rows % count // PAGE_LENGTH, kind="stable")]
    columns = {"user_id": pa.array(user_ids).take(rows // count), "item_id": item_ids.take(rows)}
    columns |= {"event_type": pa.repeat(event_type, len(rows)), "timestamp": pa.repeat(END_TIME_MS, len(rows))}
    events, start_time = convert_to_logged(pa.table(columns), 1, END_TIME_MS), time.process_time()
    for start in range(0, len(events), MAX_CHUNK_ROWS):
        engine.apply_events(events.slice(start, MAX_CHUNK_ROWS), END_TIME_MS)
    return 1e9 * (time.process_time() - start_time) / len(events)


def rank_items(engine, user_ids, count):
    result = engine.rank([Request(user_id.encode(), count) for user_id in user_ids], END_TIME_MS)
    return engine.read_item_ids(result.items).dictionary_decode()


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--directory", type=Path, required=True, help="Holds the graph, which is built on first use.")
@click.option("--nodes", default=2_000_000)
@click.option("--batch-size", default=8)
@click.option("--rounds", default=8, help="An even number.")
def main(directory, nodes, batch_size, rounds):
    population, generator = Population(nodes), np.random.default_rng(0)
    manifest = regroup_files(load_graph(population, directory), directory, 1)
    manifest = manifest.model_copy(update={"event_weights": manifest.event_weights | {"impression": 0, "dislike": -1}})
    options = FeedbackOptions(["dislike"], {"impression": 86400.0})
    plain_file, file = SharedFile("plain"), SharedFile("feedback")  # As on a server, they have huge pages.
    plain = LocalEngine(manifest, directory, live_path=plain_file.path)
    engine = LocalEngine(manifest, directory, live_path=file.path, feedback=options)
    events = convert_to_logged(population.generate_live_events(500_000, END_TIME_MS, 1000, 0), 1, END_TIME_MS)
    for target in plain, engine:
        target.apply_events(events, END_TIME_MS)
        target.engines[0].shard.touch_pages()
    # By case: the type, the count, and whether the items are the user's best candidates or else random.
    cases = {"none": None, "500 random impressions": ("impression", 500, False), "10 dislikes": ("dislike", 10, True)}
    cases |= {f"the best {count} as impressions": ("impression", count, True) for count in (100, 500)}
    users = generator.choice(population.user_count, (len(cases), USER_COUNT * rounds), replace=False)
    users = {name: [f"{population.user_prefix}{user}" for user in row] for name, row in zip(cases, users, strict=True)}
    for name, (event_type, count, is_best) in ((name, case) for name, case in cases.items() if case):
        keys = generator.integers(manifest.item_count, size=count * len(users[name]), dtype=np.uint32)
        item_ids = rank_items(plain, users[name], count) if is_best else plain.read_item_ids(keys).dictionary_decode()
        print(
            json.dumps(
                {"case": name, "write_ns": round(send_feedback(engine, users[name], item_ids, event_type, count))}
            )
        )
    for name, user_ids in users.items():
        seconds = np.zeros((rounds, 2))
        for number in range(rounds):
            records = pack_requests([user_id.encode() for user_id in user_ids[number::rounds]], [])
            for side in (0, 1) if number % 2 else (1, 0):  # The second finds the graph's lines in the cache.
                seconds[number, side] = serve_requests((plain, engine)[side], records, np.zeros(USER_COUNT), batch_size)
        plain_us, feedback_us = 1e6 * np.median(seconds, axis=0) / USER_COUNT
        ratios = np.round(np.quantile(seconds[:, 1] / seconds[:, 0], [0.25, 0.5, 0.75]), 3).tolist()
        print(json.dumps({"case": name, "plain_us": round(plain_us, 1), "us": round(feedback_us, 1), "ratios": ratios}))


if __name__ == "__main__":
    main()
