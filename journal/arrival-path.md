# What an arriving batch costs a member with the defaults

Such a member scored every arriving row with the trees, for the quality report, and copied a bucket of the card index for each row.
Now one batch in `batch_interval` is scored, and a native loop appends to the buckets in place.
