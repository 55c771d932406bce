"""The product stands without the test bed, whose documented names keep working."""

import pkgutil
import subprocess
import sys
from importlib import import_module

import pytest

import meshwell_testbed

IMPORT_PRODUCT = """
import importlib, pkgutil, sys, meshwell
for module in pkgutil.walk_packages(meshwell.__path__, "meshwell."):
    if module.name not in ("meshwell.testbed", "meshwell.__main__"):
        importlib.import_module(module.name)
print(*sys.modules)
"""


def test_product_imports_no_test_bed():
    names = subprocess.check_output([sys.executable, "-c", IMPORT_PRODUCT], text=True).split()
    assert "meshwell.cli.commands.data" in names
    assert "meshwell_testbed" not in names


def test_aliases_are_the_test_bed_modules():
    names = [
        item.name for item in pkgutil.walk_packages(meshwell_testbed.__path__, "meshwell_testbed.")
    ]
    assert "meshwell_testbed.simulation.runner" in names
    for name in names:
        alias = name.replace("meshwell_testbed", "meshwell.testbed")
        assert import_module(alias) is import_module(name)
        assert import_module(name).__spec__.name == name
    with pytest.raises(ModuleNotFoundError):
        import_module("meshwell.testbed.absent")
