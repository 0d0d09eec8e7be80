"""Live rows without an id that repeat the rows of another source."""

import itertools

import pytest

from support.harness import Cluster, get_binary_path
from support.kafka_broker import KafkaBroker, consume_until_end, count_events

HEADER = "user_id,timestamp,event_type,cost"
TIME = "2026-03-01T10:00:00Z"


def format_clicks(*costs, header=HEADER, timestamp=TIME):
    return header + "\n" + "".join(f"ann,{timestamp},click,{cost}\n" for cost in costs)


def send_batch(cluster, content, key=None, query=""):
    headers = {"Content-Type": "text/csv"} | ({"Idempotency-Key": f"{cluster.directory.name}-{key}"} if key else {})
    return cluster.request("POST", f"/v1/datasets/ads/events{query}", content, headers)


def send_rows(cluster, client, content):
    """`client` is `stdin`, `batch`, or an idempotency key."""
    if client == "stdin":
        cluster.run_command("ingest", "ads", input=content, check=True)
    else:
        status, reply = send_batch(cluster, content, None if client == "batch" else client)
        assert status == 200, reply


def create_dataset(cluster, *options):
    cluster.run_checked_command("dataset", "put", "ads", "cost=decimal", "campaign=string", *options)


@pytest.mark.parametrize("waits", [False, True])
@pytest.mark.parametrize("clients", list(itertools.permutations(["stdin", "batch", "key"], 2)), ids="-".join)
def test_same_rows_through_another_client_add_nothing(cluster, clients, waits):
    """Without a wait, the replicas mostly apply both writes together."""
    create_dataset(cluster)
    for client in clients:
        send_rows(cluster, client, format_clicks(1, 1, 2))
        assert not waits or count_events(cluster) == 3
    assert count_events(cluster) == 3


def test_stream_and_batch_add_only_their_further_copies(cluster):
    create_dataset(cluster)
    for client, costs, expected_count in [
        ("stdin", [1], 1),
        ("batch", [1, 1, 2], 3),
        ("stdin", [1, 1], 3),
        ("stdin", [1, 1, 1, ""], 5),
        ("batch", [1, 1, 2], 5),
        ("batch", [2], 6),
    ]:
        send_rows(cluster, client, format_clicks(*costs))
        assert count_events(cluster) == expected_count, (client, costs)


def test_with_append_only_the_same_batch_adds_nothing(cluster):
    create_dataset(cluster, "--append")
    for client, expected_count in [("first", 1), ("batch", 1), ("second", 2), ("stdin", 3)]:
        send_rows(cluster, client, format_clicks(1))
        assert count_events(cluster) == expected_count, client


@pytest.mark.parametrize("client", ["stdin", "batch", "key"])
@pytest.mark.parametrize(
    ("file_column", "feed_column"),
    [("campaign", None), ("event_id", None), (None, "campaign"), (None, "event_id"), (None, None)],
)
def test_running_feed_adds_only_the_events_that_a_loaded_file_lacks(cluster, client, file_column, feed_column):
    def format_rows(column, costs):
        if column is None:
            return format_clicks(*costs)
        return format_clicks(*(f"{cost},v{index}" for index, cost in enumerate(costs)), header=f"{HEADER},{column}")

    create_dataset(cluster)
    cluster.run_checked_command("load", "ads", cluster.write_file("night.csv", format_rows(file_column, [1, 1, 2])))
    send_rows(cluster, "batch", format_clicks(1, timestamp="2026-04-01T10:00:00Z"))
    send_rows(cluster, client, format_rows(feed_column, [1, 1, 2, 3]))
    assert count_events(cluster) == 5


def test_live_rows_without_ids_cannot_override_a_parse_setting(cluster):
    create_dataset(cluster)
    content = format_clicks(1, timestamp="01/02/2026 10:00")
    assert send_batch(cluster, content, query="?date_order=mdy")[0] == 200
    assert send_batch(cluster, content, query="?date_order=mdy")[0] == 200
    status, reply = send_batch(cluster, content, query="?date_order=dmy")
    assert status == 409 and "dataset parsing ads" in str(reply), reply
    assert "dataset parsing ads" in cluster.run_command("ingest", "ads", "--date-order", "dmy", input=content).stderr
    assert count_events(cluster) == 1


@pytest.mark.parametrize("value", ["comma", ""])
def test_setting_of_live_rows_without_ids_changes_only_with_allow_reread(cluster, value):
    create_dataset(cluster)
    command = ["dataset", "parsing", "ads", f"decimal_separator={value}"]
    cluster.run_checked_command(*command)
    cluster.run_checked_command("dataset", "parsing", "ads", "decimal_separator=point")
    send_rows(cluster, "stdin", format_clicks("1.250"))
    result = cluster.run_command(*command)
    assert result.returncode == 1 and "--allow-reread" in result.stderr, result.stderr
    cluster.run_checked_command("dataset", "parsing", "ads", "decimal_separator=point", "date_order=dmy")
    send_rows(cluster, "stdin", format_clicks("1.250"))
    assert count_events(cluster) == 1
    cluster.run_checked_command(*command, "--allow-reread")
    assert cluster.request("GET", "/v1/datasets/ads/parsing")[1]["decimal_separator"] == (value or None)


def test_consumer_of_messages_without_ids_cannot_override_a_parse_setting(cluster):
    create_dataset(cluster)
    with KafkaBroker({"events": 1, "invalid": 1}) as broker:
        broker.append_messages("events", 0, [{"user_id": "ann", "timestamp": "01/02/2026", "event_type": "click"}])
        consume_until_end(cluster, broker.address, "--date-order", "mdy").check_returncode()
        options = ["--date-order", "dmy", "--source", "other", "--dead-letter-topic", "invalid"]
        result = consume_until_end(cluster, broker.address, *options)
        assert result.returncode == 1 and "dataset parsing ads" in result.stderr, result.stderr
        assert (count_events(cluster), broker.list_messages("invalid")) == (1, [])


@pytest.mark.parametrize("options", [["--timezone", "Europe/Berlin"], ["--rename", "cost="]], ids=lambda pair: pair[0])
def test_live_rows_with_another_timezone_or_column_option_are_other_events(cluster, options):
    create_dataset(cluster)
    content = format_clicks(1, timestamp="2026-03-01 10:00:00")
    for arguments, expected_count in [([], 1), (options, 2), (options, 2), ([], 2)]:
        cluster.run_command("ingest", "ads", *arguments, input=content, check=True)
        assert count_events(cluster) == expected_count, arguments


@pytest.mark.releases
@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
def test_rows_of_an_earlier_release_count_once_when_sent_again(release):
    content = format_clicks(1, 1, "0.123456")
    with Cluster(1, binary_path=get_binary_path(release)) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"cost": "decimal"}})[0] == 200
        send_rows(cluster, "batch", content)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        for client in ["batch", "key", "stdin"]:
            send_rows(cluster, client, content)
            assert count_events(cluster) == 3, client
        send_rows(cluster, "batch", format_clicks(2))
        assert count_events(cluster) == 4


@pytest.mark.releases
def test_topic_that_an_earlier_release_consumed_counts_once():
    messages = [{"user_id": "ann", "timestamp": TIME, "event_type": "click", "cost": cost} for cost in range(3)]
    with Cluster(1, binary_path=get_binary_path("0.4.0")) as cluster, KafkaBroker({"events": 1}) as broker:
        create_dataset(cluster)
        broker.append_messages("events", 0, messages[:2])
        cluster.run_checked_command("consume", "ads", "--brokers", broker.address, "--topic", "events", "--until-end")
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        broker.append_messages("events", 0, messages[2:])
        consume_until_end(cluster, broker.address, "--source", "replay").check_returncode()
        assert count_events(cluster) == 3
