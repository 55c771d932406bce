"""The member's private model. Neither the update rule nor `gossip` may import it."""

from meshwell.local_model.fit import StreamLosses
from meshwell.local_model.model import LocalModel

__all__ = ["LocalModel", "StreamLosses"]
