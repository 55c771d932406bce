"""Secret batch sizes, so that an added row does not move other rows into other batches.

With a fixed size, one added row pushes a row across every later boundary, and so into a later draw.
The leak grows with the length of the stream. With sizes that neighbors cannot predict, it is about
as likely that the added row's batch is one row longer, and that every other batch is unchanged.

The sizes are a function of the key, so that a resend after a restore cuts the same batches: a fence
is lifted by the batch that showed the gap.
"""

import hmac
import math
from statistics import NormalDist

from meshwell.client.errors import ClientError

# As fractions of the largest size. Both limits are 8 deviations away, which no draw reaches.
SIZE_DISTRIBUTION = NormalDist(1 / 2, 1 / 16)
UNIFORM_BYTES = 6


def derive_batch_row_count(key: bytes, producer_id: str, sequence: int, max_row_count: int) -> int:
    if max_row_count < 1:
        raise ClientError(f"batch_row_count must be at least 1, not {max_row_count}")
    digest = hmac.digest(key, f"batch-size/{sequence}/{producer_id}".encode(), "sha256")
    uniform = (int.from_bytes(digest[:UNIFORM_BYTES]) + 0.5) / 256**UNIFORM_BYTES
    return math.ceil(max_row_count * SIZE_DISTRIBUTION.inv_cdf(uniform))
