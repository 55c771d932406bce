def draw_offsets_s(count: int, mean_span_s: float, /) -> list[float]:
    """Return `count` offsets in random order, from the operating system's generator.

    The smallest is 0, and the largest has the mean `mean_span_s`. The gaps between them are
    independent: a fifth of their mean plus a gamma variable. Its density falls gradually at both
    ends, so there is no sharp limit against which a neighbor could measure the scheduling latency.
    """

class SendQueue:
    """Holds one round's messages. One thread calls `run_sends`, and one other calls the rest."""

    def __init__(self, remainder_event: int, /) -> None:
        """`remainder_event` is an eventfd, written when a report with remainders is ready."""

    def run_sends(self) -> None:
        """Send messages at their times until `stop_sends`, without the GIL."""

    def stop_sends(self) -> None:
        """Make `run_sends` return. Nothing is sent after this call."""

    def submit_messages(self, messages: list[tuple[int, bytes]], offsets_s: list[float], /) -> None:
        """Make one non-blocking send of each (descriptor, data), in the order of `offsets_s`.

        This call sends the first. Each other follows its predecessor's actual send by the
        difference of their offsets, plus the thread's wake-up latency.

        Raises ValueError unless the report of the previous messages has been taken.
        """

    def cancel_messages(self, descriptor: int, /) -> None:
        """Discard the message and remainder of `descriptor`, which may then be closed."""

    def take_report(self) -> tuple[int, float, float, list[tuple[int, bytes]]] | None:
        """Return the report of the submitted messages once, after the last send; otherwise None.

        It has the number of bytes sent, the seconds from the submission to the end of the last
        send, the sum of the latencies in seconds, and the (descriptor, data) that a full or
        failed socket did not accept.
        """
