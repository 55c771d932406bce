# The backtest read excluded columns, and an Arrow file got the wrong advice

Found by independent testers.

- `backtest --exclude card_last4 --exclude risk_score` still used them as the card and the present score, because it searched the whole header for those
  two. It now searches the other columns, unless an option names one. Test: `test_excluded_columns_are_neither_the_card_nor_the_score`.
- An Arrow or Feather file was read as CSV, and refused for its encoding. The error now names the format, and advises Parquet. Test: `tests/importer/test_files.py`.

Neither fix has a cost.
