"""A Recommender doesn't depend on the files that it was loaded or fitted from."""

import subprocess
import sys

import pandas as pd
import pytest

from coengage import InvalidInputError, Recommender
from coengage.core.errors import CorruptFileError

EVENTS = [{"user_id": user, "item_id": item} for user in range(6) for item in range(6) if user != item]
TRUNCATION_PROGRAM = """
import pathlib, sys
from coengage import Recommender
recommender = Recommender.load(sys.argv[1])
for path in filter(pathlib.Path.is_file, pathlib.Path(sys.argv[1]).rglob("*")):
    path.write_bytes(b"")
assert recommender.recommend(1).items == ["1"]
recommender.save(sys.argv[1])
"""
FORK_PROGRAM = f"""
import os, sys
from coengage import Recommender
recommender = Recommender.fit({EVENTS})
if not os.fork():
    del recommender
    os._exit(0)
os.wait()
recommender.save(sys.argv[1])
"""


@pytest.fixture(scope="module")
def recommender():
    return Recommender.fit(EVENTS)


@pytest.mark.parametrize("program", [TRUNCATION_PROGRAM, FORK_PROGRAM], ids=["truncation", "fork"])
def test_model_is_saved_after_its_files_are_lost(recommender, tmp_path, program):
    recommender.save(tmp_path)
    subprocess.run([sys.executable, "-c", program, tmp_path], check=True)
    assert Recommender.load(tmp_path).recommend(1).items == ["1"]


def test_load_follows_a_concurrent_save(recommender, tmp_path, monkeypatch):
    from coengage.recommender import create_private_image

    def replace_model(*arguments):
        monkeypatch.undo()
        Recommender.fit(EVENTS[:10]).save(tmp_path)
        return create_private_image(*arguments)

    recommender.save(tmp_path)
    monkeypatch.setattr("coengage.recommender.create_private_image", replace_model)
    assert Recommender.load(tmp_path).manifest.user_count == 2


def test_manifest_of_another_program_is_not_replaced(recommender, tmp_path):
    (tmp_path / "manifest.json").write_text("{}")
    with pytest.raises(CorruptFileError):
        recommender.save(tmp_path)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["{}"]


def test_table_is_no_list_of_ids(recommender):
    for method in (recommender.hide_items, recommender.delete_users):
        with pytest.raises(InvalidInputError, match="one column"):
            method(pd.DataFrame({"item_id": [1]}))
