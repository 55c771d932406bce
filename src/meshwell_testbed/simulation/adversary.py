"""The interface through which dishonest members join a simulation."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

from meshwell.config import Alliance

Frames = list[tuple[int, bytes]]  # With the slot of each frame's receiver.


class FrameRewriter(Protocol):
    def rewrite_frames(self, frames: Frames, /) -> Frames: ...


@dataclass(frozen=True)
class Adversary:
    """The members in `slots` rewrite the frames that they send.

    They may run in different workers, so they share no mutable state.
    """

    slots: frozenset[int]
    create_attacker: Callable[[int, Alliance], FrameRewriter]
