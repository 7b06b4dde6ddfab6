"""Derives the OpenAPI document from the endpoints' types."""

import re
from collections.abc import Mapping
from importlib.metadata import version
from typing import Any

import msgspec

from fedcausal.api.endpoints import Endpoint, Name

_SCHEMA_PREFIX = "#/components/schemas/"


class Error(msgspec.Struct):
    detail: str


def build_openapi_document(endpoints: Mapping[str, Endpoint[Any, Any]]) -> dict[str, Any]:
    """`endpoints` is keyed by operation id."""
    types = [
        Error,
        Name,
        *(kind for item in endpoints.values() for kind in (item.request_type, item.response_type)),
    ]
    schema_list, components = msgspec.json.schema_components(types, ref_template=_SCHEMA_PREFIX + "{name}")
    schemas = dict(zip(types, schema_list, strict=True))
    paths: dict[str, dict[str, Any]] = {}
    for operation_id, endpoint in endpoints.items():
        operation = {"operationId": operation_id, **_describe_endpoint(endpoint, schemas, components)}
        paths.setdefault(endpoint.path, {})[endpoint.method.lower()] = operation
    return {
        "openapi": "3.1.0",
        "info": {"title": "fedcausal coordinator", "version": version("fedcausal")},
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _describe_endpoint(
    endpoint: Endpoint[Any, Any], schemas: Mapping[Any, Any], components: Mapping[str, Any]
) -> dict[str, Any]:
    def describe_json(value_type: Any) -> dict[str, Any]:
        return {"content": {"application/json": {"schema": schemas[value_type]}}}

    parameters = [
        {"name": name, "in": "path", "required": True, "schema": schemas[Name]}
        for name in re.findall(r"{(\w+)}", endpoint.path)
    ]
    responses: dict[str, Any] = {"default": {"description": "Error", **describe_json(Error)}}
    if endpoint.response_type is None:
        responses["204"] = {"description": "Done"}
    elif endpoint.response_type is bytes:
        responses["200"] = {"description": "A download", "content": {"*/*": {}}}
    else:
        responses["200"] = {"description": "Success", **describe_json(endpoint.response_type)}
    operation = {
        "summary": endpoint.summary,
        "security": [{"token": [endpoint.role]}] if endpoint.role else [],
        "parameters": parameters,
        "responses": responses,
    }
    if endpoint.request_type and endpoint.method == "GET":
        query = components[schemas[endpoint.request_type]["$ref"].removeprefix(_SCHEMA_PREFIX)]
        parameters += [
            {"name": name, "in": "query", "required": name in query["required"], "schema": schema}
            for name, schema in query["properties"].items()
        ]
    elif endpoint.request_type:
        is_required = endpoint.method != "DELETE"
        operation["requestBody"] = {"required": is_required, **describe_json(endpoint.request_type)}
    return operation
