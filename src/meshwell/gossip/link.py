"""The protocol state of one open connection: ordering, liveness and flow control."""

from meshwell.gossip.clock import TOLERANCE_S, PeerClock
from meshwell.gossip.wire import Frame, PeerProtocolError

SILENCE_TIMEOUT_TICKS = 15
# With more unacknowledged frames than the first limit, frames carry a header only, so that a link
# of low bandwidth drains. Beyond the second, the link is closed.
SEND_WINDOW_FRAMES, MAX_UNACKNOWLEDGED_FRAMES = 12, 25
# A peer gets one state per interval on average. A burst replaces states whose frames were lost.
STATE_INTERVAL_FRAMES, MAX_STATE_BURST_COUNT = 25, 5
# A state delays all frames after it, so this limit applies until they have drained. The default
# features' state has the bytes of about 70 other frames, so a link that carries those needs less.
MAX_TRANSFER_FRAMES = 300
# A frame was queued if its round trip exceeds the link's shortest by over the first number. The
# second stands for the shortest until that is known.
ROUND_TRIP_JITTER_TICKS, MAX_BASE_ROUND_TRIP_TICKS = 2, 8


class Link:
    def __init__(
        self, tick: int, round_interval_s: float = 0.2, state_debt_frames: int = 0
    ) -> None:
        """`state_debt_frames` remains from the peer's previous link."""
        # Set by the overlay.
        self.is_selected = False
        self.is_neighbor = False  # whether the peer's releases are mixed
        self.is_recipient = False  # whether the peer gets our releases
        self.last_selected_tick = tick  # by either end
        self.frame = Frame(0, 0, 0, 0.0)  # the peer's newest
        self.clock = PeerClock()
        # The age, by the peer's schedule, of the newest of our frames that it had in its round.
        self.outgoing_delay_rounds = 0
        self._sent_sequence = self._acknowledged_sequence = self._sent_round = 0
        self._last_state_sequence, self._state_debt_sequence = 0, state_debt_frames
        self._last_input_tick, self._round_interval_s = tick, round_interval_s
        self._base_round_trip_ticks = MAX_BASE_ROUND_TRIP_TICKS
        self._has_requested_state = self._has_partial_frame = self._is_transferring = False
        self._request_sequence = 0  # of the first frame of the present request for a state

    @property
    def has_frame(self) -> bool:
        return self.frame.sequence > 0

    @property
    def delay_rounds(self) -> float:
        """Half the round trip, beyond the one round that a link without latency takes."""
        return max(0, self._sent_sequence - self._acknowledged_sequence - 1) / 2

    @property
    def state_debt_frames(self) -> int:
        return self._state_debt_sequence - self._sent_sequence

    @property
    def is_answer_pending(self) -> bool:
        """Whether the answer to a request may be in transit, or wait for the peer's rate limit."""
        return self._has_partial_frame or (
            self.frame.state is None
            and not 0 < self._request_sequence < self._acknowledged_sequence - STATE_INTERVAL_FRAMES
        )

    @property
    def is_state_due(self) -> bool:
        """A request counts only if the peer made it after the previous state was due to arrive."""
        return (
            self.frame.needs_state
            and self.is_recipient
            and self._acknowledged_sequence >= self._last_state_sequence
            and self.state_debt_frames <= (MAX_STATE_BURST_COUNT - 1) * STATE_INTERVAL_FRAMES
        )

    def has_timed_out(self, tick: int, timeout_factor: int = 1) -> bool:
        unacknowledged_count = self._sent_sequence - self._acknowledged_sequence
        max_count = MAX_TRANSFER_FRAMES if self._is_transferring else MAX_UNACKNOWLEDGED_FRAMES
        return (
            tick - self._last_input_tick > timeout_factor * SILENCE_TIMEOUT_TICKS
            or unacknowledged_count > timeout_factor * max_count
        )

    def record_partial_frame(self, tick: int) -> None:
        """Call in a round in which bytes arrived, but completed no frame."""
        self._last_input_tick, self._has_partial_frame = tick, True
        self._is_transferring |= self._has_requested_state

    def accept_frame(self, frame: Frame, tick: int, monotonic_s: float) -> bool:
        """Return False for a duplicate or reordered frame. Raises PeerProtocolError."""
        self._last_input_tick, self._has_partial_frame = tick, False
        acknowledged_sequence = frame.acknowledged_sequence
        if acknowledged_sequence > self._sent_sequence:
            raise PeerProtocolError(
                f"frame acknowledges sequence {acknowledged_sequence} of {self._sent_sequence} sent"
            )
        if frame.state is not None and not self._has_requested_state:
            raise PeerProtocolError("frame has a state that was not requested")
        if frame.sequence <= self.frame.sequence:
            return False
        elapsed_s = (frame.schedule_round - self.frame.schedule_round) * self._round_interval_s
        step_s = frame.wall_s - self.frame.wall_s - elapsed_s
        had_frame, self.frame = self.frame.sequence > 0, frame
        round_trip_ticks = self._sent_sequence + 1 - acknowledged_sequence
        if acknowledged_sequence:
            self._acknowledged_sequence = acknowledged_sequence
            if round_trip_ticks < self._base_round_trip_ticks:
                self._base_round_trip_ticks = round_trip_ticks
            acknowledged_round = self._sent_round + 1 - round_trip_ticks
            self.outgoing_delay_rounds = frame.schedule_round - acknowledged_round
        if self._is_transferring and acknowledged_sequence >= self._last_state_sequence:
            self._is_transferring = round_trip_ticks > SEND_WINDOW_FRAMES
        clock, wall_offset_s, error_rounds = self.clock, frame.wall_s - monotonic_s, 0.0
        if had_frame and round_trip_ticks > self._base_round_trip_ticks + ROUND_TRIP_JITTER_TICKS:
            # It was sent at any time of the round trip. What that explains is no change of a clock.
            max_offset_s = wall_offset_s + round_trip_ticks * self._round_interval_s
            wall_offset_s = min(max(wall_offset_s, clock.wall_offset_s), max_offset_s)
            error_rounds = round_trip_ticks / 2 + 1
        if had_frame and step_s > TOLERANCE_S and wall_offset_s - clock.wall_offset_s > TOLERANCE_S:
            clock.stepped_offset_s = min(wall_offset_s, clock.wall_offset_s + step_s)
        clock.wall_offset_s, clock.ballot = wall_offset_s, frame.ballot
        clock.schedule_round = frame.schedule_round
        round_sample = frame.schedule_round + round_trip_ticks / 2
        clock.round_samples.append((monotonic_s, round_sample, error_rounds))
        return True

    def create_frame(self, common: Frame, has_peer_state: bool = False) -> Frame:
        """Return this link's next frame. `common` has the fields that all links share."""
        state = common.state if self.frame.needs_state and self.is_state_due else None
        if state:
            self._last_state_sequence, self._is_transferring = self._sent_sequence + 1, True
            self._state_debt_sequence = STATE_INTERVAL_FRAMES + max(
                self._state_debt_sequence, self._sent_sequence
            )
        is_listener = self.is_recipient and not self.frame.is_contributor
        needs_state = (
            common.needs_state and not has_peer_state and (self.is_neighbor or is_listener)
        )
        self._has_requested_state |= needs_state
        self._request_sequence = (self._request_sequence or self._sent_sequence + 1) * needs_state
        is_window_open = self._sent_sequence - self._acknowledged_sequence < SEND_WINDOW_FRAMES
        self._sent_sequence, self._sent_round = self._sent_sequence + 1, common.schedule_round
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
