"""Build each `src/<package>/native/_<name>.c` as the extension module of the same name."""

from pathlib import Path

from setuptools import Extension, setup

# -ffast-math lets the compiler vectorize reductions and call the vector math library. It is not
# passed to the linker, where it would change the floating-point mode of the whole process.
# A module on which privacy depends, or that reads untrusted numbers, must not be listed.
# -fno-trapping-math changes no result. It lets the compiler vectorize loops with comparisons.
FAST_MATH_MODULES = {"_evaluation", "_workload"}


def create_extension(source: Path) -> Extension:
    float_flag = "-ffast-math" if source.stem in FAST_MATH_MODULES else "-fno-math-errno"
    return Extension(
        ".".join(source.with_suffix("").parts[1:]),
        [str(source)],
        include_dirs=["src/meshwell/native"],
        depends=["src/meshwell/native/native.h", *map(str, source.parent.glob("*.h"))],
        libraries=["m"],
        extra_compile_args=["-O3", "-Wall", "-fopenmp-simd", "-fno-trapping-math", float_flag],
    )


setup(ext_modules=[create_extension(path) for path in sorted(Path("src").glob("*/*/_*.c"))])
