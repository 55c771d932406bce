"""What an edge at the right amount and a card-relative amount gain on compromised terminals.

Usage: python -m benchmarks.local_card_features [SEED]
"""

import sys

from tests.local_model.test_card_features import measure_feature_sets

if __name__ == "__main__":
    seed = int(sys.argv[1]) if sys.argv[1:] else 0
    for name, (loss, average_precision) in measure_feature_sets(90, 5_000, seed).items():
        print(f"{name}: loss {loss:.4f}, average precision {average_precision:.2f}")
