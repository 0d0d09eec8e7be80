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


def test_first_message_decides_column_of_property():
    """The first message decides the column of a property.

    Steps: declare `cost`. Consume a message with `Cost (€)` and, in the same batch, one with `Cost ($)`.
    """
    event = {"userId": "ana", "timestamp": "2026-11-01", "eventType": "click"}
    messages = [{**event, "Cost (€)": 5}, {**event, "Cost ($)": 7}]
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"cost": "decimal"}})[0] == 200
        for batch in [messages]:
            broker.append_messages("events", 0, batch)
            consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid").check_returncode()
        [row] = cluster.query("ads", {"type": "count", "sum": "cost"})[1]["rows"]
        assert row["sum"] == 5, f"the first message has the cost 5, but the sum is {row['sum']}"


def test_feed_fills_property_with_and_without_its_sdk_prefix():
    """A feed fills a property with and without its SDK prefix.

    Steps: load a file with `userId` and `$os`. Consume messages that alternate between `$os` and `OS`.
    """
    messages = [
        {"userId": user_id, "timestamp": "2026-11-01", "eventType": "view", column: "ios"}
        for user_id, column in enumerate(["$os", "OS"] * 5)
    ]
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        path = cluster.write_file("history.csv", "userId,timestamp,eventType,$os\nana,2026-11-01,view,ios\n")
        cluster.run_command("load", "ads", path).check_returncode()
        broker.append_messages("events", 0, messages)
        consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid").check_returncode()
        event_count = count_events(cluster) - 1
        assert event_count == len(messages), f"{event_count} of {len(messages)} messages are stored"


def test_feed_does_not_merge_two_currencies_in_new_dataset():
    """A feed does not merge two currencies in a new dataset.

    Steps: declare `cost` in a new dataset. Consume a message with `userId` and `Cost ($)`, and then one with `Cost
    (€)`.
    """
    with Cluster(1) as cluster, KafkaBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"cost": "decimal"}})[0] == 200
        for user_id, column in enumerate(["Cost ($)", "Cost (€)"]):
            event = {"userId": user_id, "timestamp": "2026-11-01", "eventType": "click", column: 5}
            broker.append_messages("events", 0, [event])
            consume_until_end(cluster, broker.address)
        event_count = count_events(cluster)
        assert event_count > 0
        assert event_count == 1, "the property cost has the values of both Cost ($) and Cost (€)"


def test_message_order_does_not_decide_punctuated_column():
    """Message order does not decide a punctuated column.

    Steps: declare `os` in a new dataset, and consume messages with `userId` that alternate between `os` and `$os`.
    """
    columns = ["os", "$os"] * 10
    messages = [
        {"userId": user_id, "timestamp": "2026-11-01", "eventType": "view", **values}
        for user_id, values in enumerate([{}] * 100 + [{column: "ios"} for column in columns])
    ]
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"os": "string"}})[0] == 200
        broker.append_messages("events", 0, messages)
        consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid").check_returncode()
        event_count = count_events(cluster)
        assert event_count == len(messages), f"{event_count} of {len(messages)} events are stored"


@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason='In a Kafka message, the string "1.250" is a fraction although another message has "12.750.000" in that '
    "property",
)
def test_thousands_separators_are_read_alike_in_every_message():
    """Thousands separators are read alike in every message.

    Steps: consume these two values of a `decimal` property.
    """
    row = {"user_id": "ana", "timestamp": "2026-11-01", "event_type": "buy"}
    with Cluster(1) as cluster, KafkaBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"price": "decimal"}})[0] == 200
        broker.append_messages("events", 0, [{**row, "price": price} for price in ("12.750.000", "1.250")])
        options = []
        command = build_consume_command(cluster, broker.address, "--until-end", *options)
        result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=True)
        query = {"type": "count", "breakdown": ["price"], "min_snapshot": json.loads(result.stdout)["sequence"]}
        prices = sorted(row["group"][0] for row in cluster.query("ads", query)[1]["rows"])
        if prices != [1250, 12_750_000]:
            pytest.fail(f"the prices are {prices}")


def test_later_sdk_key_does_not_get_nightly_file_refused():
    """A later SDK key does not get a nightly file refused.

    Steps: declare `os`. Consume two messages with `userId` and `os`, and a third with `$os`. Load a file with `User ID`
    and `OS`.
    """
    fields = {"timestamp": 1793520000, "event_type": "click"}
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"os": "string"}})[0] == 200
        messages = [{"userId": index, **fields, column: "iOS"} for index, column in enumerate(["os", "os", "$os"])]
        for batch in [messages]:
            broker.append_messages("events", 0, batch)
            consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid").check_returncode()
        path = cluster.write_file("nightly.csv", "User ID,Timestamp,Event Type,OS\n7,1793520000,click,iOS\n")
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0, f"the load was refused: {result.stderr.strip()}"
