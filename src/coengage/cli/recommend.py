"""`coengage recommend`."""

from typing import Any

import click

from coengage.cli.options import json_option, pass_client
from coengage.cli.output import print_json, print_table
from coengage.cli.request_options import add_filter_options
from coengage.cli.status import require_version
from coengage.client.blocking_client import Client
from coengage.core.results import Recommendations
from coengage.retrieval.requests import DEFAULT_COUNT, SOURCE_BITS


def print_recommendations(result: Recommendations) -> None:
    flags = [", stale"] * result.stale + [", pool degraded"] * result.pool_degraded
    click.echo(f"Version {result.version}{''.join(flags)}")
    rows = [
        (rank, item_id, f"{score:.4g}", ",".join(name for name, bit in SOURCE_BITS.items() if mask & bit))
        for rank, (item_id, score, mask) in enumerate(zip(result.items, result.scores, result.sources, strict=True), 1)
    ]
    print_table(["rank", "item", "score", "sources"], rows)


# Unknown options are arguments, so that an ID can be a negative number.
@click.command(context_settings={"ignore_unknown_options": True})
@click.argument("user_id")
@click.option("--count", type=int, show_default=str(DEFAULT_COUNT), help="The number of candidates.")
@click.option("--sources", help="Comma-separated u2i2i, u2u2i and fallback.  [default: all]")
@add_filter_options
@pass_client
@json_option
def command(user_id: str, client: Client, as_json: bool, **options: Any) -> None:
    """Print the candidates for USER_ID, best first."""
    require_version(client)
    result = client.recommend(user_id, **options)
    if as_json:
        print_json(result)
    else:
        print_recommendations(result)
