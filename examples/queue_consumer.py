"""Feed a queue of labelled transactions to a learner, each exactly once, across crashes.

Usage: API_URL=... INGEST_TOKEN=... python queue_consumer.py QUEUE_FILE [--follow]

The queue is an append-only JSON Lines file, and a position in it is a byte offset. For a broker,
replace `read_messages` with a seek and a poll, and use one producer id per partition.

The consumer stores nothing. The learner saves the position (the cursor) in the same write as the
rows, so the two cannot disagree, wherever either process is killed.
"""

import argparse
import json
import os
import sys
import time
from pathlib import Path

from meshwell.client import Client, ClientError, Producer, Row, SequenceError

POLL_INTERVAL_S = 0.2


def read_messages(queue_path: Path, offset: int, row_count: int) -> tuple[list[Row], int]:
    """Return up to `row_count` complete messages from `offset` on, and the offset after them."""
    rows: list[Row] = []
    with queue_path.open("rb") as queue:
        if offset > queue.seek(0, os.SEEK_END):
            sys.exit(f"{queue_path} ends before the learner's cursor {offset}: it is another queue")
        queue.seek(offset)
        while len(rows) < row_count and (line := queue.readline()).endswith(b"\n"):
            try:
                rows += [json.loads(line)] if line.strip() else []
            except ValueError as error:
                sys.exit(f"the message at offset {offset} is not JSON: {error}")
            offset += len(line)
    return rows, offset


def consume_queue(producer: Producer, queue_path: Path, is_following: bool) -> None:
    # A learner whose disk was restored or wiped fences the producer, so that rows which it may
    # have released are not released again. All such rows lie before the queue's end at that time.
    fence_end_offset = None
    while True:
        offset = int(producer.cursor or 0)
        if not producer.is_fenced:
            fence_end_offset = None
        elif fence_end_offset is None:
            fence_end_offset = queue_path.stat().st_size
        if fence_end_offset is not None and offset >= fence_end_offset:
            producer.remove_fence()
            fence_end_offset = None
        # With a fixed batch size, one row of a backlog would shift all later batches.
        rows, end_offset = read_messages(queue_path, offset, producer.get_batch_row_count())
        if not rows:
            if not is_following:
                return
            time.sleep(POLL_INTERVAL_S)
            continue
        try:
            producer.send(rows, cursor=str(end_offset))
        except SequenceError as error:
            # The learner's log is not where this process left it. The learner's cursor is right.
            print(f"resuming from the learner's cursor: {error}", file=sys.stderr)
            producer.resume()
            fence_end_offset = None
            continue
        note = "" if fence_end_offset is None else " (fenced: local model only)"
        print(f"{len(rows)} rows are durable, up to offset {end_offset}{note}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description="Feed a JSON Lines queue to a learner.")
    parser.add_argument("queue_path", type=Path)
    parser.add_argument("--producer-id", default="queue-consumer")
    parser.add_argument("--follow", action="store_true", help="wait for more messages at the end")
    arguments = parser.parse_args()
    try:
        with Client(os.environ["API_URL"], ingest_token=os.environ["INGEST_TOKEN"]) as client:
            producer = client.create_producer(arguments.producer_id)
            consume_queue(producer, arguments.queue_path, arguments.follow)
    except KeyError as error:
        sys.exit(f"set the environment variable {error}")
    except (ClientError, OSError) as error:
        sys.exit(f"stopped; the next run continues after the last durable batch: {error}")


if __name__ == "__main__":
    main()
