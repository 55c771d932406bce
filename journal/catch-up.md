# The catch-up after a heal lost updates and rows

Found by the project's own [heal runs](minority-pause.md#the-catch-up): 6 of 15 missed the bound of 0.02.

## Adoptions in the first cycles

During a catch-up each update is a clear lead. Members resume in different cycles, so some refused one cycle's sums, found themselves behind and adopted.
Their neighbors were then ahead of a majority, refused the next sums, and adopted in turn. Each adoption discards open windows. With 32 members in islands,
that lasted for seven cycles, in which only half of them applied each update: 57 adoptions, each of which discarded 200 windows on average.

A member knows the gain of sums that it refuses. If that explains its neighbors' lead, their votes contain the update, and it merges them. Neighbors
that lack only its last update no longer make it refuse the sums being averaged, whose rows are older than that update. In a shorter
split, the adoptions after the first fell from 26 to 1, and the discarded windows from 1,367 to 32. The test is
`test_sums_that_some_members_refuse_cause_no_adoption`.
