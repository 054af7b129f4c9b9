from coengage.core.result_tables import convert_results
from coengage.core.results import Recommendations


def test_each_row_has_the_version_and_flags_of_its_response():
    results = [
        Recommendations(3, True, False, ["a", "b"], [2.0, 1.0], [1, 1]),
        Recommendations(3, False, False, [], [], []),
        Recommendations(4, False, True, ["c"], [1.0], [4]),
    ]
    table = convert_results(["ana", "ben", "cy"], results).select(["version", "stale", "pool_degraded"])
    assert list(table.to_pydict().values()) == [[3, 3, 4], [True, True, False], [False, False, True]]
