"""Tune the constants with CMA-ES on several hosts, which exchange constants and scores.

Run both in the directory of the streams, on a private network:
    python tune.py search OUTPUT.json STEP_SIZE SECONDS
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
from surrogate import DEFAULTS, run_surrogate

PORT = 7_000
STREAM_WEIGHTS = {
    **{f"standard-600-{seed}": 4 for seed in (3, 4, 5, 6)},
    "standard-600-4@5.5": 1.5,
    **{f"family-0-{seed}": 0.35 for seed in range(111, 99, -1)},
    **{f"uneven-600-{seed}": 0.7 for seed in (3, 4, 5, 6)},
    **dict.fromkeys(("standard-32-3", "standard-32-4", "standard-3-3"), 1),
}
FIXED_NAMES = ("BUDGET", "INTERCEPT_MAX_GAIN", "INTERCEPT_RESET_STEP", "INTERCEPT_MAX_STEP")
START = {name: np.ravel(value)[0] for name, value in DEFAULTS.items()}
START |= {f"{name}^": value[1] for name, value in DEFAULTS.items() if isinstance(value, tuple)}
NAMES = [name for name in START if name not in FIXED_NAMES]
SCALES = [0.4 if name.endswith(("^", "EXPONENT", "_WEIGHT", "THRESHOLD")) else 1 for name in NAMES]


def convert_to_overrides(point):
    ratios = dict(zip(NAMES, np.exp(point * SCALES), strict=True))
    return {name: float(value * ratios.get(name, 1)) for name, value in START.items()}


def compute_objective(results):
    results = np.clip(np.nan_to_num(results, nan=-1), -1, [0, 1.1, 1.1, 2, 2, 1e4])
    return list(STREAM_WEIGHTS.values()) @ results @ [0.15, 0.05, 0.04, 0.4, 0.5, -2.5e-5]


def evaluate_points(host):
    BaseManager.register("get_jobs")
    BaseManager.register("get_results")
    manager = BaseManager((host, PORT), b"tune")
    manager.connect()
    jobs, results = manager.get_jobs(), manager.get_results()
    while True:
        key, arguments = jobs.get()
        results.put((key, run_surrogate(*arguments)))


def search_constants(output_path, step_size, duration_s):
    jobs, results = queue.Queue(), queue.Queue()
    BaseManager.register("get_jobs", lambda: jobs)
    BaseManager.register("get_results", lambda: results)
    server = BaseManager(("0.0.0.0", PORT), b"tune").get_server()
    threading.Thread(target=server.serve_forever, daemon=True).start()
    search = cma.CMAEvolutionStrategy(
        np.zeros(len(NAMES)), step_size, {"popsize": 32, "verbose": -9}
    )
    deadline = time.time() + duration_s
    while time.time() < deadline:
        points = [*search.ask(), search.mean]
        table = np.zeros((len(points), len(STREAM_WEIGHTS), 6))
        for column, name in enumerate(STREAM_WEIGHTS):
            for row, point in enumerate(points):
                jobs.put(((row, column), (name, convert_to_overrides(point), search.countiter)))
        for _ in range(len(points) * len(STREAM_WEIGHTS)):
            key, table[key] = results.get()
        search.tell(points[:-1], [-compute_objective(rows) for rows in table[:-1]])
        groups = [
            part.mean(0).round(3).tolist() for part in np.split(table[-1], [4, 5, 17, 21, 23])
        ]
        print(
            search.countiter, groups[0], [(group[0], group[4]) for group in groups[1:]], flush=True
        )
        output_path.write_text(json.dumps(convert_to_overrides(search.mean)))


if __name__ == "__main__":
    if sys.argv[1] == "search":
        search_constants(Path(sys.argv[2]), float(sys.argv[3]), float(sys.argv[4]))
    else:
        with multiprocessing.Pool() as pool:
            pool.map(evaluate_points, [sys.argv[2]] * multiprocessing.cpu_count(), 1)
