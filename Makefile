PYTHON ?= python3
BIN := .venv/bin
NATIVE_SOURCES := $(wildcard src/*/native/_*.c src/*/native/*.h)

.PHONY: install demo test test-lowest lint samples

install: .venv/native.stamp

demo: install
	$(BIN)/meshwell demo

test: install
	$(BIN)/pytest --numprocesses auto --maxprocesses 16 --dist worksteal

# The tests, with each dependency at the lower bound in pyproject.toml.
test-lowest: install
	$(PYTHON) -m venv --clear build/lowest
	build/lowest/bin/pip install --quiet --editable '.[dev]' \
		$$(sed -En '/^dependencies/,/^]/s/"(.*)>=(.*)",/\1==\2/p' pyproject.toml)
	build/lowest/bin/pytest --numprocesses auto --maxprocesses 16 --dist worksteal

# Replaces the samples of the unreleased formats; see docs/reference/formats.md.
samples: install
	$(BIN)/python -m tests.formats.generate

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
