"""Values planted in requests, valid and invalid, appear in no output but their own response."""

import base64
import json
import struct

import pytest

from meshwell.features import BENCHMARK_FEATURES, RowEncoder
from meshwell_testbed.audit import ObservedLearner
from meshwell_testbed.audit.observer import DECLARED_RATES, LEARNER_SLOT
from meshwell_testbed.cluster import ClusterSettings
from tests.audit import defects
from tests.node.support import connect_api, encode_request, generate_rows, read_reply, send_request

TEXT, CARD_NUMBER, AMOUNT = "qzcanaryvx", 4_929_174_638_205_713, 7_391_428.73
CANARIES = {"merchant_id": CARD_NUMBER, "entry_mode": TEXT, "amount": AMOUNT, "note": TEXT, TEXT: 1}
ROW = {**generate_rows(1)[0], **CANARIES, "is_fraud": 1}
BATCH_PATH = "/v1/producers/feed/batches/{}"
MONITOR_PATHS = ("/v1/snapshot", "/v1/snapshot?encoding=base64", "/v1/status", "/metrics", "/")


def create_patterns():
    """Return each canary in the encodings that a leak could have, all in lower case."""
    indexes = RowEncoder(BENCHMARK_FEATURES).encode_rows([ROW]).indexes[0]
    texts = [TEXT, str(CARD_NUMBER), str(AMOUNT), f"{CARD_NUMBER:x}", TEXT.encode().hex()]
    texts += [separator.join(map(str, indexes[-5:])) for separator in (",", ", ")]
    patterns = [text.encode(encoding) for text in texts for encoding in ("utf-8", "utf-16-le")]
    patterns += [base64.b64encode(TEXT[offset:].encode())[:8] for offset in range(3)]
    for order in "<>":
        patterns += [struct.pack(f"{order}d", number) for number in (CARD_NUMBER, AMOUNT)]
        patterns.append(struct.pack(f"{order}q", CARD_NUMBER))
        patterns += [struct.pack(f"{order}5{code}", *indexes[-5:]) for code in "HIQ"]
    return [pattern.lower() for pattern in patterns]


def encode_csv(rows):
    return "\n".join(
        ",".join(map(str, line)) for line in (rows[0], *map(dict.values, rows))
    ).encode()


def create_bodies(rows):
    columns = {name: [row[name] for row in rows] for name in rows[0]}
    return [
        (json.dumps(rows).encode(), "application/json"),
        (json.dumps(columns).encode(), "application/json"),
        (encode_csv(rows), "text/csv"),
    ]


def create_invalid_bodies():
    changes = [{"amount": TEXT}, {"is_fraud": CARD_NUMBER}, {"mcc": TEXT * 200}]
    bodies = [body for change in changes for body in create_bodies([ROW, {**ROW, **change}])]
    valid_body = json.dumps([ROW]).encode()
    return [
        *bodies,
        *create_bodies([CANARIES]),
        (json.dumps([{**ROW, "mcc": {TEXT: [AMOUNT]}}]).encode(), "application/json"),
        (valid_body[:-3], "application/json"),
        (valid_body.replace(TEXT.encode(), TEXT.encode() + b"\xff"), "application/json"),
        (b"[" * 100 + valid_body, "application/json"),
        (encode_csv([ROW]) + f'\n"{TEXT}'.encode(), "text/csv"),
        (encode_csv([ROW]), f"text/csv; charset={TEXT}"),
        (valid_body, TEXT),
    ]


def send_invalid_requests(member, sequence):
    tokens, body = member.tokens, json.dumps([ROW]).encode()
    path = BATCH_PATH.format(sequence)
    for invalid_body, content_type in create_invalid_bodies():
        reply = send_request(
            member, "PUT", path, tokens.ingest, invalid_body, Content_Type=content_type
        )
        assert reply.status in (400, 413, 415), invalid_body
        send_request(
            member, "POST", "/v1/score", tokens.score, invalid_body, Content_Type=content_type
        )
    requests = [
        encode_request("PUT", BATCH_PATH.format(0), tokens.ingest, body),  # A conflict.
        encode_request("PUT", "/v1/producers/other/batches/7", tokens.ingest, body),  # A gap.
        encode_request("PUT", BATCH_PATH.format(TEXT), tokens.ingest, body),
        encode_request("PUT", f"{path}?{TEXT}={CARD_NUMBER}", tokens.ingest, body),
        encode_request("PUT", path, TEXT, body),
        encode_request("PUT", path, tokens.ingest, body, Content_Encoding=TEXT),
        encode_request("GET", f"/{TEXT}", tokens.monitor),
        encode_request("POST", f"/v1/score?model={TEXT}", tokens.score, body),
        body + b"\r\n\r\n",
    ]
    for request in requests:
        with connect_api(member) as connection:
            connection.sendall(request)
            assert 400 <= read_reply(connection).status < 500, request


def send_valid_requests(member, first_sequence):
    bodies = create_bodies([ROW] * 3) + create_bodies([ROW] * 3_000)  # Large bodies parse in steps.
    for sequence, (body, content_type) in enumerate(bodies, first_sequence):
        path = f"{BATCH_PATH.format(sequence)}?cursor={TEXT}"
        for arguments in (
            ("PUT", path, member.tokens.ingest),
            ("POST", "/v1/score", member.tokens.score),
        ):
            assert send_request(member, *arguments, body, Content_Type=content_type).status == 200
    return first_sequence + len(bodies)


def find_leaks(learner_hook):
    """Return the names of the outputs that contain a canary, over a run with a crash and a stop."""
    outputs, sequence = [], 0
    with ObservedLearner(ClusterSettings(DECLARED_RATES), learner_hook) as learner:
        member, cluster = learner.member, learner.cluster
        for end_process in (cluster.kill, cluster.stop):
            learner.start_learner()
            sequence = send_valid_requests(member, sequence)
            send_invalid_requests(member, sequence)
            learner.wait_for_releases(25)
            for path in MONITOR_PATHS:
                reply = send_request(member, "GET", path, member.tokens.monitor)
                assert reply.status == 200
                outputs.append((path, reply.body))
            end_process([LEARNER_SLOT])
        frames = [observation.data for observation in learner.take_observations()]
        assert len(frames) >= 50
        outputs += [("frames", b"".join(frames)), ("log", member.log_path.read_bytes())]
    patterns = create_patterns()
    return {name for name, data in outputs if any(pattern in data.lower() for pattern in patterns)}


@pytest.mark.parametrize(
    ("learner_hook", "expected"), [(None, set()), (defects.leak_inputs, {"frames", "log"})]
)
def test_canaries_are_found_only_in_a_leaking_learner(learner_hook, expected):
    assert find_leaks(learner_hook) == expected
