PYTHON ?= python3
UV := .tools/bin/uv

.PHONY: install demo test lint check benchmark

install: $(UV)
	$(UV) sync --frozen --inexact --python $(PYTHON)

demo: install
	.venv/bin/coengage demo $(DEMO_OPTIONS)

# Many tests start a cluster, and a pytest process keeps about two cores busy. Three for every eight cores leave some slack.
test: install
	.venv/bin/pytest --dist loadfile --no-loadscope-reorder --numprocesses $$(( (3 * $$(nproc) + 7) / 8 ))

check: lint
	.venv/bin/pytest --numprocesses auto --maxprocesses 8 --ignore tests/retrieval/test_bounds.py \
		tests/core tests/events tests/graph tests/model tests/retrieval tests/test_layers.py

benchmark: $(UV)
	$(UV) sync --frozen --inexact --all-groups --python $(PYTHON)
	benchmarks/run_local.sh

lint: install
	.venv/bin/ruff check .
	.venv/bin/ruff format --check .
	.venv/bin/mypy

$(UV):
	$(PYTHON) -m venv .tools
	.tools/bin/pip install --quiet uv
