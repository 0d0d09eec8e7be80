"""What release 0.5.0 has stored keeps its generated ids, and later rows get the current ones."""

import json

import pyarrow
import pytest
from userseq import Client

from support.harness import Cluster, get_binary_path
from support.kafka_broker import KafkaBroker, count_events


def create_row(user_id, day, answer="N/A"):
    return {"user_id": user_id, "timestamp": f"{day}T10:00:00Z", "event_type": "survey", "answer": answer}


def send_batch(cluster, row):
    headers = {"Content-Type": "application/x-ndjson"}
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", json.dumps(row), headers)
    assert status == 200, reply


def write_inputs(cluster, broker, day, source):
    """Write one row of `day` through each client whose ids have changed. The files are of a type that no feed has."""
    send_batch(cluster, create_row("batch", day))
    cluster.run_checked_command("ingest", "ads", input=json.dumps(create_row("stream", day)))
    options = ["--brokers", broker.address, "--topic", day, "--source", f"{source}-{day}", "--until-end"]
    cluster.run_checked_command("consume", "ads", *options)
    with Client(cluster.urls) as client:
        client.load("ads", pyarrow.Table.from_pylist([create_row("frame", day) | {"event_type": "import"}]))


@pytest.mark.releases
@pytest.mark.parametrize("declaration", ["--append", "--append=false"])
@pytest.mark.parametrize("path", ["upgrade", "old_backup", "new_backup"])
def test_inputs_of_earlier_release_add_nothing(path, declaration):
    old_day, new_day = "2026-03-01", "2026-04-01"
    with (
        Cluster(1, binary_path=get_binary_path("0.5.0")) as cluster,
        KafkaBroker({old_day: 1, new_day: 1}, topic_id=1001) as broker,
    ):
        for day in [old_day, new_day]:
            broker.append_messages(day, 0, [create_row("kafka", day)])
        cluster.run_checked_command("dataset", "put", "ads", "answer=string", declaration)
        write_inputs(cluster, broker, old_day, "first")
        if path == "old_backup":
            cluster.run_checked_command("backup", "ads", cluster.directory / "backup")
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        write_inputs(cluster, broker, old_day if path == "old_backup" else new_day, "second")
        if path == "new_backup":
            cluster.run_checked_command("backup", "ads", cluster.directory / "backup")
        if path != "upgrade":
            assert cluster.request("DELETE", "/v1/datasets/ads")[0] == 200
            cluster.run_checked_command("restore", "ads", cluster.directory / "backup")
        cluster.declare_append("ads")
        for day in [old_day, new_day]:
            write_inputs(cluster, broker, day, "third")
        assert count_events(cluster) == 8
        send_batch(cluster, create_row("batch", new_day, "null"))
        assert count_events(cluster) == 9
