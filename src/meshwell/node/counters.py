"""What the daemon counts from the start of the process."""

import msgspec

ON_TIME_LIMIT_S = 0.1


class TransportCounters(msgspec.Struct):
    round_count: int = 0
    on_time_round_count: int = 0  # The last frame left within ON_TIME_LIMIT_S of the deadline.
    skipped_round_count: int = 0
    sent_bytes: int = 0  # TLS bytes on peer sockets, handshakes included.
    received_bytes: int = 0
    replaced_frame_count: int = 0  # Pending frames replaced by a newer frame.
    rejected_connection_count: int = 0  # Inbound connections that failed the handshake.
    dropped_link_count: int = 0  # Links closed for a protocol violation.
    reload_failure_count: int = 0
