"""Failures of a request to a learner."""

from meshwell.errors import MeshwellError


class ClientError(MeshwellError):
    """Base class of the client's errors. Raised directly for a request that cannot be built."""


class InvalidBatchError(ClientError):
    """The batch has no JSON form, or is too large. Nothing was sent."""


class TransportError(ClientError):
    """No complete response arrived. The learner may or may not have applied the request."""


class ApiError(ClientError):
    """The learner refused the request. `code` is the `error` key of its response."""

    def __init__(
        self, message: str, status: int = 0, code: str = "", retry_after_s: float | None = None
    ) -> None:
        super().__init__(message)
        self.status = status
        self.code = code
        self.retry_after_s = retry_after_s


class SequenceError(ApiError):
    """The sequence does not continue the learner's log, which expects `next_sequence`."""

    def __init__(
        self, message: str, status: int = 0, code: str = "", next_sequence: int = 0
    ) -> None:
        super().__init__(message, status, code)
        self.next_sequence = next_sequence
