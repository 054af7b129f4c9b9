"""Lines that only resemble rows, and arguments that only resemble valid ones."""

import pytest

from coengage import InvalidInputError, Recommender
from coengage.events.request_options import format_options
from coengage.events.tables import ReadReport
from tests.support.event_files import read_pairs, write_file


def test_comment_with_a_separator_is_no_event(tmp_path):
    path = write_file(tmp_path / "a.csv", 'user_id,item_id\n#1,tent\n"# 2",tent\n# exported, by hand\n')
    with pytest.raises(InvalidInputError, match=r"line 4.*comment"):
        read_pairs(path)
    pairs = read_pairs(path, report=(report := ReadReport()), skip_invalid_rows=True)
    assert (pairs, report.skipped_counts.total()) == ([("#1", "tent"), ("# 2", "tent")], 1)
    assert read_pairs(path, id_format="text") == [*pairs, ("# exported", "by hand")]


@pytest.mark.parametrize("prefix", [{}, {"n": 1}])
@pytest.mark.parametrize("options", [{}, {"id_format": "text"}, {"skip_invalid_rows": True}])
def test_printed_dicts_are_refused(tmp_path, prefix, options):
    content = "".join(f"{prefix | {'user_id': f'u{index}', 'item_id': f'i{index}'}}\n" for index in range(5))
    with pytest.raises(InvalidInputError):
        read_pairs(write_file(tmp_path / "a.txt", content), **options)


def test_text_is_no_value_of_exclude_seen():
    assert [format_options(None, {"exclude_seen": value})["exclude_seen"] for value in (0, True)] == [False, True]
    with pytest.raises(InvalidInputError, match="exclude_seen"):
        format_options(None, {"exclude_seen": "false"})


def test_recommender_refuses_to_delete_an_invalid_id():
    recommender = Recommender.fit([{"user_id": user, "item_id": item} for user in "ab" for item in "xy"])
    with pytest.raises(InvalidInputError, match="user_ids"):
        recommender.delete_users(["a", ""])
