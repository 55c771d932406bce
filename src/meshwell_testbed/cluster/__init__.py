"""Clusters of real learner processes."""

from meshwell_testbed.cluster.cluster import Cluster
from meshwell_testbed.cluster.errors import ClusterError
from meshwell_testbed.cluster.manifest import (
    ClusterMember,
    ClusterSettings,
    Placement,
    load_manifest,
)

__all__ = [
    "Cluster",
    "ClusterError",
    "ClusterMember",
    "ClusterSettings",
    "Placement",
    "load_manifest",
]
