# Runs at commit 626a5fe (release 0.2.0).
"""Dropped: prefetch the Python objects that one traced call touched, before each later call.

Pass `install_prefetch` as a cluster's `learner_hook`. The offsets are those of CPython 3.11.
"""

import array
import builtins
import ctypes
import gc
import sys
import types

from prefetch import prefetch_lines

from meshwell.node.disk_writer import LaneWriter
from meshwell.node.http_connection import HttpConnection
from meshwell.node.round_driver import RoundDriver

MANAGED_DICT_FLAG = 16


def read_word(address):
    return ctypes.c_size_t.from_address(address).value


class WorkingSet:
    def __init__(self):
        self.lines = set()

    def add_range(self, address, byte_count):
        self.lines.update(range(address & -64, address + byte_count, 64))

    def add_object(self, value):
        value_type = type(value)
        self.add_range(id(value), 136 if value_type is types.FunctionType else 24)
        if value_type.__flags__ & MANAGED_DICT_FLAG:
            self.add_range(id(value) - 32, 64)
            self.add_range(read_word(id(value) - 32), 8 * len(gc.get_referents(value)))
        if value_type is list and value:
            self.add_range(read_word(id(value) + 24), 8)
        if value_type is dict and len(value) < 12:
            self.add_range(read_word(id(value) + 32), 200)
        for offset in (8, 168, 384):
            self.add_range(id(value_type) + offset, 8)

    def add_attributes(self, owner, names):
        for name in names:
            value = getattr(type(owner), name, None)
            if isinstance(value, property):
                self.add_object(value.fget)
            elif not isinstance(value, types.FunctionType):
                value = getattr(owner, name, None)
            self.add_object(value)

    def record_event(self, frame, event, argument):
        if event == "c_call":
            self.add_object(argument)
        if event != "return":
            return
        code, names = frame.f_code, list(frame.f_globals)
        self.add_range(id(code), min(sys.getsizeof(code), 1500))
        self.add_range(id(code.co_consts), sys.getsizeof(code.co_consts) - 16)
        keys = read_word(id(frame.f_globals) + 32)
        self.add_range(keys, 32)
        entries = keys + 32 + (1 << ctypes.c_ubyte.from_address(keys + 9).value)
        values = [frame.f_globals, *frame.f_locals.values()]
        for name in code.co_names:
            values.append(frame.f_globals.get(name, getattr(builtins, name, None)))
            if name in names:
                self.add_range(entries + 16 * names.index(name) + 8, 8)
        for value in values:
            self.add_object(value)
            if type(value).__module__.startswith("meshwell"):
                self.add_attributes(value, code.co_names)


def wrap_method(owner, name, traced_call_number):
    method, addresses, call_count = getattr(owner, name), b"", 0

    def call_method(*arguments):
        nonlocal addresses, call_count
        prefetch_lines(addresses)
        call_count += 1
        if call_count != traced_call_number:
            return method(*arguments)
        working_set = WorkingSet()
        sys.setprofile(working_set.record_event)
        try:
            return method(*arguments)
        finally:
            sys.setprofile(None)
            addresses = array.array("Q", sorted(working_set.lines)).tobytes()

    setattr(owner, name, call_method)


def install_prefetch(_member):
    wrap_method(RoundDriver, "_handle_timer", 31)
    wrap_method(HttpConnection, "data_received", 12)
    wrap_method(LaneWriter, "_complete_write", 24)
