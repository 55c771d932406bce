"""Public aliases of three `meshwell_testbed` modules. Nothing in `meshwell` imports this file."""

import sys

from meshwell_testbed import cluster, faults, simulation

sys.modules[f"{__name__}.cluster"] = cluster
sys.modules[f"{__name__}.faults"] = faults
sys.modules[f"{__name__}.simulation"] = simulation
