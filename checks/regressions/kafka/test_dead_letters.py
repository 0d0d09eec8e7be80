"""Exactly the invalid messages go to the dead-letter topic."""

import json
import subprocess
from datetime import UTC, datetime, timedelta

import polars as pl
import pytest

from support.harness import Cluster
from support.kafka_broker import KafkaBroker, build_consume_command, consume_until_end, count_events

EVENT_COUNT = 20_000


def build_event(index):
    received_at = datetime(2026, 11, 1, 8, tzinfo=UTC) + timedelta(seconds=index)
    return {"user_id": index, "timestamp": 1793520000 + index, "event_type": "click", "received_at": received_at}


def test_events_one_microsecond_apart_are_both_stored():
    """Events one microsecond apart are both stored.

    Steps: a producer stamps two impressions without an id with `time.time()`: 1790000000.123456 and 1790000000.1234567,
    which are stored as .123456 and .123457. They are consumed in two batches.
    """
    messages = [
        {"user_id": "ana", "timestamp": timestamp, "event_type": "impression"}
        for timestamp in [1790000000.123456, 1790000000.1234567]
    ]
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        for message in messages:
            broker.append_messages("events", 0, [message])
            consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid").check_returncode()
        event_count, invalid_count = count_events(cluster), len(broker.list_messages("invalid"))
        assert event_count == 2, f"{event_count} of 2 events are stored, with {invalid_count} dead letters"


def count_consumed_events(prices):
    messages = [{"user_id": "ana", "timestamp": "2026-11-01", "event_type": "buy", "price": price} for price in prices]
    messages.insert(1, {**messages[0], "timestamp": "bad", "price": "3,5"})
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"price": "decimal"}})[0] == 200
        broker.append_messages("events", 0, messages)
        command = build_consume_command(cluster, broker.address, "--until-end", "--dead-letter-topic", "invalid")
        runs = [subprocess.run(command, capture_output=True, text=True, timeout=60) for _ in range(2)]
        return sum(json.loads(run.stdout)["event_count"] for run in runs if run.returncode == 0)


def test_dead_letter_does_not_affect_valid_messages():
    """A dead letter does not affect valid messages.

    Steps: consume with --dead-letter-topic. One message has a bad timestamp and the price "3,5". The valid messages
    have the prices "0.75", "1.250" and "2.125"; in a second run only the last two.
    """
    counts = [count_consumed_events(prices) for prices in (["0.75", "1.250", "2.125"], ["1.250", "2.125"])]
    assert counts == [3, 2], f"of [3, 2] valid messages, {counts} are stored"


def test_stray_decimal_comma_does_not_stop_consumer():
    """A stray decimal comma does not stop a consumer.

    Steps: consume the prices 0.75 (a JSON number), "1.250", "3,5" and "2.125".
    """
    prices = [0.75, "1.250", "3,5", "2.125"]
    messages = [{"user_id": "ana", "timestamp": "2026-11-01", "event_type": "buy", "price": price} for price in prices]
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"price": "decimal"}})[0] == 200
        broker.append_messages("events", 0, messages)
        command = build_consume_command(cluster, broker.address, "--until-end", "--dead-letter-topic", "invalid")
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert result.returncode == 0, f"consume stopped: {result.stderr}"


def test_dead_letters_fit_small_max_message_bytes():
    """Dead letters fit a small `max.message.bytes`.

    Steps: the brokers accept record batches of up to 256 KiB. Producers begin to send an undeclared property, so 2,000
    messages of about 400 bytes are invalid. `consume --until-end --dead-letter-topic invalid` runs three times.
    """
    invalid_message_count = 2000
    producer_batch_size = 100
    max_batch_bytes = 256 << 10
    with Cluster() as cluster, KafkaBroker({"events": 1, "invalid": 1}, max_batch_bytes) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        event = {"user_id": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"}
        for _ in range(invalid_message_count // producer_batch_size):
            broker.append_messages("events", 0, [{**event, "referrer": "x" * 300}] * producer_batch_size)
        broker.append_messages("events", 0, [event])
        for _ in range(3):
            outcome = consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid")
            print(f"exit {outcome.returncode}, stderr ends with {outcome.stderr[-120:]!r}")
            if outcome.returncode == 0:
                break
        whole_offsets = {
            headers["userseq-offset"]
            for _, _, headers in broker.list_messages("invalid")
            if "userseq-original-bytes" not in headers
        }
        assert count_events(cluster) == 1 and len(whole_offsets) == invalid_message_count, (
            f"{len(whole_offsets)} of {invalid_message_count} messages have a whole dead letter, and {count_events(cluster)} of 1 events are committed"
        )


@pytest.mark.extended
def test_new_message_of_bot_is_stored():
    """A new message of a bot is stored.

    Steps: timestamps are dates. Load three million events of a shared id on one day, with unique URLs, the property
    `day` and no `event_id`. Consume one more event of that id and day.
    """
    event_count = 3_000_000
    url_format = "https://shop.example/products/running-shoes?utm_source=search&utm_medium=cpc&gclid={}"
    day = "2026-11-01"
    event = {"user_id": "anonymous", "timestamp": "2026-11-01", "event_type": "page_view", "day": day}
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        path = cluster.directory / "events.parquet"
        constants = {name: pl.lit(value) for name, value in event.items()}
        pl.select(**constants, url=pl.format(url_format, pl.int_range(event_count).hash())).write_parquet(path)
        cluster.run_command("load", "ads", path, "--append", check=True)
        broker.append_messages("events", 0, [{**event, "url": "/checkout"}])
        result = consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid")
        result.check_returncode()
        assert json.loads(result.stdout)["event_count"] == 1, f"the event is not stored: {result.stderr}"


def build_message(index):
    message = build_event(index)
    message["received_at"] = message["received_at"].isoformat()
    if index % 2:
        message["userId"] = message.pop("user_id")
    return message


def test_two_naming_styles_cause_no_dead_letters():
    """Every second one of 20,000 messages has `userId` in place of `user_id`."""
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        cluster.run_checked_command("dataset", "put", "ads", "received_at=string")
        for start in range(0, EVENT_COUNT, 1000):
            broker.append_messages("events", 0, [build_message(index) for index in range(start, start + 1000)])
        consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid").check_returncode()
        assert (count_events(cluster), broker.list_messages("invalid")) == (EVENT_COUNT, [])


def test_new_message_beside_many_similar_events_is_stored():
    """A new message beside many similar events is stored.

    Steps: timestamps are dates. Load 300,000 events of a shared id on one day, with unique URLs of 1 KB and no
    `event_id`. Consume one more event of that id and day, whose `url` is the number `101.0`.
    """
    event_count = 300_000
    url_format = "https://shop.example/?gclid={}&state=" + "x" * 1000
    event = {"user_id": "anonymous", "timestamp": "2026-11-01", "event_type": "page_view"}
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        path = cluster.directory / "events.parquet"
        constants = {name: pl.lit(value) for name, value in event.items()}
        pl.select(**constants, url=pl.format(url_format, pl.int_range(event_count).hash())).write_parquet(path)
        cluster.run_command("load", "ads", path, "--append", check=True)
        broker.append_messages("events", 0, [{**event, "url": 101.0}])
        result = consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid")
        result.check_returncode()
        assert json.loads(result.stdout)["event_count"] == 1, f"the event is not stored: {result.stderr}"


def test_refused_column_does_not_stall_consumer():
    """A refused column does not stall a consumer.

    Steps: the column `cost ($)` has filled the property `cost`. Of 20,000 messages, which have 4,096 sets of optional
    fields, every tenth has `cost (%)`. Run `consume` with `--dead-letter-topic`.
    """
    message_count = 20_000
    timeout_seconds = 20
    refused_indexes = range(3, message_count, 10)

    def build_message(index):
        column = "cost (%)" if index in refused_indexes else "cost ($)"
        optional_fields = {f"flag_{bit}": 1 for bit in range(12) if index >> bit & 1}
        return {"User ID": index, "Timestamp": 1793520000, "Event Type": "click", column: 5, **optional_fields}

    with Cluster(3) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        path = cluster.write_file("history.csv", "User ID,Timestamp,Event Type,cost ($)\nana,2026-11-01,click,5\n")
        cluster.run_command("load", "ads", path, "--append", check=True)
        cluster.run_checked_command("dataset", "put", "ads", *(f"flag_{bit}=integer" for bit in range(12)))
        for start in range(0, message_count, 1000):
            broker.append_messages("events", 0, [build_message(index) for index in range(start, start + 1000)])
        command = build_consume_command(cluster, broker.address, "--until-end", "--dead-letter-topic", "invalid")
        try:
            subprocess.run(command, capture_output=True, timeout=timeout_seconds, check=True)
        except subprocess.TimeoutExpired:
            pytest.fail(f"{message_count} messages take over {timeout_seconds} s")
        user_ids = [json.loads(value)["User ID"] for _, value, _ in broker.list_messages("invalid")]
        assert user_ids == list(refused_indexes), f"the {len(user_ids)} dead letters are not the refused messages"
        event_count = count_events(cluster)
        assert event_count == 1 + message_count - len(user_ids), f"the dataset has {event_count} events"


def test_two_types_for_untyped_property_do_not_stop_consumer():
    """Two types for an untyped property do not stop a consumer.

    Steps: the dataset's property `coupon` has the type `unknown`, as any column has that was empty in the first load.
    The topic has `"coupon": 10` followed by `"coupon": "SAVE10"`, among 100 messages without it. `consume --until-end
    --dead-letter-topic invalid` runs three times.
    """
    with Cluster() as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        first_file = cluster.write_file(
            "first.csv", "user_id,timestamp,event_type,coupon\nana,2026-11-01T09:00:00Z,view,\n"
        )
        assert cluster.run_command("load", "ads", first_file, "--append").returncode == 0
        events = [
            {
                "user_id": f"user{index}",
                "timestamp": "2026-11-01T10:00:00Z",
                "event_type": "purchase",
                "event_id": index,
            }
            for index in range(102)
        ]
        events[10]["coupon"], events[80]["coupon"] = 10, "SAVE10"
        broker.append_messages("events", 0, events)
        for _ in range(3):
            outcome = consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid")
            print(f"exit {outcome.returncode}, stderr {outcome.stderr!r}")
            if outcome.returncode == 0:
                break
        committed_count, dead_letter_count = count_events(cluster) - 1, len(broker.list_messages("invalid"))
        assert outcome.returncode == 0 and committed_count >= 100 and committed_count + dead_letter_count >= 102, (
            f"after three runs, {committed_count} of 102 messages are committed and {dead_letter_count} are dead letters"
        )
