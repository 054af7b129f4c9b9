PYTHON ?= python3
UV := .tools/bin/uv

.PHONY: install demo test lint

install: $(UV)
	$(UV) sync --frozen --inexact --python $(PYTHON)

demo: install
	.venv/bin/coengage demo $(DEMO_OPTIONS)

# Many tests start a cluster, so each pytest process gets four cores.
test: install
	.venv/bin/pytest --dist loadfile --numprocesses $$(( ($$(nproc) + 3) / 4 ))

lint: install
	.venv/bin/ruff check .
	.venv/bin/ruff format --check .
	.venv/bin/mypy

$(UV):
	$(PYTHON) -m venv .tools
	.tools/bin/pip install --quiet uv
