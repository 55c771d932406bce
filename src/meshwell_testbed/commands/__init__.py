"""Subcommands of `meshwell`, which pyproject.toml registers as entry points."""
