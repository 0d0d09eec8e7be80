"""The properties that the fields of a message fill."""

import json
import subprocess

import pytest

from support.harness import Cluster
from support.kafka_broker import KafkaBroker, build_consume_command, consume_until_end, count_events


def test_columns_of_message_do_not_depend_on_its_batch():
    """The columns of a message do not depend on its batch.

    Steps: declare `clicks`. Consume a message with `userId`, and behind it one of another producer with `user_id` and
    `clicks %`.
    """
    messages = [
        {"userId": "ana", "timestamp": "2026-11-01", "eventType": "report"},
        {"user_id": "ben", "timestamp": "2026-11-01", "event_type": "report", "clicks %": 35},
    ]
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"clicks": "integer"}})[0] == 200
        broker.append_messages("events", 0, messages)
        consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid").check_returncode()
        [row] = cluster.query("ads", {"type": "count", "sum": "clicks"})[1]["rows"]
        assert row["sum"] == 0, f"no message has the column clicks, but its sum is {row['sum']}"


@pytest.mark.parametrize("batch_size", [1, 4])
@pytest.mark.parametrize("step", [1, -1])
def test_only_alias_decides_punctuated_column(cluster, batch_size, step):
    """`Cost (€)` is an alias of `cost`, and `Cost ($)` is none, in any order and batching."""
    event = {"userId": "ana", "timestamp": "2026-11-01", "eventType": "click"}
    messages = [event | field for field in [{"Cost (€)": 1}, {"COST": 20}, {"cost": 300}, {"Cost ($)": 4000}]][::step]
    definition = {"properties": {"cost": "decimal"}, "parsing": {"aliases": {"Cost (€)": "cost"}}}
    assert cluster.request("PUT", "/v1/datasets/ads", definition)[0] == 200
    with KafkaBroker({"events": 1, "invalid": 1}) as broker:
        for start in range(0, len(messages), batch_size):
            broker.append_messages("events", 0, messages[start : start + batch_size])
            consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid").check_returncode()
        assert [json.loads(value) for _, value, _ in broker.list_messages("invalid")] == [event | {"Cost ($)": 4000}]
    assert count_events(cluster) == 3
    assert cluster.query("ads", {"type": "count", "sum": "cost"})[1]["rows"][0]["sum"] == 321


def test_feed_and_nightly_file_fill_property_with_and_without_its_sdk_prefix(cluster):
    """A load with `$os` stores that alias. Messages then alternate between `$os` and `OS`, and a file has `OS`."""
    messages = [
        {"userId": user_id, "timestamp": "2026-11-01", "eventType": "view", column: "ios"}
        for user_id, column in enumerate(["$os", "OS"] * 5)
    ]
    path = cluster.write_file("history.csv", "userId,timestamp,eventType,$os\nana,2026-11-01,view,ios\n")
    cluster.run_checked_command("load", "ads", path, "--append")
    with KafkaBroker({"events": 1}) as broker:
        broker.append_messages("events", 0, messages)
        consume_until_end(cluster, broker.address).check_returncode()
    path = cluster.write_file("nightly.csv", "User ID,Timestamp,Event Type,OS\nben,2026-11-01,view,ios\n")
    cluster.run_checked_command("load", "ads", path)
    assert count_events(cluster) == 12
    [row] = cluster.query("ads", {"type": "count", "breakdown": ["os"]})[1]["rows"]
    assert row["group"] == ["ios"]


def test_thousands_separators_are_read_alike_in_every_message():
    """Thousands separators are read alike in every message.

    Steps: consume these two values of a `decimal` property.
    """
    row = {"user_id": "ana", "timestamp": "2026-11-01", "event_type": "buy"}
    with Cluster(1) as cluster, KafkaBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"price": "decimal"}})[0] == 200
        broker.append_messages("events", 0, [{**row, "price": price} for price in ("12.750.000", "1.250")])
        command = build_consume_command(cluster, broker.address, "--until-end")
        result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=True)
        query = {"type": "count", "breakdown": ["price"], "min_snapshot": json.loads(result.stdout)["sequence"]}
        prices = sorted(row["group"][0] for row in cluster.query("ads", query)[1]["rows"])
        assert prices == [1250, 12_750_000]
