"""Progress on standard error: one line that a terminal rewrites, or else a line per tenth."""

import sys
import time


class ProgressPrinter:
    def __init__(self) -> None:
        self._stage, self._start_s, self._printed_level = "", 0.0, -1

    def report_progress(self, stage: str, share: float) -> None:
        """A stage starts with a `share` of 0, and ends with 1."""
        if stage != self._stage:
            self._stage, self._start_s, self._printed_level = stage, time.monotonic(), -1
        is_terminal = sys.stderr.isatty()
        level = int(share * (100 if is_terminal else 10))
        # In a log, an unusable file then leaves only the line of its error.
        if level <= self._printed_level or not (level or is_terminal):
            return
        self._printed_level, elapsed_s = level, time.monotonic() - self._start_s
        line = f"{stage}: {share:.0%}"
        if share >= 1:
            line += f", in {elapsed_s:.0f} s"
        elif share > 0:
            line += f", about {elapsed_s * (1 - share) / share:.0f} s left"
        end = "\033[K\r" if share < 1 else "\033[K\n"
        print(line, end=end if is_terminal else "\n", file=sys.stderr, flush=True)
