"""Tune the constants with CMA-ES on several hosts, which exchange constants and scores.

Run `evaluate` on each host and another command on one,
in the directory of the streams, on a private network:
    python tune.py search OUTPUT.json STEP_SIZE SECONDS
    python tune.py compare NAME=VALUE,... ...
    python tune.py evaluate SEARCH_HOST
"""

import json
import multiprocessing
import queue
import sys
import threading
import time
from multiprocessing.managers import BaseManager
from pathlib import Path

import cma
import numpy as np
from surrogate import DEFAULTS, parse_overrides, run_surrogate

PORT = 7_000
STREAM_WEIGHTS = {
    **{f"standard-600-{seed}": 4 for seed in (3, 4, 5, 6)},
    "standard-600-4@5.5": 1.5,
    **{f"standard-600-{seed}@1.49@20": 1.5 for seed in (3, 4, 6)},
    "standard-600-5@1.49@200": 0.7,
    **{f"family-0-{seed}": 0.35 for seed in range(111, 99, -1)},
    **{f"uneven-600-{seed}": 0.7 for seed in (3, 4, 5, 6)},
    **dict.fromkeys(("standard-32-3", "standard-32-4", "standard-3-3"), 1),
}
GROUP_STARTS = [4, 5, 8, 9, 21, 25, 27]
JOBS, RESULTS = queue.Queue(), queue.Queue()
FIXED_NAMES = (
    "ALLOCATION",
    "WEIGHT_DECAY",
    "INTERCEPT_ERROR_VARIANCE",
    "INTERCEPT_RESET_STEP",
    "INTERCEPT_MAX_STEP",
)
START = {name: np.ravel(value)[0] for name, value in DEFAULTS.items()}
START |= {f"{name}^": value[1] for name, value in DEFAULTS.items() if isinstance(value, tuple)}
NAMES = [name for name in START if name not in FIXED_NAMES]
SCALES = [0.4 if name.endswith(("^", "EXPONENT", "_WEIGHT", "THRESHOLD")) else 1 for name in NAMES]


def convert_to_overrides(point):
    ratios = dict(zip(NAMES, np.exp(point * SCALES), strict=True))
    return {name: float(value * ratios.get(name, 1)) for name, value in START.items()}


def compute_objective(results):
    results = np.clip(np.nan_to_num(results, nan=-1), -1, [0, 1.1, 1.1, 2, 2, 1e4])
    return list(STREAM_WEIGHTS.values()) @ results @ [0.08, 0.1, 0.04, 0.4, 0.5, -2.5e-5]


def evaluate_points(host):
    BaseManager.register("get_jobs")
    BaseManager.register("get_results")
    manager = BaseManager((host, PORT), b"tune")
    manager.connect()
    jobs, results = manager.get_jobs(), manager.get_results()
    while True:
        key, arguments = jobs.get()
        results.put((key, run_surrogate(*arguments)))


def evaluate_variants(variants, seed):
    """Return the results by variant and stream."""
    table = np.zeros((len(variants), len(STREAM_WEIGHTS), 6))
    for column, name in enumerate(STREAM_WEIGHTS):
        for row, overrides in enumerate(variants):
            JOBS.put(((row, column), (name, overrides, seed)))
    for _ in range(len(variants) * len(STREAM_WEIGHTS)):
        key, table[key] = RESULTS.get()
    return table


def print_results(label, rows):
    first, *others = (part.mean(0).round(3).tolist() for part in np.split(rows, GROUP_STARTS))
    summary = [(group[0], group[4]) for group in others]
    print(label, round(compute_objective(rows), 3), first, summary, flush=True)


def search_constants(output_path, step_size, duration_s):
    options = {"popsize": 22, "CMA_diagonal": True, "verbose": -9}
    search = cma.CMAEvolutionStrategy(np.zeros(len(NAMES)), step_size, options)
    deadline = time.time() + duration_s
    while time.time() < deadline:
        points = [*search.ask(), search.mean]
        table = evaluate_variants(list(map(convert_to_overrides, points)), search.countiter)
        search.tell(points[:-1], [-compute_objective(rows) for rows in table[:-1]])
        print_results(search.countiter, table[-1])
        output_path.write_text(json.dumps(convert_to_overrides(search.mean)))


def main(command, *arguments):
    if command == "evaluate":
        with multiprocessing.Pool() as pool:
            pool.map(evaluate_points, arguments * multiprocessing.cpu_count(), 1)
    BaseManager.register("get_jobs", lambda: JOBS)
    BaseManager.register("get_results", lambda: RESULTS)
    server = BaseManager(("0.0.0.0", PORT), b"tune").get_server()
    threading.Thread(target=server.serve_forever, daemon=True).start()
    if command == "search":
        search_constants(Path(arguments[0]), float(arguments[1]), float(arguments[2]))
    else:
        variants = [parse_overrides(text) for text in ("", *arguments)]
        tables = [evaluate_variants(variants, seed) for seed in range(3)]
        for text, rows in zip(("", *arguments), np.mean(tables, 0), strict=True):
            print_results(text, rows)


if __name__ == "__main__":
    main(*sys.argv[1:])
