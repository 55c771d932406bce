"""`GET /openapi.json`: the routes supply paths and tokens, and `openapi.toml` the rest."""

import json
import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec

from meshwell.node.http_messages import ANY_SCOPE, Route

_REFERENCE = "#/components/schemas/{name}"
_JSON = "application/json"


def create_openapi_document(routes: Sequence[Route], response_types: Sequence[type]) -> bytes:
    """`openapi.toml` may name each of `response_types` as a response."""
    source = tomllib.loads(Path(__file__).with_suffix(".toml").read_text("utf-8"))
    document = source["document"]
    paths: dict[str, dict[str, object]] = {}
    schemas = msgspec.json.schema_components(response_types, ref_template=_REFERENCE)[1]
    document["components"]["schemas"] |= json.loads(json.dumps(schemas), object_hook=_remove_items)
    for route in routes:
        operation = source["operations"][f"{route.method.decode()} {route.path}"]
        path_names = operation.pop("path_names", [])
        operation["parameters"] = [
            {"name": name, "in": "path" if name in path_names else "query"}
            | {"required": name in path_names}
            | source["parameters"][name]
            for name in (*path_names, *route.query_names)
        ]
        scopes = ("ingest", "score", "monitor") if route.scope == ANY_SCOPE else (route.scope,)
        operation["security"] = [{scope: []} for scope in scopes if scope]
        if operation.pop("has_rows", False):
            operation["requestBody"] = {"$ref": "#/components/requestBodies/Rows"}
        content_type, schema_name = operation.pop("type", _JSON), operation.pop("response")
        operation["responses"] = {
            "200": _describe_response("Success", content_type, schema_name),
            "default": _describe_response("A refusal or failure", _JSON, "Error"),
        }
        path = route.path.replace("*", "{{{}}}").format(*path_names)
        paths.setdefault(path, {})[route.method.decode().lower()] = operation
    return msgspec.json.encode(document | {"paths": paths})


def _remove_items(schema: dict[str, Any]) -> dict[str, Any]:
    """Client generators refuse a tuple's `"items": false`, which `maxItems` makes redundant."""
    return {key: value for key, value in schema.items() if key != "items" or value is not False}


def _describe_response(description: str, content_type: str, schema_name: str) -> dict[str, Any]:
    schema = {"$ref": _REFERENCE.format(name=schema_name)}
    return {"description": description, "content": {content_type: {"schema": schema}}}
