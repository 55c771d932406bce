"""The product stands without the test bed, whose documented names keep working."""

import subprocess
import sys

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
    from meshwell.testbed.cluster import Cluster
    from meshwell.testbed.faults import Crash
    from meshwell.testbed.simulation import Simulation
    from meshwell_testbed import cluster, faults, simulation

    assert (Cluster, Crash, Simulation) == (cluster.Cluster, faults.Crash, simulation.Simulation)
