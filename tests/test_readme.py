from pathlib import Path


def test_python_example_runs(tmp_path, monkeypatch, capsys):
    readme = (Path(__file__).parents[1] / "README.md").read_text()
    (tmp_path / "events.csv").write_text("user_id,item_id\nuser-1,tent\nuser-2,tent\nuser-2,stove\n")
    monkeypatch.chdir(tmp_path)
    exec(readme.split("```python")[1].split("```")[0])
    assert capsys.readouterr().out.startswith("['stove']")
