"""The producers' part of the member API in memory, with restores and failed requests."""

import copy
import json
from collections import defaultdict

import httpx


class FakeLearner:
    """It replaces a client's connection pool. `logs` has each producer's (rows, cursor) pairs."""

    def __init__(self, rng, failure_probability=0.0):
        self.rng, self.failure_probability = rng, failure_probability
        self.logs, self._backups = defaultdict(list), [defaultdict(list)]
        self.unmatched_rows = []  # reports for which there is no room

    def create_backup(self):
        self._backups.append(copy.deepcopy(self.logs))

    def restore_backup(self):
        del self._backups[self.rng.randrange(len(self._backups)) + 1 :]
        self.logs = copy.deepcopy(self._backups[-1])

    def list_rows(self):
        return [row for log in self.logs.values() for rows, _ in log for row in rows]

    def get_cursor(self, producer_id):
        return next((cursor for _, cursor in reversed(self.logs[producer_id]) if cursor), None)

    def send_request(self, request):
        self._fail_randomly()
        status, body = self._handle_request(request)
        self._fail_randomly()
        return httpx.Response(status, json=body)

    def _fail_randomly(self):
        if self.rng.random() < self.failure_probability:
            raise httpx.ReadTimeout("timed out")

    def _handle_request(self, request):
        producer_id, *path = request.url.path.split("/")[3:]
        log = self.logs[producer_id]
        status = {"next_sequence": len(log), "is_fenced": False}
        if request.method == "GET":
            return 200, status | {"cursor": self.get_cursor(producer_id)}
        rows, sequence = json.loads(b"".join(request.stream)), int(path[1])
        if any("is_invalid" in row for row in rows):
            return 400, {"error": "invalid_input"}
        if sequence == len(log) and any(row in self.unmatched_rows for row in rows):
            return 409, status | {"error": "too_many_unmatched_reports"}
        if sequence == len(log):
            log.append((rows, request.url.params.get("cursor")))
        elif sequence > len(log) or log[sequence][0] != rows:
            return 409, status
        return 200, status | {"is_duplicate": False}
