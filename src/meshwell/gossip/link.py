"""The protocol state of one open connection: ordering, liveness and flow control."""

from meshwell.gossip.clock import PeerClock
from meshwell.gossip.wire import Frame, PeerProtocolError

SILENCE_TIMEOUT_TICKS = 15
# With more unacknowledged frames than the first limit, frames carry a header only, so that a link
# of low bandwidth drains. Beyond the second, the link is closed.
SEND_WINDOW_FRAMES, MAX_UNACKNOWLEDGED_FRAMES = 12, 25
# A peer gets one state per interval on average. A burst replaces states whose frames were lost.
STATE_INTERVAL_FRAMES, MAX_STATE_BURST_COUNT = 25, 5


class Link:
    def __init__(self, tick: int) -> None:
        # Set by the overlay.
        self.is_selected = False
        self.is_neighbor = False  # whether the peer's releases are mixed
        self.is_recipient = False  # whether the peer gets our releases
        self.last_selected_tick = tick  # by either end
        self.frame = Frame(0, 0, 0, 0.0)  # the peer's newest
        self.clock = PeerClock()
        self._sent_sequence = self._acknowledged_sequence = 0
        self._last_state_sequence = self._state_debt_sequence = 0
        self._last_frame_tick = tick
        self._has_requested_state = False

    @property
    def has_frame(self) -> bool:
        return self.frame.sequence > 0

    @property
    def delay_rounds(self) -> float:
        """Half the round trip, beyond the one round that a link without latency takes."""
        return max(0, self._sent_sequence - self._acknowledged_sequence - 1) / 2

    @property
    def is_state_due(self) -> bool:
        """A request counts only if the peer made it after the previous state was due to arrive."""
        debt_frames = self._state_debt_sequence - self._sent_sequence
        return (
            self.frame.needs_state
            and self.is_recipient
            and self._acknowledged_sequence >= self._last_state_sequence
            and debt_frames <= (MAX_STATE_BURST_COUNT - 1) * STATE_INTERVAL_FRAMES
        )

    def has_timed_out(self, tick: int, timeout_factor: int = 1) -> bool:
        unacknowledged_count = self._sent_sequence - self._acknowledged_sequence
        return (
            tick - self._last_frame_tick > timeout_factor * SILENCE_TIMEOUT_TICKS
            or unacknowledged_count > timeout_factor * MAX_UNACKNOWLEDGED_FRAMES
        )

    def accept_frame(self, frame: Frame, tick: int, monotonic_s: float) -> bool:
        """Return False for a duplicate or reordered frame. Raises PeerProtocolError."""
        self._last_frame_tick = tick
        acknowledged_sequence = frame.acknowledged_sequence
        if acknowledged_sequence > self._sent_sequence:
            raise PeerProtocolError(
                f"frame acknowledges sequence {acknowledged_sequence} of {self._sent_sequence} sent"
            )
        if frame.state is not None and not self._has_requested_state:
            raise PeerProtocolError("frame has a state that was not requested")
        if frame.sequence <= self.frame.sequence:
            return False
        self.frame = frame
        clock, schedule_round = self.clock, frame.schedule_round
        clock.wall_offset_s = frame.wall_s - monotonic_s
        clock.schedule_round, clock.ballot = schedule_round, frame.ballot
        if acknowledged_sequence:
            self._acknowledged_sequence = acknowledged_sequence
            round_trip_ticks = self._sent_sequence + 1 - acknowledged_sequence
            clock.round_samples.append((monotonic_s, schedule_round + round_trip_ticks / 2))
        return True

    def create_frame(self, common: Frame, has_peer_state: bool = False) -> Frame:
        """Return this link's next frame. `common` has the fields that all links share."""
        state = common.state if self.frame.needs_state and self.is_state_due else None
        if state:
            self._last_state_sequence = self._sent_sequence + 1
            self._state_debt_sequence = STATE_INTERVAL_FRAMES + max(
                self._state_debt_sequence, self._sent_sequence
            )
        is_listener = self.is_recipient and not self.frame.is_contributor
        needs_state = (
            common.needs_state and not has_peer_state and (self.is_neighbor or is_listener)
        )
        self._has_requested_state |= needs_state
        is_window_open = self._sent_sequence - self._acknowledged_sequence < SEND_WINDOW_FRAMES
        self._sent_sequence += 1
        return Frame(
            self._sent_sequence,
            self.frame.sequence,
            common.schedule_round,
            common.wall_s,
            common.is_contributor,
            self.is_selected,
            needs_state,
            common.reachability,
            common.release if self.is_recipient and is_window_open else b"",
            state,
            common.ballot,
        )
