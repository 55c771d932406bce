"""Errors that a peer causes."""

from meshwell.errors import MeshwellError


class PeerProtocolError(MeshwellError):
    """A peer broke the protocol. The link must be closed; the learner is unaffected."""
