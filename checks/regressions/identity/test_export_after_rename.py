"""A live batch adds nothing after its dataset was moved by an export, also if a property had been renamed."""

import pytest

from support.kafka_broker import count_events

ROW_COUNT = 100
BATCH = "user_id,timestamp,event_type,promotion\n" + "".join(
    f"user{index},2026-11-01,click,fall\n" for index in range(ROW_COUNT)
)
OPEN_BUG = pytest.mark.xfail(
    raises=pytest.fail.Exception, reason="Generated ids hash the stored names, which an export lacks"
)


def send_batch(cluster):
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", BATCH, {"Content-Type": "text/csv"})
    assert status == 200, reply


@pytest.mark.parametrize("client_name", ["http", "standard_input"])
@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=OPEN_BUG), False])
def test_repeated_rows_add_nothing_after_export_and_load(cluster, has_trigger, client_name):
    """Steps: send rows without ids twice, move the dataset by a Parquet export, and send them again.

    Trigger: `promotion` had another name before the first row was sent.
    """

    def send_rows():
        send_batch(cluster) if client_name == "http" else cluster.run_checked_command("ingest", "ads", input=BATCH)

    first_name = "campaign" if has_trigger else "promotion"
    cluster.run_checked_command("dataset", "put", "ads", f"{first_name}=string", "--append")
    if has_trigger:
        cluster.run_checked_command("dataset", "rename-property", "ads", first_name, "promotion")
    for _ in range(2):
        send_rows()
    assert count_events(cluster) == ROW_COUNT
    cluster.run_checked_command("export", "ads", cluster.directory / "export")
    assert cluster.request("DELETE", "/v1/datasets/ads")[0] == 200
    cluster.run_checked_command("load", "ads", cluster.directory / "export")
    send_rows()
    if (event_count := count_events(cluster)) != ROW_COUNT:
        pytest.fail(f"expected {ROW_COUNT} events, actual {event_count}")
