# An empty learner took the median of empty states and the only trained one

Found in the project's own [random fault runs](served-model.md#what-remains), on seed 102215. To a learner without any information, every
other state leads, even one with an information of 0.01. Two such states then outvoted the only trained one.

While it recovers, an empty learner now leaves out the leads that are themselves empty. That gives a liar nothing new, because such a
learner already adopts from a single neighbor. With four noise seeds, the original schedule failed 3 times before and twice after, so
it has another cause too, which was not traced. The test is `test_empty_learner_adopts_the_only_trained_state`.
