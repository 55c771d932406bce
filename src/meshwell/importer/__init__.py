"""Files to batches of rows, outside the daemon."""
