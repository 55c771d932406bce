"""The asyncio client. Its methods are documented on their blocking counterparts."""

import asyncio
from contextlib import suppress
from typing import Any, Self, TypeVar

from meshwell.client.errors import ApiError, ClientError, TransportError
from meshwell.client.messages import (
    Batch,
    BatchReceipt,
    ModelName,
    ProducerStatus,
    Scores,
    Snapshot,
)
from meshwell.client.producer import ProducerState
from meshwell.client.protocol import Endpoint, Request, Response
from meshwell.client.retry import DEFAULT_RETRY_TIMEOUT_S, Backoff

T = TypeVar("T")


class AsyncClient:
    """One keep-alive connection, on which concurrent calls queue. `timeout_s` limits a request."""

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
        self._lock = asyncio.Lock()
        self._streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def put_batch(
        self,
        producer_id: str,
        sequence: int,
        batch: Batch,
        cursor: str | None = None,
        local_only: bool = False,
    ) -> BatchReceipt:
        request = self.endpoint.put_batch(producer_id, sequence, batch, cursor, local_only)
        return await self.execute(request)

    async def get_producer(self, producer_id: str) -> ProducerStatus:
        return await self.execute(self.endpoint.get_producer(producer_id))

    async def create_producer(
        self, producer_id: str, retry_timeout_s: float = DEFAULT_RETRY_TIMEOUT_S
    ) -> "AsyncProducer":
        producer = AsyncProducer(self, producer_id, retry_timeout_s)
        await producer.resume()
        return producer

    async def remove_fence(self, producer_id: str | None = None) -> None:
        await self.execute(self.endpoint.remove_fence(producer_id))

    async def score(self, batch: Batch, model: ModelName = "local") -> Scores:
        return await self.execute(self.endpoint.score(batch, model))

    async def get_snapshot(self) -> Snapshot:
        return await self.execute(self.endpoint.get_snapshot())

    async def get_status(self) -> dict[str, Any]:
        return await self.execute(self.endpoint.get_status())

    async def get_metrics(self) -> str:
        return await self.execute(self.endpoint.get_metrics())

    async def is_ready(self) -> bool:
        try:
            await self.execute(self.endpoint.get_readiness())
        except (ApiError, TransportError):
            return False
        return True

    async def execute(self, request: Request[T]) -> T:
        try:
            async with self._lock, asyncio.timeout(self._timeout_s):
                if self._streams is not None:
                    # The learner may have closed the idle connection, or restarted.
                    with suppress(ConnectionError):
                        return await self._send_request(request)
                return await self._send_request(request)
        except OSError as error:
            raise self.endpoint.create_transport_error(error) from error

    def close(self) -> None:
        if self._streams is not None:
            self._streams[1].transport.abort()
            self._streams = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    async def _send_request(self, request: Request[T]) -> T:
        endpoint, response = self.endpoint, Response()
        try:
            reader, writer = self._streams = self._streams or await asyncio.open_connection(
                endpoint.host, endpoint.port, ssl=endpoint.tls_context
            )
            # uvloop raises RuntimeError on a write to a connection that it has seen reset.
            if not writer.is_closing():
                writer.write(request.data)
            while not response.is_complete:
                response.feed(await reader.read(65_536))
        finally:
            # After a timeout or a cancellation, a late response must not answer the next request.
            if not response.is_keep_alive:
                self.close()
        return response.decode(request)


class AsyncProducer(ProducerState):
    """Sends numbered batches. Concurrent calls run one at a time, in order."""

    def __init__(self, client: AsyncClient, producer_id: str, retry_timeout_s: float) -> None:
        super().__init__(client.endpoint, producer_id, retry_timeout_s)
        self._client = client
        self._lock = asyncio.Lock()

    async def resume(self) -> None:
        async with self._lock:
            request = self._client.endpoint.get_producer(self.producer_id)
            self._apply_status(await self._execute_with_retries(request))

    async def send(
        self, batch: Batch, cursor: str | None = None, local_only: bool = False
    ) -> BatchReceipt:
        async with self._lock:
            request = self._create_request(batch, cursor, local_only)
            return self._apply_receipt(await self._execute_with_retries(request), cursor)

    async def remove_fence(self) -> None:
        async with self._lock:
            await self._execute_with_retries(self._client.endpoint.remove_fence(self.producer_id))
            self._clear_fence()

    async def _execute_with_retries(self, request: Request[T]) -> T:
        backoff = Backoff(self.retry_timeout_s)
        while True:
            try:
                return await self._client.execute(request)
            except ClientError as error:
                await asyncio.sleep(backoff.draw_delay_s(error))
                self.retry_count += 1
