PYTHON ?= python3
BIN := .venv/bin
NATIVE_SOURCES := $(wildcard src/meshwell/*/_*.c src/meshwell/*/*.h)

.PHONY: install demo test lint

install: .venv/native.stamp

demo: install
	$(BIN)/meshwell demo

test: install
	$(BIN)/pytest --numprocesses auto --maxprocesses 12

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

.venv/install.stamp: pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --editable '.[dev]'
	touch $@

.venv/native.stamp: .venv/install.stamp setup.py $(NATIVE_SOURCES)
	$(BIN)/python setup.py --quiet build_ext --inplace
	touch $@
