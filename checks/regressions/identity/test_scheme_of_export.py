"""Repeated live rows add nothing to a dataset that has taken its scheme of generated ids from an export."""

import pytest

from support.harness import Cluster, get_binary_path, wait_until
from support.kafka_broker import KafkaBroker, build_consume_command, consume_until_end, count_events

HEADER = "user_id,timestamp,event_type,coupon\n"
MESSAGE_COUNT = 100
STALE_SCHEME = pytest.mark.xfail(raises=pytest.fail.Exception, reason="A consumer reads the scheme only at its start")
FIRST_FILE = pytest.mark.xfail(raises=pytest.fail.Exception, reason="A load reads the scheme only from its first file")


def send_batch(cluster, rows):
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", HEADER + rows, {"Content-Type": "text/csv"})
    assert status == 200, reply


def export_events(cluster, name, *options):
    assert count_events(cluster) > 0
    cluster.run_checked_command("export", "ads", cluster.directory / name, "--generated-ids", *options)
    return cluster.directory / name


@pytest.mark.releases
@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=STALE_SCHEME), False])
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


@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=FIRST_FILE), False])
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
