"""Prefetches the Python objects that a periodic callback uses. It changes no result.

A learner wakes with cold caches, and the interpreter follows one pointer at a time, so it waits for
each cache miss in turn. With the addresses known in advance, the misses overlap. A profile function
records them during one call. journal/cpu-per-round.md has the gain.

A recording keeps every local variable alive until the call ends, and before Python 3.13 it writes
each back (CPython issue 74929). A callback must therefore release its buffer exports explicitly,
and must share no `nonlocal` variable with another thread.
"""

import builtins
import gc
import random
import sys
from array import array
from collections.abc import Callable
from types import CodeType, FrameType, FunctionType, MemberDescriptorType, ModuleType
from typing import TypeVar, TypeVarTuple

from meshwell.node._prefetch import add_entries, add_objects, prefetch_lines

# The first recording waits until a learner has joined. Each takes a few milliseconds, so the
# intervals grow. They are random, so that learners that start together do not record together.
FIRST_INTERVAL_CALLS, INTERVAL_GROWTH = 160, 20
MAX_REFERENT_COUNT = 40  # per local variable
MAX_LINE_COUNT = 8_192  # half of a 1 MiB L2 cache

Arguments = TypeVarTuple("Arguments")
Result = TypeVar("Result")


def add_prefetching(callback: Callable[[*Arguments], Result]) -> Callable[[*Arguments], Result]:
    """Return `callback` with prefetching. One thread at a time may call the result."""
    lines, remaining_calls, interval_calls = b"", 0, 0

    def call_with_prefetching(*arguments: *Arguments) -> Result:
        nonlocal remaining_calls
        prefetch_lines(lines)
        remaining_calls -= 1
        return callback(*arguments) if remaining_calls > 0 else start_interval(*arguments)

    def start_interval(*arguments: *Arguments) -> Result:
        nonlocal lines, remaining_calls, interval_calls
        interval_calls = interval_calls * INTERVAL_GROWTH or FIRST_INTERVAL_CALLS
        remaining_calls = random.randrange(interval_calls, 2 * interval_calls)
        # The first call is not typical, and another profiler must stay installed.
        if interval_calls == FIRST_INTERVAL_CALLS or sys.getprofile() is not None:
            return callback(*arguments)
        working_set = _WorkingSet()
        sys.setprofile(working_set.record_event)
        try:
            result = callback(*arguments)
        finally:
            sys.setprofile(None)
        lines = array("Q", sorted(working_set.compute_lines())[:MAX_LINE_COUNT]).tobytes()
        return result

    return call_with_prefetching


class _WorkingSet:
    """The functions that ran, their local variables, and what those and their names refer to."""

    def __init__(self) -> None:
        self._codes: dict[int, CodeType] = {}  # by id
        self._values: dict[int, object] = {}  # by id
        self._module_names = {builtins.__name__}

    def record_event(self, frame: FrameType, event: str, result: object) -> None:
        if event == "return":
            self._codes[id(frame.f_code)] = frame.f_code
            self._module_names.add(frame.f_globals.get("__name__", ""))
            for value in (result, *frame.f_locals.values()):
                self._values[id(value)] = value

    def compute_lines(self) -> set[int]:
        lines: set[int] = set()
        names: set[str] = set()
        objects = [*self._values.values(), *set(map(type, self._values.values()))]
        for value in self._values.values():
            objects += gc.get_referents(value)[:MAX_REFERENT_COUNT]
        for code in self._codes.values():
            objects += code, code.co_consts
            names.update((code.co_name, *code.co_names))
        for module in map(sys.modules.get, self._module_names):
            if isinstance(module, ModuleType):
                namespace = vars(module).copy()  # Another thread may change the original.
                keys = [key for key in namespace if key in names]
                add_entries(lines, module, keys)
                objects += vars(module), *map(namespace.get, keys)
        for owner in {base for kind in set(map(type, objects)) for base in kind.__mro__}:
            objects += map(vars(owner).get, names.intersection(vars(owner)))
        add_objects(lines, [item for item in objects if self._is_used(item)])
        return lines

    def _is_used(self, item: object) -> bool:
        if type(item) is FunctionType:
            return id(item.__code__) in self._codes
        return type(item) is not MemberDescriptorType  # Bytecode caches a slot's offset.
