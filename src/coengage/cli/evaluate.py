"""`coengage evaluate`"""

import tempfile
import warnings
from functools import partial
from pathlib import Path

import click
from click.core import ParameterSource

from coengage.build.local_build import build_locally
from coengage.cli.options import config_option, json_option
from coengage.cli.output import create_progress, print_json, print_table
from coengage.cli.read_options import pass_read_options, print_columns, print_skipped_rows
from coengage.config import load_config
from coengage.config.usage import describe_unused_settings
from coengage.evaluation.protocols import create_fixed_split, create_replay_split, evaluate_rankers
from coengage.evaluation.rankers import EngineRanker, PopularityRanker
from coengage.events.read_options import ReadOptions
from coengage.events.tables import ReadReport, read_event_table
from coengage.retrieval.local_engine import LocalEngine
from coengage.retrieval.warmup import compile_in_background


@click.command(context_settings={"show_default": True})
@click.option("--train", metavar="PATH", help="Events to build from.")
@click.option("--test", metavar="PATH", help="Events to predict.")
@click.option("--replay", metavar="PATH", help="One log with timestamps, instead of --train and --test.")
@click.option("--train-share", default=0.8, type=click.FloatRange(0.01, 0.99), help="Of the replayed events.")
@click.option("--steps", default=100, type=click.IntRange(1), help="Moments at which a replay predicts.")
@click.option("--max-queries", default=100_000, type=click.IntRange(1), help="More queries are sampled down to these.")
@config_option
@pass_read_options
@json_option
def command(
    train: str | None,
    test: str | None,
    replay: str | None,
    train_share: float,
    steps: int,
    max_queries: int,
    config_path: Path | None,
    read_options: ReadOptions,
    as_json: bool,
) -> None:
    """Build without a cluster, and report the quality of each candidate source beside a popularity baseline.

    A replay builds from the first events, feeds the others as live events, and predicts each user's next items.
    """
    config = load_config(config_path)
    for warning in describe_unused_settings(config, "evaluate"):
        warnings.warn(warning, stacklevel=1)
    get_source = click.get_current_context().get_parameter_source
    if not replay and ParameterSource.COMMANDLINE in map(get_source, ("train_share", "steps")):
        raise click.UsageError("--train-share and --steps apply only to --replay")
    read_report = ReadReport()
    read_table = partial(read_event_table, options=read_options, event_types=config.events.weights, report=read_report)
    if train and test and not replay:
        split = create_fixed_split(read_table(train), read_table(test))
    elif replay and not train and not test:
        split = create_replay_split(read_table(replay), train_share, steps)
    else:
        raise click.UsageError("pass either --train and --test, or --replay")
    print_columns(read_report.columns)
    print_skipped_rows(read_report.skipped_counts)
    with tempfile.TemporaryDirectory(prefix="coengage-") as directory, create_progress() as progress:
        task = progress.add_task(f"building from {len(split.train):,} events", total=None)
        with compile_in_background():
            manifest = build_locally(split.train, config, Path(directory))
        progress.update(task, description="ranking")
        engine = LocalEngine(manifest, Path(directory), pool_window=config.serving.pool_window)
        report = evaluate_rankers(split, [EngineRanker(engine), PopularityRanker(split.train)], max_queries)
    if as_json:
        print_json(report._asdict() | {"ranking": manifest.ranking.model_dump(mode="json")})
        return
    rows = [
        [name, *("-" if value is None else f"{value:.4f}" for value in metrics.values())]
        for name, metrics in report.methods.items()
    ]
    print_table(["source", *report.methods["fused"]], rows)
    click.echo(
        f"{report.query_count:,} queries. The top 1% of items have {report.head_engagement_share:.1%} of the "
        f"engagements, and {report.new_item_share:.1%} of the test items are newer than the graph."
    )
