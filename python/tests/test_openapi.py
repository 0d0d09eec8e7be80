"""The OpenAPI document is valid, and describes the documentation's queries and a node's answers to them."""

import json
import re
from pathlib import Path
from typing import Any

import jsonschema
import openapi_spec_validator
import pytest
import urllib3

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"


def list_code_blocks(language: str) -> list[str]:
    text = "".join((DOCS_DIRECTORY / name).read_text(encoding="utf-8") for name in ["queries.md", "user-lookups.md"])
    return re.findall(rf"```{language}\n(.*?)```", text, re.DOTALL)


def validate_body(document: dict[str, Any], schema_name: str, body: object) -> None:
    jsonschema.Draft202012Validator({**document, "$ref": f"#/components/schemas/{schema_name}"}).validate(body)


@pytest.fixture
def document(node_url: str) -> Any:
    return urllib3.request("GET", f"{node_url}/v1/openapi.json", timeout=60).json()


def test_document_is_valid(document: Any) -> None:
    openapi_spec_validator.validate(document)


def test_queries_and_answers_match_their_schemas(document: dict[str, Any], node_url: str, dataset: str) -> None:
    def send_request(method: str, path: str, body: str, content_type: str = "application/json") -> Any:
        url = f"{node_url}/v1/datasets/{dataset}{path}"
        return urllib3.request(method, url, body=body, headers={"Content-Type": content_type}, timeout=60).json()

    send_request("PUT", "", '{"properties": {"campaign": "string", "page": "string", "revenue": "decimal"}}')
    sequence = send_request("POST", "/events", list_code_blocks("csv")[0], "text/csv")["sequence"]
    queries = [json.loads(block) | {"min_snapshot": sequence} for block in list_code_blocks("json")[::2]]
    assert len({query["type"] for query in queries}) == len(document["components"]["schemas"]["Query"]["oneOf"])
    for query in queries + [query | {"from": "2030-01-01", "to": "2030-01-02"} for query in queries]:
        validate_body(document, "Query", query)
        validate_body(document, "QueryResponse", send_request("POST", "/query", json.dumps(query)))

    for query in [{"type": "funnel"}, {"type": "count", "interval": "year"}, {"type": "count", "timeout": "soon"}]:
        validate_body(document, "ErrorBody", send_request("POST", "/query", json.dumps(query)))
        with pytest.raises(jsonschema.ValidationError):
            validate_body(document, "Query", query)
