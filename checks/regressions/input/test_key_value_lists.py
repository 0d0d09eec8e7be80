"""An export of Google Analytics 4 loads with the same properties from every format and client."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import userseq

OPTIONS = [
    *("--user-id", "user_pseudo_id", "--rename", "user_id=account_id", "--rename", "items="),
    *("--rename", "event_timestamp=timestamp", "--rename", "event_name=event_type"),
]
PARAMETERS = [
    {"page": {"string_value": "/shoes"}, "session": {"int_value": 7}},
    {"session": {"int_value": 7}, "value": {"int_value": 20}},
    {"value": {"double_value": 9.99}},
]
ROWS = [
    {
        "user_pseudo_id": "1234.5678",
        "user_id": "ana",
        "event_timestamp": 1_790_000_000_000_000 + index,
        "event_name": "purchase",
        "event_params": [{"key": key, "value": value} for key, value in parameters.items()],
        "user_properties": [{"key": "plan", "value": {"string_value": "pro", "set_timestamp_micros": 5}}],
        "items": [{"item_id": "shoe"}],
    }
    for index, parameters in enumerate(PARAMETERS)
]


def assert_properties(cluster):
    assert cluster.request("GET", "/v1/datasets/web")[1]["properties"] == {
        "account_id": "string",
        "event_params.page": "string",
        "event_params.session": "integer",
        "event_params.value": "decimal",
        "user_properties.plan": "string",
    }
    common = {"account_id": "ana", "user_properties.plan": "pro"}
    snapshot = cluster.request("GET", "/v1/datasets/web/tables")[1]["snapshot"]
    rows = cluster.query("web", {"type": "timeline", "user_id": "1234.5678", "min_snapshot": snapshot})[1]["rows"]
    assert [row["properties"] for row in rows] == [
        common | {"event_params.page": "/shoes", "event_params.session": 7},
        common | {"event_params.session": 7, "event_params.value": 20},
        common | {"event_params.value": 9.99},
    ]


@pytest.mark.parametrize("extension", ["parquet", "ndjson"])
def test_file_loads_with_options_of_manual(cluster, extension):
    path = cluster.directory / f"events.{extension}"
    if extension == "parquet":
        pq.write_table(pa.Table.from_pylist(ROWS), path, row_group_size=1)
    else:
        path.write_text("".join(json.dumps(row) + "\n" for row in ROWS))
    cluster.run_checked_command("load", "web", path, *OPTIONS)
    assert_properties(cluster)


def test_python_frame_loads(cluster):
    table = pa.Table.from_pylist(ROWS).drop_columns("items")
    names = ["user_id", "account_id", "timestamp", "event_type", "event_params", "user_properties"]
    userseq.Client(cluster.urls[0]).load("web", table.rename_columns(names))
    assert_properties(cluster)
