"""Clusters of real learner processes."""

from meshwell.testbed.cluster.cluster import Cluster
from meshwell.testbed.cluster.errors import ClusterError
from meshwell.testbed.cluster.manifest import (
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
