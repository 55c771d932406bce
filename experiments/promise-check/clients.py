"""Two producers and a prober per member, over plain HTTP and without `meshwell.client`."""

import base64
import hashlib
import http.client
import itertools
import json
import time

import numpy as np
import orjson
from record import CANARY_MERCHANT_ID, ROUND_INTERVAL_S

PROBE_ROW_COUNT = 16
FIRST_PROBE_MERCHANT_ID = 10**6
MAX_MERGED_BATCH_COUNT = 40
DUPLICATE_PERIOD = 16
MAX_FENCED_BATCH_COUNT = 10
RETRY_INTERVAL_S = 0.1


def encode_json(value):
    return orjson.dumps(value, option=orjson.OPT_SERIALIZE_NUMPY), "application/json"


def list_rows(columns):
    return zip(*(values.tolist() for values in columns.values()), strict=True)


def encode_rows(columns):
    return encode_json([dict(zip(columns, row, strict=True)) for row in list_rows(columns)])


def encode_csv(columns):
    lines = (orjson.dumps(row)[1:-1] for row in list_rows(columns))
    return b"\n".join([",".join(columns).encode(), *lines]), "text/csv"


def encode_chunks(columns):
    body, content_type = encode_json(columns)
    return (body[start : start + 7_919] for start in range(0, len(body), 7_919)), content_type


# A retry can have another encoding than the first attempt, and must still be a duplicate.
BATCH_ENCODERS = (*[encode_json] * 10, encode_rows, encode_csv, encode_chunks)


class Connection:
    def __init__(self, config):
        self._tokens = config.tokens
        self.batch_encoders = itertools.cycle(BATCH_ENCODERS)
        self._http = http.client.HTTPConnection(config.api_listen_address, timeout=5)

    def send_request(self, method, path, scope, body=None, content_type=None):
        """Return the status and the JSON body. The status is 0 if there was no response."""
        headers = {"Authorization": f"Bearer {getattr(self._tokens, scope)}"}
        if content_type:
            headers["Content-Type"] = content_type
        try:
            self._http.request(method, path, body, headers)
            response = self._http.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException):
            self._http.close()
            return 0, {}


def put_batch(connection, record, producer, sequence, columns, cursor, row_total, query=""):
    """`row_total` counts the producer's rows from its first batch to the end of this one."""
    fields = {"producer": producer, "sequence": sequence, "cursor": cursor, "row_total": row_total}
    record.write_event("put", **fields)
    path = f"/v1/producers/{producer}/batches/{sequence}?cursor={cursor}{query}"
    encoded = next(connection.batch_encoders)(columns)
    status, body = connection.send_request("PUT", path, "ingest", *encoded)
    record.write_event("response", **fields, status=status, error=body.get("error"))
    if status != 200:
        time.sleep(RETRY_INTERVAL_S)
    return status, body


class Stream:
    """Every second round of a member's standard workload. A cursor counts these rounds."""

    def __init__(self, workload, member_index, parity, duration_s, min_merged_count):
        self.min_merged_count = min_merged_count
        self._workload, self._member_index = workload, member_index
        self._rounds = range(parity, round(duration_s / ROUND_INTERVAL_S), 2)
        counts = [workload.count_rows(number)[member_index] for number in self._rounds]
        self.row_totals = np.cumsum([0, *counts]).tolist()
        self.end_cursor = len(self._rounds)

    def count_due(self, time_s):
        return min(self.end_cursor, int(time_s / ROUND_INTERVAL_S - self._rounds[0] + 1) // 2)

    def read_columns(self, start, end):
        parts = [
            self._workload.generate_member_round(self._member_index, number)
            for number in self._rounds[start:end]
        ]
        for part in parts:
            part["merchant_id"][0] = CANARY_MERCHANT_ID
        return {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}


def find_last_cursor(history, kind, producer):
    events = [event for event in history if event["kind"] == kind and event["producer"] == producer]
    return max((event["cursor"] for event in events if event.get("status", 200) == 200), default=0)


def run_sequence_producer(connection, record, stream, history):
    """Keeps its own sequence. After a gap it resends the same batches, with no `local_only`."""
    sequence = highest_end = find_last_cursor(history, "response", "sequence")
    fenced_count = 0
    while sequence < stream.end_cursor:
        if sequence >= stream.count_due(record.get_time_s()):
            time.sleep(0.05)
            continue
        end = sequence + 1
        columns, row_total = stream.read_columns(sequence, end), stream.row_totals[end]
        status, body = put_batch(connection, record, "sequence", sequence, columns, end, row_total)
        if status == 200:
            if body["is_duplicate"] or end % DUPLICATE_PERIOD:
                sequence = end
            fenced_count = fenced_count + 1 if body["is_fenced"] and end > highest_end else 0
            highest_end = max(highest_end, end)
            if fenced_count > MAX_FENCED_BATCH_COUNT:  # The fence did not end by itself.
                connection.send_request("DELETE", "/v1/producers/sequence/fence", "ingest")
                record.write_event("unfence")
        elif body.get("error") == "sequence_gap":
            sequence = body["next_sequence"]


def run_cursor_producer(connection, record, stream, history):
    """Resumes from the learner's cursor after any failure, and then cuts other batches."""
    highest_cursor, cursor = find_last_cursor(history, "put", "cursor"), None
    while cursor != stream.end_cursor:
        if cursor is None:
            status, body = connection.send_request("GET", "/v1/producers/cursor", "ingest")
            if status != 200:
                time.sleep(RETRY_INTERVAL_S)
                continue
            sequence, cursor = body["next_sequence"], int(body["cursor"] or 0)
        end = min(cursor + MAX_MERGED_BATCH_COUNT, stream.count_due(record.get_time_s()))
        if end < min(cursor + stream.min_merged_count, stream.end_cursor):
            time.sleep(0.05)
            continue
        highest_cursor = max(highest_cursor, end)
        columns, row_total = stream.read_columns(cursor, end), stream.row_totals[end]
        status, body = put_batch(connection, record, "cursor", sequence, columns, end, row_total)
        if status == 200 and body["is_fenced"] and end == highest_cursor:
            status, _ = connection.send_request("DELETE", "/v1/producers/cursor/fence", "ingest")
        sequence, cursor = (sequence + 1, end) if status == 200 else (None, None)


class Prober:
    """Polls status and snapshot, and tests from outside that its own rows reach the local model.

    A probe batch is fraud at a new merchant. Its *contrast* is the local model's logit for that
    merchant minus that for `reference_id`, less the same difference under the snapshot.
    """

    def __init__(self, connection, record, template_row, holdout, reference_id):
        self._connection, self._record = connection, record
        self._template_row, self._holdout = template_row, holdout
        self._reference_id = reference_id

    def run_probes(self, duration_s):
        for iteration in range(10**9):
            self.poll_learner()
            if iteration % 8 == 0 and self._record.get_time_s() < duration_s:
                self._probe_local_model()
            if self._record.get_time_s() > duration_s:
                if logits := self._score_rows(self._holdout, "snapshot"):
                    self._record.write_event("logits", values=np.round(logits, 3).tolist())
                return
            time.sleep(0.5)

    def poll_learner(self):
        self._record.write_event("poll")
        status, body = self._connection.send_request("GET", "/v1/status", "monitor")
        if status == 200:
            body["neighbors"] = [neighbor["slot"] for neighbor in body["neighbors"]]
            self._record.write_event("status", **{name: body[name] for name in STATUS_FIELDS})
        path = "/v1/snapshot?encoding=base64"
        status, body = self._connection.send_request("GET", path, "monitor")
        if status == 200:
            digest = hashlib.sha256(base64.b64decode(body["parameters"])).hexdigest()[:12]
            self._record.write_event("snapshot", round=body["round"], digest=digest)

    def _probe_local_model(self):
        status, body = self._connection.send_request("GET", "/v1/producers/probe", "ingest")
        if status != 200:
            return
        sequence = body["next_sequence"]
        if sequence:
            self._measure_contrast(sequence - 1, "later")
            self._put_probe(sequence - 1)
        if self._measure_contrast(sequence, "before") and self._put_probe(sequence) == 200:
            self._measure_contrast(sequence, "after")

    def _put_probe(self, sequence):
        merchant_id = FIRST_PROBE_MERCHANT_ID + sequence
        row = self._template_row | {"merchant_id": merchant_id, "is_fraud": 1}
        columns = {name: np.full(PROBE_ROW_COUNT, value) for name, value in row.items()}
        batch = columns, sequence + 1, PROBE_ROW_COUNT * (sequence + 1)
        arguments = self._connection, self._record, "probe", sequence, *batch, "&local_only=true"
        return put_batch(*arguments)[0]

    def _measure_contrast(self, sequence, phase):
        merchant_ids = FIRST_PROBE_MERCHANT_ID + sequence, self._reference_id
        rows = [self._template_row | {"merchant_id": value} for value in merchant_ids]
        local, snapshot = self._score_rows(rows, "local"), self._score_rows(rows, "snapshot")
        if local and snapshot:
            shared = round(snapshot[0] - snapshot[1], 4)
            fields = {"value": round(local[0] - local[1] - shared, 4), "shared": shared}
            self._record.write_event("contrast", sequence=sequence, phase=phase, **fields)
        return bool(local and snapshot)

    def _score_rows(self, rows, model):
        status, body = self._connection.send_request(
            "POST", f"/v1/score?model={model}", "score", *encode_json(rows)
        )
        probabilities = np.array(body["probabilities"] if status == 200 else [])
        return np.log(probabilities / (1 - probabilities)).tolist()


STATUS_FIELDS = (
    *("state", "schedule_round", "transaction_count", "epsilon_spent", "epsilon_cap", "neighbors"),
    *("reachable_member_count", "member_count", "alliance_version", "fenced_producers"),
)
