"""The blocking client."""

import socket
import time
from collections.abc import Iterable
from contextlib import suppress
from itertools import islice
from typing import Any, Self, TypeVar

from meshwell.client.errors import ApiError, ClientError, TransportError
from meshwell.client.messages import (
    Batch,
    BatchReceipt,
    ModelName,
    ProducerStatus,
    Row,
    Scores,
    Snapshot,
)
from meshwell.client.producer import DEFAULT_MAX_ROW_COUNT, ProducerState
from meshwell.client.protocol import Endpoint, Request, Response
from meshwell.client.retry import DEFAULT_RETRY_TIMEOUT_S, Backoff

T = TypeVar("T")


class Client:
    """One keep-alive connection to a learner, opened on first use. Use one client per thread.

    Pass only the tokens of the scopes in use. `timeout_s` limits each socket operation.
    """

    def __init__(
        self,
        api_url: str,
        *,
        ingest_token: str | None = None,
        score_token: str | None = None,
        monitor_token: str | None = None,
        timeout_s: float = 10.0,
    ) -> None:
        tokens = {"ingest": ingest_token, "score": score_token, "monitor": monitor_token}
        self.endpoint = Endpoint(api_url, tokens)
        self._timeout_s = timeout_s
        self._socket: socket.socket | None = None

    def put_batch(
        self,
        producer_id: str,
        sequence: int,
        batch: Batch,
        cursor: str | None = None,
        local_only: bool = False,
    ) -> BatchReceipt:
        """Ingest a batch, without retries. With `local_only` it trains only the local model."""
        request = self.endpoint.put_batch(producer_id, sequence, batch, cursor, local_only)
        return self.execute(request)

    def get_producer(self, producer_id: str) -> ProducerStatus:
        return self.execute(self.endpoint.get_producer(producer_id))

    def create_producer(
        self, producer_id: str, retry_timeout_s: float = DEFAULT_RETRY_TIMEOUT_S
    ) -> "Producer":
        """Return a producer that continues after the last batch in the learner's log."""
        producer = Producer(self, producer_id, retry_timeout_s)
        producer.resume()
        return producer

    def remove_fence(self, producer_id: str | None = None) -> None:
        """Declare that the producer (default: every one) resends no more rows from before."""
        self.execute(self.endpoint.remove_fence(producer_id))

    def score(self, batch: Batch, model: ModelName = "local") -> Scores:
        return self.execute(self.endpoint.score(batch, model))

    def get_snapshot(self) -> Snapshot:
        return self.execute(self.endpoint.get_snapshot())

    def get_status(self) -> dict[str, Any]:
        return self.execute(self.endpoint.get_status())

    def get_metrics(self) -> str:
        """Return the metrics in the Prometheus text format."""
        return self.execute(self.endpoint.get_metrics())

    def is_ready(self) -> bool:
        """Return False if the learner is unreachable or has no snapshot yet."""
        try:
            self.execute(self.endpoint.get_readiness())
        except (ApiError, TransportError):
            return False
        return True

    def execute(self, request: Request[T]) -> T:
        try:
            if self._socket is not None:
                # The learner may have closed the idle connection, or restarted.
                with suppress(ConnectionError):
                    return self._send_request(request)
            return self._send_request(request)
        except OSError as error:
            raise self.endpoint.create_transport_error(error) from error

    def close(self) -> None:
        if self._socket is not None:
            self._socket.close()
            self._socket = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _send_request(self, request: Request[T]) -> T:
        response = Response()
        try:
            connection = self._socket = self._socket or self._open_connection()
            # A learner that refuses a request by its head may close before reading the body.
            with suppress(ConnectionError):
                connection.sendall(request.data)
            while not response.is_complete:
                response.feed(connection.recv(65_536))
        finally:
            # After a timeout or an interrupt, a late response must not answer the next request.
            if not response.is_keep_alive:
                self.close()
        return response.decode(request)

    def _open_connection(self) -> socket.socket:
        endpoint = self.endpoint
        connection = socket.create_connection((endpoint.host, endpoint.port), self._timeout_s)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if endpoint.tls_context is None:
            return connection
        return endpoint.tls_context.wrap_socket(connection, server_hostname=endpoint.host)


class Producer(ProducerState):
    """Sends numbered batches, so that each is applied once however often it is retried."""

    def __init__(self, client: Client, producer_id: str, retry_timeout_s: float) -> None:
        super().__init__(client.endpoint, producer_id, retry_timeout_s)
        self._client = client

    def resume(self) -> None:
        """Read `next_sequence` and `cursor` from the learner. Continue the source from `cursor`."""
        self._apply_status(
            self._execute_with_retries(self._client.endpoint.get_producer(self.producer_id))
        )

    def send(
        self, batch: Batch, cursor: str | None = None, local_only: bool = False
    ) -> BatchReceipt:
        """Return once the batch is durable, retrying for up to `retry_timeout_s`.

        After an error, either send the same batch again or call `resume`.
        """
        request = self._create_request(batch, cursor, local_only)
        return self._apply_receipt(self._execute_with_retries(request), cursor)

    def send_records(
        self,
        records: Iterable[tuple[Row, str | None]],
        batch_row_count: int = DEFAULT_MAX_ROW_COUNT,
        local_only: bool = False,
    ) -> None:
        """Send (row, cursor after that row) pairs in batches of up to `batch_row_count` rows."""
        iterator = iter(records)
        while chunk := list(islice(iterator, self.get_batch_row_count(batch_row_count))):
            self.send([row for row, _ in chunk], chunk[-1][1], local_only)

    def remove_fence(self) -> None:
        """Declare that every row sent from now on is sent for the first time."""
        self._execute_with_retries(self._client.endpoint.remove_fence(self.producer_id))
        self._clear_fence()

    def _execute_with_retries(self, request: Request[T]) -> T:
        backoff = Backoff(self.retry_timeout_s)
        while True:
            try:
                return self._client.execute(request)
            except ClientError as error:
                time.sleep(backoff.draw_delay_s(error))
                self.retry_count += 1
