"""Time the ways to parse a 300-row CSV body that journal/feature-encoding.md compares."""

import csv
import functools
import io
import timeit

import numpy as np

from meshwell.features import DEFAULT_FEATURE_SPEC, RowEncoder
from meshwell.testbed.workload import StandardWorkload

ENCODER = RowEncoder(DEFAULT_FEATURE_SPEC)


def load_with_numpy(body, dtype):
    return np.loadtxt(body.decode().splitlines()[1:], dtype, delimiter=",", quotechar='"')


PARSERS = {
    "csv module": lambda body: list(csv.reader(body.decode().splitlines(keepends=True))),
    "str.split, no quoting": lambda body: [line.split(",") for line in body.decode().splitlines()],
    "loadtxt, floats": functools.partial(load_with_numpy, dtype=float),
    "loadtxt, objects": functools.partial(load_with_numpy, dtype=object),
    "loadtxt, 24 bytes": functools.partial(load_with_numpy, dtype="S24"),
    "shipped, with encoding": lambda body: list(ENCODER.encode_body(body, "text/csv")),
}


def main():
    columns = StandardWorkload(seed=5).generate_batch(0, 0.0, 300, np.random.default_rng(5))
    del columns["true_probability"]
    output = io.StringIO()
    csv.writer(output).writerows([columns, *zip(*columns.values(), strict=True)])
    for name, parse in PARSERS.items():
        call = functools.partial(parse, output.getvalue().encode())
        print(f"{name}: {min(timeit.repeat(call, number=50, repeat=15)) / 50 * 1e6:.0f} us")


if __name__ == "__main__":
    main()
