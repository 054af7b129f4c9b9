"""`coengage evaluate`"""

import tempfile
import warnings
from collections.abc import Mapping
from pathlib import Path

import click
import pyarrow as pa
import pyarrow.compute as pc
from click.core import ParameterSource

from coengage.build.local_build import build_locally
from coengage.cli.options import config_option, json_option
from coengage.cli.output import create_progress, print_json, print_table
from coengage.cli.read_options import pass_read_options, print_columns, print_skipped_rows
from coengage.config import Config, load_config
from coengage.config.events import list_engagement_types
from coengage.config.usage import describe_unused_settings
from coengage.core.manifest import Manifest
from coengage.evaluation.fixed_split import Report, Split, evaluate_rankers
from coengage.evaluation.metrics import Metrics
from coengage.evaluation.rankers import FUSED, METHOD_SOURCES, EngineRanker, PopularityRanker
from coengage.evaluation.replay import (
    ReplayReport,
    ReplaySplit,
    create_replay_split,
    replay_baselines,
    replay_engine,
    summarize_replay,
)
from coengage.events.read_options import ReadOptions
from coengage.events.tables import ReadReport, read_event_table
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.requests import ALL_SOURCES
from coengage.retrieval.warmup import compile_in_background

_SPLIT_QUERY_COUNT = 100_000
_REPLAY_QUERY_COUNT = 20_000


def _evaluate_split(split: Split, config: Config, max_query_count: int) -> tuple[Report, Manifest]:
    with tempfile.TemporaryDirectory(prefix="coengage-") as directory, create_progress() as progress:
        task = progress.add_task(f"building from {len(split.train):,} events", total=None)
        with compile_in_background():
            manifest = build_locally(split.train, config, Path(directory))
        progress.update(task, description="ranking")
        ranker = EngineRanker(LocalEngine(manifest, Path(directory)))
        return evaluate_rankers(split, [ranker, PopularityRanker(split.train)], max_query_count), manifest


def _evaluate_replay(
    split: ReplaySplit, config: Config, other_configs: Mapping[Path, Config]
) -> tuple[ReplayReport, Manifest]:
    with create_progress() as progress, compile_in_background():
        task = progress.add_task("running the baselines", total=None)
        baseline_results = replay_baselines(split)

        def show_build(event_count: int) -> None:
            progress.update(task, description=f"building from {event_count:,} events, and replaying")

        results, manifest = replay_engine(split, config, METHOD_SOURCES, show_build)
        for path, other_config in other_configs.items():
            results |= replay_engine(split, other_config, {f"{FUSED}:{path}": ALL_SOURCES}, show_build)[0]
    return summarize_replay(split, results | baseline_results), manifest


def _print_methods(methods: Mapping[str, Metrics]) -> None:
    rows = [
        [name, *("-" if value is None else f"{value:.4f}" for value in metrics.values())]
        for name, metrics in methods.items()
    ]
    print_table(["source", *methods[FUSED]], rows)


def _print_report(report: Report | ReplayReport) -> None:
    _print_methods(report.methods)
    click.echo(
        f"{report.query_count:,} queries. The top 1% of items have {report.head_engagement_share:.1%} of the "
        f"engagements, and {report.new_item_share:.1%} of the test items are newer than the graph."
    )
    if isinstance(report, ReplayReport):
        rows = [
            [name, *("{:+.4f} ({:+.4f} to {:+.4f})".format(*difference) for difference in differences.values())]
            for name, differences in report.differences.items()
        ]
        click.echo(f"\nDifferences from {FUSED}, with 95% confidence intervals:")
        print_table(["source", *report.differences["popularity"]], rows)
        if report.new_user_methods:
            click.echo(f"\n{report.new_user_query_count:,} further queries of new users, who have no earlier event:")
            _print_methods(report.new_user_methods)


@click.command(context_settings={"show_default": True})
@click.option("--train", metavar="PATH", help="Events to build from.")
@click.option("--test", metavar="PATH", help="Events to predict.")
@click.option("--replay", metavar="PATH", help="One log with timestamps, instead of --train and --test.")
@click.option("--train-share", default=0.8, type=click.FloatRange(0.01, 0.99), help="Of the replayed events.")
@click.option("--builds", default=4, type=click.IntRange(1), help="Builds of a replay, at equal event counts.")
@click.option(
    "--compare",
    "other_paths",
    multiple=True,
    type=click.Path(dir_okay=False, path_type=Path),
    help="Another configuration file to replay on the same queries. Repeatable.",
)
@click.option(
    "--max-queries",
    type=click.IntRange(1),
    show_default=f"{_SPLIT_QUERY_COUNT}, or {_REPLAY_QUERY_COUNT} for a replay",
    help="More queries are sampled down to these.",
)
@config_option
@pass_read_options
@json_option
def command(
    train: str | None,
    test: str | None,
    replay: str | None,
    train_share: float,
    builds: int,
    other_paths: tuple[Path, ...],
    max_queries: int | None,
    config_path: Path | None,
    read_options: ReadOptions,
    as_json: bool,
) -> None:
    """Build without a cluster, and report the quality of each candidate source beside baselines.

    A replay builds from the first events, feeds the others as live events, and predicts each one before it is fed.
    """
    config, other_configs = load_config(config_path), {path: load_config(path) for path in other_paths}
    event_types: dict[str, float] = {}
    for settings in (config, *other_configs.values()):
        event_types |= settings.events.weights
        for warning in describe_unused_settings(settings, "evaluate"):
            warnings.warn(warning, stacklevel=1)
    get_source = click.get_current_context().get_parameter_source
    if not replay and ParameterSource.COMMANDLINE in map(get_source, ("train_share", "builds", "other_paths")):
        raise click.UsageError("--train-share, --builds and --compare apply only to --replay")
    read_report = ReadReport()

    def read_table(path: str) -> pa.Table:
        """Leave out impressions and dislikes, which are no targets and which the baselines would count."""
        events = read_event_table(path, read_options, event_types=event_types, report=read_report)
        return events.filter(pc.is_in(events["event_type"], pa.array(list_engagement_types(event_types))))

    split: Split | ReplaySplit
    if train and test and not replay:
        split = Split(read_table(train), read_table(test))
    elif replay and not train and not test:
        split = create_replay_split(read_table(replay), train_share, builds, max_queries or _REPLAY_QUERY_COUNT)
    else:
        raise click.UsageError("pass either --train and --test, or --replay")
    print_columns(read_report.columns)
    print_skipped_rows(read_report.skipped_counts)
    report, manifest = (
        _evaluate_split(split, config, max_queries or _SPLIT_QUERY_COUNT)
        if isinstance(split, Split)
        else _evaluate_replay(split, config, other_configs)
    )
    if as_json:
        print_json(report._asdict() | manifest.model_dump(mode="json", include={"ranking", "replicated_list_share"}))
    else:
        _print_report(report)
        if (list_share := manifest.replicated_list_share) != 1:
            click.echo(f"serving.replicated_memory keeps {list_share:.1%} of the item lists' entries.")
