"""Checks a real learner against the OpenAPI document that it serves."""

import json
import os
import subprocess
from pathlib import Path
from urllib.parse import urlencode

import jsonschema
import pytest
from openapi_spec_validator import validate

from tests.node.support import encode_rows, generate_rows, run_cluster, send_request
from tests.programs import find_program

SCOPES = ("ingest", "score", "monitor")
EXAMPLE_PATH = Path(__file__).parents[2] / "examples" / "score.mjs"


@pytest.fixture(scope="module")
def member(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("openapi"), 2, has_local_features=True) as cluster:
        yield cluster.members[0]


@pytest.fixture(scope="module")
def document(member):
    return send_request(member, "GET", "/openapi.json").decode_json()


def forbid_unknown_properties(value):
    """The document allows later properties, but must name each one that the server sends."""
    if not isinstance(value, dict):
        return value
    value = {key: forbid_unknown_properties(item) for key, item in value.items()}
    return {"additionalProperties": False} | value if "properties" in value else value


def check_reply(document, operation, reply):
    response = operation["responses"].get(str(reply.status), operation["responses"]["default"])
    content_type = reply.headers.get_content_type()
    value = reply.decode_json() if content_type == "application/json" else reply.body.decode()
    components = {"components": forbid_unknown_properties(document["components"])}
    jsonschema.validate(value, response["content"][content_type]["schema"] | components)


class Caller:
    """Derives each request from the document, and checks each reply against it."""

    def __init__(self, member, document):
        self.member, self.document, self.request_count = member, document, 0
        stored_model = send_request(
            member, "GET", "/v1/snapshot?max_age_s=0", member.tokens.monitor
        )
        self.model_id = stored_model.decode_json()["model_id"]

    def send_request(self, path, method, scope, query):
        self.request_count += 1
        operation, body = self.document["paths"][path][method], b""
        if "requestBody" in operation:
            (row,) = generate_rows(1, self.request_count)
            row |= {"transaction_id": f"t{self.request_count}", "card_id": "c1"}
            if query.get("kind") == "transactions":
                del row["is_fraud"]
            elif query.get("kind") == "fraud_reports" or "reports" in path:
                row = {"transaction_id": "t1", "reported_at": "2026-01-01T00:00:00Z"}
            rows = self.document["components"]["requestBodies"]["Rows"]
            jsonschema.validate([row], rows["content"]["application/json"]["schema"])
            body = json.dumps([row]).encode()
        target = path.format(
            producer_id=f"p{self.request_count}", sequence=0, model_id=self.model_id
        )
        token = scope and getattr(self.member.tokens, scope)
        reply = send_request(
            self.member, method.upper(), f"{target}?{urlencode(query)}", token, body
        )
        check_reply(self.document, operation, reply)
        return reply


def list_operations(document):
    return [
        (path, method, operation, [scope for item in operation["security"] for scope in item])
        for path, methods in document["paths"].items()
        for method, operation in methods.items()
    ]


def list_valid_values(schema):
    if schema["type"] == "boolean":
        return ["true", "false"]
    return schema.get("enum") or [schema.get("default", max(schema.get("minimum", 1), 1))]


def test_document_is_valid_and_has_the_manual_s_endpoints(document):
    validate(document)
    manual = (EXAMPLE_PATH.parents[1] / "docs/reference/api.md").read_text()
    for path, method, _, _ in list_operations(document):
        assert f"`{method.upper()} {path.replace('{producer_id}', '{id}')}`" in manual


def test_each_operation_accepts_exactly_its_tokens(member, document):
    caller = Caller(member, document)
    for path, method, _, scopes in list_operations(document):
        for scope in (None, *SCOPES):
            expected_status = 200 if not scopes or scope in scopes else 403 if scope else 401
            reply = caller.send_request(path, method, scope, {})
            assert reply.status == expected_status, (path, scope, reply.body)


def test_each_query_parameter_accepts_its_values_and_refuses_others(member, document):
    caller = Caller(member, document)
    send_request(member, "DELETE", "/v1/producers/1/fence", member.tokens.ingest)  # `declaration`
    for path, method, operation, scopes in list_operations(document):
        scope = next(iter(scopes), None)
        assert caller.send_request(path, method, scope, {"unknown": 1}).status == 400
        for parameter in operation["parameters"]:
            name, schema = parameter["name"], parameter["schema"]
            if parameter["in"] == "query":
                for value in list_valid_values(schema):
                    reply = caller.send_request(path, method, scope, {name: value})
                    assert reply.status == 200, (path, name, value, reply.body)
                if not jsonschema.Draft202012Validator(schema).is_valid("x"):
                    assert caller.send_request(path, method, scope, {name: "x"}).status == 400


def test_refused_batch_matches_the_error_schema(member, document):
    reply = send_request(member, "PUT", "/v1/producers/a/batches/9", member.tokens.ingest, b"[]")
    operation = document["paths"]["/v1/producers/{producer_id}/batches/{sequence}"]["put"]
    assert reply.status == 409
    check_reply(document, operation, reply)


def test_node_example_scores_at_the_second_server(member, tmp_path):
    (rows_path := tmp_path / "rows.json").write_bytes(encode_rows(3))
    peer_url = f"http://127.0.0.1:{member.ports.peer}"  # It speaks no HTTP.
    output = subprocess.check_output(
        [find_program("node"), EXAMPLE_PATH, rows_path, peer_url, member.api_url],
        env=os.environ | {"MESHWELL_SCORE_TOKEN": member.tokens.score},
    )
    scores = json.loads(output)
    target = f"/v1/score?model={scores['model_id']}"
    expected = send_request(member, "POST", target, member.tokens.score, rows_path.read_bytes())
    probabilities = scores.get("base_probabilities", scores["probabilities"])
    assert probabilities == expected.decode_json()["probabilities"]


def test_document_has_no_boolean_schema_for_items(document):
    """Some client generators refuse those."""
    assert "prefixItems" in (text := json.dumps(document)) and '"items": false' not in text
