"""Fit the capacity model to the runs of at most 10M nodes in capacity_runs.toml, and print its error on every run."""

import json
import math
import tomllib
from pathlib import Path

import click
import numpy as np
from scipy.optimize import nnls

from coengage.cli.capacity.model import COEFFICIENTS_PATH, QUANTITIES, Layout, Machine, Scenario, Workload

RUNS_PATH = Path(__file__).with_name("capacity_runs.toml")
MAX_FITTED_NODES = 10_000_000


def create_scenario(known_values, *arguments):
    """A run of an earlier release has `known_values` of properties, whose estimates describe the current one."""
    return type("RecordedScenario", (Scenario,), known_values)(*arguments)


def load_runs(coefficients):
    """Yield each run's name, scenario and measured values."""
    for name, run in tomllib.loads(RUNS_PATH.read_text()).items():
        layout = Layout(**{"event_budget": math.inf} | run.get("layout", {}))
        parts = Workload(**run["workload"]), Machine(**run.get("machine", {})), layout
        yield (
            name,
            create_scenario(run.get("known", {}), *parts, coefficients),
            run["measured"],
        )


def is_fitted(scenario):
    return scenario.workload.user_count + scenario.workload.item_count <= MAX_FITTED_NODES


def fit_coefficients():
    """Minimize each quantity's squared relative errors, with non-negative coefficients."""
    coefficients = {}
    runs = [(scenario, measured) for _, scenario, measured in load_runs(coefficients) if is_fitted(scenario)]
    for quantity, get_terms in QUANTITIES.items():
        rows = [(get_terms(scenario), measured[quantity]) for scenario, measured in runs if quantity in measured]
        matrix = np.array([np.divide(list(terms.values()), value) for terms, value in rows])
        scales = matrix.max(axis=0)
        solution = nnls(matrix / scales, np.ones(len(rows)))[0] / scales
        coefficients[quantity] = {name: float(f"{value:.4g}") for name, value in zip(rows[0][0], solution, strict=True)}
    return coefficients


@click.command(help=__doc__)
def main():
    coefficients = fit_coefficients()
    COEFFICIENTS_PATH.write_text(json.dumps(coefficients, indent=2) + "\n")
    for name, scenario, measured in load_runs(coefficients):
        print(name if is_fitted(scenario) else f"{name} (not fitted)")
        for quantity, value in measured.items():
            estimate = scenario.estimate(quantity) if quantity in QUANTITIES else getattr(scenario, quantity)
            print(f"  {quantity:24}{estimate:11.4g} estimated{value:11.4g} measured{estimate / value - 1:+6.0%}")


if __name__ == "__main__":
    main()
