from types import ModuleType

def add_objects(lines: set[int], objects: list[object], /) -> None:
    """Add the cache lines, as address // 64, that the interpreter reads to use each object."""

def add_entries(lines: set[int], module: ModuleType, keys: list[str], /) -> None:
    """Add the lines of the entries of `keys`, which are key objects of `vars(module)` in order."""

def prefetch_lines(lines: bytes, /) -> None:
    """Start loading each line of an array of uint64. Any value is safe."""
