# The backtest's clock

0.3.0 spread a file's rows evenly over `--rounds` rounds, with the whole file as the drift horizon and no
share delay. The verdict depended on that option.
