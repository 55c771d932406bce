"""The error of averaging among 1,000 members without loss, on six links or four in rotation."""

import numpy as np

rng = np.random.default_rng(0)
orders = [rng.permutation(1_000) for _ in range(3)]
rings = [[np.roll(order, shift)[np.argsort(order)] for shift in (1, -1)] for order in orders]
inputs = rng.standard_normal((1_000, 20))


def compute_error(link_count, weight, momentum):
    previous = values = inputs
    for round_index in range(8):
        used = [ring for i, ring in enumerate(rings) if link_count == 6 or i != round_index % 3]
        flow = values[np.concatenate(used)].sum(0) - link_count * values
        scale = weight * (1 + momentum) if round_index else weight
        previous, values = values, values + scale * flow + momentum * (values - previous)
    return (values - inputs.mean(0)).std()


for count in (6, 4):
    error, *setting = min(
        (compute_error(count, share / count, momentum), share, momentum)
        for share in np.arange(0.7, 1.01, 0.05).tolist()
        for momentum in np.arange(0, 0.35, 0.025).tolist()
    )
    print(
        f"{count}: plain {compute_error(count, 1 / (1 + count), 0):.4f}, best {error:.4f}", setting
    )
