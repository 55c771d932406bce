"""Build each `src/meshwell/<package>/_<name>.c` as the extension module of the same name."""

from pathlib import Path

from setuptools import Extension, setup

# -ffast-math lets the compiler vectorize reductions and call the vector math library. It is not
# passed to the linker, where it would change the floating-point mode of the whole process.
# `features` and `protocol` check untrusted numbers, so they need exact NaN and infinity semantics.
STRICT_FLOAT_PACKAGES = {"features", "protocol"}


def create_extension(source: Path) -> Extension:
    float_flags = [] if source.parent.name in STRICT_FLOAT_PACKAGES else ["-ffast-math"]
    return Extension(
        ".".join(source.with_suffix("").parts[1:]),
        [str(source)],
        include_dirs=["src/meshwell"],
        depends=["src/meshwell/native.h", *map(str, source.parent.glob("*.h"))],
        libraries=["m"],
        extra_compile_args=["-O3", "-Wall", *float_flags],
    )


setup(ext_modules=[create_extension(path) for path in sorted(Path("src").glob("*/*/_*.c"))])
