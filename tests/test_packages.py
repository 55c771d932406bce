"""The product stands without the test bed."""

import subprocess
import sys

IMPORT_PRODUCT = """
import importlib, pkgutil, sys, meshwell
for module in pkgutil.walk_packages(meshwell.__path__, "meshwell."):
    if module.name != "meshwell.__main__":
        importlib.import_module(module.name)
print(*sys.modules)
"""


def test_product_imports_no_test_bed():
    names = subprocess.check_output([sys.executable, "-c", IMPORT_PRODUCT], text=True).split()
    assert "meshwell.cli.commands.data" in names
    assert "meshwell_testbed" not in names
