"""Per-link send times, on socket pairs."""

import asyncio
import contextlib
import os
import socket
import threading
import time
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from scipy import stats

from meshwell.core import RoundOutput
from meshwell.node import sender as sender_module
from meshwell.node._sender import SendQueue, draw_offsets_s
from meshwell.node.counters import ON_TIME_LIMIT_S, TransportCounters
from meshwell.node.link import Link
from meshwell.node.round_driver import RoundDriver
from meshwell.node.sender import FrameSender


@pytest.fixture
def create_pair():
    with contextlib.ExitStack() as stack:

        def create_socket_pair():
            local, remote = map(stack.enter_context, socket.socketpair())
            remote.setblocking(False)
            return local, remote

        yield create_socket_pair


@contextlib.contextmanager
def run_sender(gap_s, counters=None, remainders=None):
    """Messages are sent in their order, `gap_s` apart."""

    def compute_offsets_s(count, _):
        return [index * gap_s for index in range(count)]

    unexpected_remainders = {}
    store_remainders = (unexpected_remainders if remainders is None else remainders).update
    sender = FrameSender(0.2, counters or TransportCounters(), store_remainders)
    try:
        with mock.patch.object(sender_module, "draw_offsets_s", compute_offsets_s):
            yield sender
    finally:
        sender.stop_thread()
    assert not unexpected_remainders


async def run_loop_until(is_done):
    async with asyncio.timeout(30):
        while not is_done():
            await asyncio.sleep(0.001)


def read_available_bytes(connection):
    data = b""
    with contextlib.suppress(BlockingIOError):
        while chunk := connection.recv(1 << 20):
            data += chunk
    return data


@pytest.mark.parametrize("count", [2, 6, 8, 40])
def test_offsets_have_gamma_gaps_and_a_uniform_order(count):
    offsets_s = np.array([draw_offsets_s(count, 0.02) for _ in range(20_000)])
    assert not offsets_s.min(1).any()
    mean_gap_s = 0.02 / (count - 1)
    expected = stats.gamma(2, loc=0.2 * mean_gap_s, scale=0.4 * mean_gap_s)
    assert stats.kstest(np.diff(np.sort(offsets_s)).ravel(), expected.cdf).pvalue > 1e-7
    first, second = offsets_s.argsort()[:, :2].T
    pair_counts = np.bincount(first * count + second, minlength=count**2)
    assert stats.chisquare(pair_counts[~np.eye(count, dtype=bool).ravel()]).pvalue > 1e-7


def test_a_single_link_is_not_delayed():
    assert (draw_offsets_s(0, 0.02), draw_offsets_s(1, 0.02)) == ([], [0.0])


@pytest.mark.parametrize(
    ("messages", "offsets_s"),
    [([(-1, b"")], []), ([(-1, b""), (-1, bytearray())], [0, 0]), ([(-1, b"")], [None])],
)
def test_invalid_messages_are_refused_whole(messages, offsets_s):
    queue = SendQueue(-1)
    with pytest.raises((TypeError, ValueError)):
        queue.submit_messages(messages, offsets_s)
    assert queue.take_report() is None


def test_messages_leave_in_the_order_of_their_offsets_while_the_loop_is_blocked(create_pair):
    (local, remote), counters = create_pair(), TransportCounters()

    async def send_messages():
        with (
            run_sender(0, counters) as sender,
            mock.patch.object(sender_module, "draw_offsets_s", return_value=[0.1, 0, 0.05]),
        ):
            sender.start_sends([(local.fileno(), data) for data in (b"c", b"a", b"b")])
            with pytest.raises(ValueError, match="messages"):
                sender.start_sends([(local.fileno(), b"x")] * 3)
            remote.setblocking(True)
            assert remote.recv(3, socket.MSG_WAITALL) == b"abc"
            await run_loop_until(sender.complete_sends)
            assert sender.duration_s > 0.1

    asyncio.run(send_messages())
    assert counters.sent_bytes == 3


def test_a_stall_is_reported_and_does_not_merge_the_later_sends(create_pair):
    (local, remote), gap_s, stall_s, queue = create_pair(), 0.02, 0.3, SendQueue(-1)
    remote.setblocking(True)
    queue.submit_messages([(local.fileno(), b"x")] * 12, [gap_s * index for index in range(12)])
    time.sleep(gap_s + stall_s)
    thread = threading.Thread(target=queue.run_sends)
    thread.start()
    remote.recv(12, socket.MSG_WAITALL)
    queue.stop_sends()
    thread.join()
    _, duration_s, latency_s, _ = queue.take_report()
    assert latency_s > stall_s
    assert duration_s > 11 * gap_s + latency_s


@pytest.mark.parametrize(("stall_s", "expected_s"), [(0.004, 0.004), (60.0, 0.02)])
def test_later_spans_offset_a_stall_up_to_one_span(stall_s, expected_s):
    async def run_rounds():
        with (
            mock.patch.object(sender_module, "SendQueue") as queue_type,
            run_sender(0) as sender,
            mock.patch.object(sender_module, "draw_offsets_s") as draw_offsets,
        ):
            for error_s in [stall_s, *[0.0] * 200]:
                queue_type().take_report.return_value = 0, 0.0, error_s, []
                sender.start_sends([])
                sender.complete_sends()
        return np.array([call.args[1] for call in draw_offsets.call_args_list])

    spans_s = asyncio.run(run_rounds())
    assert (0.02 - spans_s).sum() == pytest.approx(expected_s)
    assert spans_s.min() > 0.017


def test_a_closed_link_sends_nothing_to_the_next_owner_of_its_descriptor(create_pair):
    (first, _), (closed, _), (last, last_remote), (new, new_remote) = (
        create_pair() for _ in range(4)
    )

    async def close_link():
        with run_sender(0.2) as sender:
            stream = SimpleNamespace(socket=closed, descriptor=closed.fileno())
            link = Link(stream, None, 0.2, None, sender)
            sender.start_sends([(item.fileno(), b"frame") for item in (first, closed, last)])
            link.close()
            with socket.socket(fileno=os.dup2(new.fileno(), stream.descriptor)):
                await run_loop_until(sender.complete_sends)

    asyncio.run(close_link())
    assert read_available_bytes(new_remote) == b""
    assert read_available_bytes(last_remote) == b"frame"


@pytest.mark.parametrize("index", [0, 1], ids=["event loop", "thread"])
@pytest.mark.parametrize("state", ["full", "failed", "cancelled"])
def test_unsent_bytes_return_to_the_event_loop_unless_cancelled(create_pair, index, state):
    (local, remote), (other, other_remote) = create_pair(), create_pair()
    data, remainders = os.urandom(1 << 22), {}
    if state == "failed":
        remote.shutdown(socket.SHUT_RDWR)

    async def send_messages():
        with run_sender(0.001, remainders=remainders) as sender:
            messages = [(other.fileno(), b"a"), (other.fileno(), b"b")]
            messages.insert(index, (local.fileno(), data))
            sender.start_sends(messages)
            other_remote.setblocking(True)
            assert other_remote.recv(2, socket.MSG_WAITALL) == b"ab"
            if state == "cancelled":
                sender.cancel_send(local.fileno())
            await run_loop_until(sender.complete_sends if state == "cancelled" else remainders.copy)

    asyncio.run(send_messages())
    if state != "cancelled":
        assert read_available_bytes(remote) + remainders.pop(local.fileno()) == data
    assert not remainders


def test_shutdown_discards_scheduled_messages(create_pair):
    local, remote = create_pair()

    async def stop_early():
        with run_sender(3_600) as sender:
            sender.start_sends([(local.fileno(), b"a"), (local.fileno(), b"b")])

    asyncio.run(stop_early())
    assert read_available_bytes(remote) == b"a"


def test_a_round_waits_for_earlier_frames_and_is_as_late_as_its_last(create_pair):
    (local, remote), counters, metrics = create_pair(), TransportCounters(), mock.Mock()
    learner, failures = mock.Mock(next_deadline_s=time.monotonic(), schedule_round=0), []

    def run_round(now):
        learner.next_deadline_s = now.monotonic_s + 0.01
        return RoundOutput([(local.fileno(), b"a"), (local.fileno(), b"b")], [], [], [])

    async def run_rounds():
        with run_sender(1.2 * ON_TIME_LIMIT_S) as sender:
            network = mock.Mock(sender=sender, send_frames=sender.start_sends)
            arguments = network, mock.Mock(), metrics, counters, None, failures.append
            driver = RoundDriver(learner, 0.2, *arguments, lambda _: True)
            await run_loop_until(lambda: failures or counters.round_count > 3)
            driver.stop_rounds()

    learner.run_round = run_round
    asyncio.run(run_rounds())
    assert not failures
    assert read_available_bytes(remote).startswith(b"ababab")
    assert counters.on_time_round_count <= 1  # The first round was counted before its last send.
    assert min(call.args[0] for call in metrics.observe_round.mock_calls) > ON_TIME_LIMIT_S
