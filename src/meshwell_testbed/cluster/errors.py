"""The failure type of the local cluster."""

from meshwell.errors import MeshwellError


class ClusterError(MeshwellError):
    """A cluster cannot be created, resumed or started, or one of its learners exited."""
