"""Next-item recall on replayed logs, through the real build and engine."""

import json
import tempfile
import time
from pathlib import Path

import click
import pyarrow as pa

from coengage.build.local_build import build_locally
from coengage.build.tuning import sample, served_version
from coengage.config import parse_config
from coengage.evaluation.replay import create_replay_split, replay_baselines, replay_engine, summarize_replay
from coengage.evaluation.synthetic import LiveTraffic, Population
from coengage.events.tables import read_event_table
from coengage.graph import budgets
from coengage.retrieval.requests import ALL_SOURCES

CUT_TIME_MS = 1_700_000_000_000
HOUR_MS = 3_600_000
SCENARIOS = {
    "steady": LiveTraffic(),
    "viral item": LiveTraffic(viral_share=0.05),
    "new trend": LiveTraffic(new_trend_share=0.2),
    "bots": LiveTraffic(bot_share=0.1),
    "new users": LiveTraffic(new_user_share=0.3),
}


def format_recalls(metrics):
    return " / ".join(f"{100 * metrics[name]:.2f}" for name in ("recall@20", "recall@200"))


def tune_on_version(split):
    """Return the ranking that a build fits on an untuned earlier version, as for a log with a useless user sample."""
    sample.MAX_SAMPLE_EVENTS = served_version.MIN_LATER_EVENTS = 1000
    log, cut, manifest = split.log, split.cuts[0], None
    with tempfile.TemporaryDirectory() as directory:
        for count in log.count_earlier_events(cut - min(cut // 5, 80_000)), cut:
            options = {"cut_time_ms": int(log.times[count - 1]), "previous": manifest}
            manifest = build_locally(log.events[:count], parse_config({}), Path(directory), **options)
    return manifest.ranking.model_dump(mode="json") | {"tune": False}


def print_replay(split, ranking, with_baselines, with_one_build=False):
    config, start_time = parse_config({"ranking": ranking}), time.process_time()
    results, manifest = replay_engine(split, config, {"fused": ALL_SOURCES})
    ranking = manifest.ranking.model_copy(update={"tune": False})
    values = ranking.model_dump(exclude_defaults=True) | {"fusion": ranking.fusion is not None}
    print(f"  {time.process_time() - start_time:.0f} CPU-s, {values}")
    if with_one_build:
        first_split, config = split._replace(cuts=split.cuts[:1]), config.model_copy(update={"ranking": ranking})
        results |= replay_engine(first_split, config, {"one build": ALL_SOURCES})[0]
    report = summarize_replay(split, results | (replay_baselines(split) if with_baselines else {}))
    for name, metrics in report.methods.items():
        intervals = [
            f"{100 * low:+.2f} to {100 * high:+.2f}" for _, low, high in report.differences.get(name, {}).values()
        ]
        new_users = format_recalls(report.new_user_methods[name]) if report.new_user_methods else "none"
        print(f"  {name}: {format_recalls(metrics)}", *intervals, f"new users {new_users}", sep=", ", flush=True)


@click.group(help=__doc__, context_settings={"show_default": True})
def main():
    pass


@main.command()
@click.argument("paths", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
@click.option("--builds", default=12)
@click.option("--ranking", default="{}", help="The [ranking] section, as JSON.")
@click.option("--baselines", is_flag=True)
@click.option("--one-build", is_flag=True, help="Also replay without rebuilds.")
@click.option("--large-budgets", is_flag=True, help="Use the sampling and list budgets of the largest graphs.")
@click.option("--sample-events", default=sample.MAX_SAMPLE_EVENTS, help="Tuning samples users beyond this log size.")
@click.option("--from-version", is_flag=True, help="Tune only on an earlier version, like the largest logs.")
def logs(paths, builds, ranking, baselines, one_build, large_budgets, sample_events, from_version):
    """Replay the last 10% of each log, with 20,000 queries of users who have an earlier event."""
    sample.MAX_SAMPLE_EVENTS = sample_events
    if large_budgets:
        budgets.SMALL_SAMPLING, budgets.SMALL_LISTS = budgets.LARGE_SAMPLING, budgets.LARGE_LISTS
    for path in paths:
        print(path.stem)
        split = create_replay_split(read_event_table(path), 0.9, builds, 20_000)
        tuned_values = tune_on_version(split) if from_version else {}
        print_replay(split, tuned_values | json.loads(ranking), baselines, one_build)


@main.command()
@click.argument("names", nargs=-1, type=click.Choice(list(SCENARIOS)))
@click.option("--seed", default=11)
@click.option("--nodes", default=60_000)
def scenarios(names, seed, nodes):
    """Build from a synthetic day, and replay an hour with a disturbance that the tuning has not seen."""
    population = Population(nodes, seed)
    chunks = [population.generate_chunk(chunk, CUT_TIME_MS) for chunk in range(population.chunk_count)]
    train_count = sum(map(len, chunks))
    for name in names or SCENARIOS:
        print(name)
        live_events = population.generate_live_events(train_count // 24, CUT_TIME_MS, HOUR_MS, seed, SCENARIOS[name])
        events = read_event_table(pa.concat_tables([*chunks, live_events]))
        print_replay(create_replay_split(events, train_count / len(events), 1, 5000), {}, with_baselines=True)


if __name__ == "__main__":
    main()
