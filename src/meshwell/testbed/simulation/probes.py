"""Lets the checkers see what enters the residuals and the local model, which no interface shows.

The probes wrap methods for the duration of a simulation. They change no argument and no result.
"""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from contextvars import ContextVar
from typing import Any
from unittest.mock import patch

from meshwell.learning.local_model import LocalModel
from meshwell.privacy import Accountant, ResidualMechanism
from meshwell.testbed.simulation.checkers import Checkers

# Those of the machine that is running.
ACTIVE_CHECKERS: ContextVar[Checkers | None] = ContextVar("ACTIVE_CHECKERS", default=None)

# An observer gets the checkers, the positional arguments after `self`, and the result.
Observer = Callable[[Checkers, tuple[Any, ...], Any], None]

_OBSERVERS: dict[tuple[type, str], Observer] = {
    (ResidualMechanism, "add_rows"): lambda checkers, arguments, _: checkers.leaks.add_rows(
        arguments[2]
    ),
    (ResidualMechanism, "discard_rows"): lambda checkers, *_: checkers.leaks.discard_rows(),
    (Accountant, "charge_draw"): lambda checkers, arguments, deviations: checkers.spend.add_draw(
        arguments[0], deviations
    ),
    (LocalModel, "__init__"): lambda checkers, arguments, _: checkers.ingest.load_model_state(
        arguments[1]
    ),
    (LocalModel, "encode_state"): lambda checkers, _, state: checkers.ingest.save_model_state(
        state
    ),
    (LocalModel, "learn_rows"): lambda checkers, arguments, _: checkers.ingest.learn_rows(
        arguments[1]
    ),
}


def _wrap_method(method: Callable[..., Any], observer: Observer) -> Callable[..., Any]:
    def call_and_observe(instance: object, *arguments: Any, **keywords: Any) -> Any:
        result = method(instance, *arguments, **keywords)
        if (checkers := ACTIVE_CHECKERS.get()) is not None:
            observer(checkers, arguments, result)
        return result

    return call_and_observe


@contextmanager
def install_probes() -> Iterator[None]:
    with ExitStack() as stack:
        for (owner, name), observer in _OBSERVERS.items():
            stack.enter_context(
                patch.object(owner, name, _wrap_method(getattr(owner, name), observer))
            )
        yield
