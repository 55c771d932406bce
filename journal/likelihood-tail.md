# Too few frauds raised a weight

Found while tracing [undone steps](agreed-closings.md#left): a score of 4.7 deviations toward fewer frauds raised a weight by 0.6.

`apply_likelihood` adds variance for the width of each grid node. The outer nodes are so wide that a large rise fitted too few
frauds better than no change did. Above the observed excess, the likelihood now never rises from one node to the next.

On 100,000 random windows with too few frauds, the largest step fell from +3.8 to -0.02. Alone, the fix raised an idle alliance's loss
from 0.007 to 0.012 of what it had learned, in the mean of 30 seeds. The test is `test_fewer_frauds_than_predicted_do_not_raise_a_weight`.
