"""Repeated live rows add nothing to a dataset that has taken its scheme of generated ids from an export."""

import subprocess

import pytest

from support.harness import Cluster, get_binary_path, wait_until
from support.kafka_broker import KafkaBroker, build_consume_command, consume_until_end, count_events
from support.tcp_proxy import TcpProxy

HEADER = "user_id,timestamp,event_type,coupon\n"
MESSAGE_COUNT = 100
OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="A batch does not name the scheme of its ids")


def send_batch(cluster, rows):
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", HEADER + rows, {"Content-Type": "text/csv"})
    assert status == 200, reply


def export_events(cluster, name, *options):
    assert count_events(cluster) > 0
    cluster.run_checked_command("export", "ads", cluster.directory / name, "--generated-ids", *options)
    return cluster.directory / name


@pytest.mark.releases
@pytest.mark.parametrize("has_trigger", [True, False])
def test_offsets_add_nothing_after_export_is_loaded_beside_consumer(has_trigger):
    """Steps: move an upgraded dataset by an export. Consume late messages without ids, and then again under another name.

    Trigger: the consumer starts before the load, and has read only a message with an `event_id` by then.
    """
    with Cluster(1, binary_path=get_binary_path("0.5.0")) as cluster, KafkaBroker({"events": 1}) as broker:
        cluster.run_checked_command("dataset", "put", "ads", "coupon=string", "--append")
        send_batch(cluster, "ana,2026-11-05,click,fall\n")
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        export_directory = export_events(cluster, "export")
        assert cluster.request("DELETE", "/v1/datasets/ads")[0] == 200
        cluster.run_checked_command("dataset", "put", "ads", "coupon=string", "--append")
        if not has_trigger:
            cluster.run_checked_command("load", "ads", export_directory)
        click = {"user_id": "ben", "timestamp": "2026-11-04", "event_type": "click"}
        broker.append_messages("events", 0, [click | {"event_id": 1}])
        consumer = cluster.spawn_process(build_consume_command(cluster, broker.address))
        wait_until(lambda: count_events(cluster) == (1 if has_trigger else 2), 60, "the first message")
        if has_trigger:
            cluster.run_checked_command("load", "ads", export_directory)
        broker.append_messages("events", 0, [click | {"user_id": index} for index in range(MESSAGE_COUNT)])
        wait_until(lambda: count_events(cluster) == MESSAGE_COUNT + 2, 60, "the other messages")
        consumer.terminate()
        assert consume_until_end(cluster, broker.address, "--source", "second").returncode == 0
        if (event_count := count_events(cluster)) != MESSAGE_COUNT + 2:
            pytest.fail(f"expected {MESSAGE_COUNT + 2} events, actual {event_count}")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_batch_adds_nothing_after_load_of_daily_exports(cluster, has_trigger):
    """Steps: export a day, send a batch with `N/A` that widens `coupon`, and export its day. Load both, and repeat the batch.

    Trigger: the earlier export is the first file of the load.
    """
    rows = "ben,2026-11-02,click,N/A\ncai,2026-11-02,click,fall\n"
    cluster.run_checked_command("dataset", "put", "ads", "coupon=unknown", "--append")
    send_batch(cluster, "ana,2026-11-01,click,\n")
    directories = [export_events(cluster, "first")]
    send_batch(cluster, rows)
    directories.append(export_events(cluster, "second", "--from", "2026-11-02"))
    assert cluster.request("DELETE", "/v1/datasets/ads")[0] == 200
    cluster.run_checked_command("load", "ads", *(directories if has_trigger else reversed(directories)))
    send_batch(cluster, rows)
    if (event_count := count_events(cluster)) != 3:
        pytest.fail(f"expected 3 events, actual {event_count}")


def move_widened_dataset(cluster):
    """Return an export of one event whose `coupon` was `unknown`, and leave the dataset empty."""
    cluster.run_checked_command("dataset", "put", "ads", "coupon=unknown", "--append")
    send_batch(cluster, "ana,2026-11-01,click,fall\n")
    export_directory = export_events(cluster, "export")
    assert cluster.request("DELETE", "/v1/datasets/ads")[0] == 200
    cluster.run_checked_command("dataset", "put", "ads", "coupon=string", "--append")
    return export_directory


def test_stream_stops_if_export_changes_its_ids(cluster):
    """Steps: stream a row with an `event_id`, load an export, and stream a row with `N/A`. Repeat the whole stream."""
    export_directory = move_widened_dataset(cluster)
    start, end = (
        "user_id,timestamp,event_type,coupon,event_id\nben,2026-11-02,click,,e1\n",
        "cai,2026-11-02,click,N/A,\n",
    )
    argv = [cluster.binary_path, "ingest", "ads", "--url", cluster.urls[0]]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        print(start, end="", file=process.stdin, flush=True)
        wait_until(lambda: count_events(cluster) == 1, 60, "the first row")
        cluster.run_checked_command("load", "ads", export_directory)
        error_output = process.communicate(end, timeout=60)[1]
    cluster.run_checked_command("ingest", "ads", input=start + end)
    assert count_events(cluster) == 3
    assert "has changed how dataset" in error_output, error_output


@OPEN_BUG
def test_stream_adds_nothing_if_export_commits_before_its_first_batch(cluster):
    """Steps: load an export while the first batch of a stream is on its way to the node. Repeat the stream."""
    export_directories, stream = [move_widened_dataset(cluster)], f"{HEADER}cai,2026-11-02,click,N/A\n"

    class LoadingProxy(TcpProxy):
        def forward_request(self, chunk, node):
            if export_directories and chunk.startswith(b"POST /v1/datasets/ads/events"):
                cluster.run_checked_command("load", "ads", export_directories.pop())
            node.sendall(chunk)

    with LoadingProxy(cluster.urls[0]) as proxy:
        cluster.run_command("ingest", "ads", "--url", proxy.url, input=stream)
    cluster.run_checked_command("ingest", "ads", input=stream)
    if (event_count := count_events(cluster)) != 2:
        pytest.fail(f"expected 2 events, actual {event_count}")
