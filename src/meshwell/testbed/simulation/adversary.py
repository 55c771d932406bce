"""The interface through which dishonest members join a simulation."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

from meshwell.config import Alliance
from meshwell.learning import SharedModel

Frames = list[tuple[int, bytes]]  # With the slot of each frame's receiver.


class Attacker(Protocol):
    """Sits between one learner and the network."""

    def observe_frame(self, sender_slot: int, frame: bytes, /) -> None: ...

    def rewrite_frames(self, round_index: int, frames: Frames, /) -> Frames: ...


@dataclass(frozen=True)
class Adversary:
    """The members in `slots` rewrite their frames, run another shared model, or both.

    `create_shared_model` gets the arguments of `SharedModel`. Dishonest members may run in
    different workers, so they share no state that changes.
    """

    slots: frozenset[int]
    create_attacker: Callable[[int, Alliance], Attacker] | None = None
    create_shared_model: Callable[..., SharedModel] = SharedModel


NO_ADVERSARY = Adversary(frozenset())
