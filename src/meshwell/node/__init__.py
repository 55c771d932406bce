"""The daemon: event loop, peer transport and member API."""

from meshwell.node.daemon import run_learner

__all__ = ["run_learner"]
