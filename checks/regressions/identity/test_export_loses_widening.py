"""A batch adds nothing to a dataset that was created from an export with its `_generated_id`."""

import pytest

from support.kafka_broker import count_events

HEADER = "user_id,timestamp,event_type,coupon\n"
BATCH = HEADER + "ana,2026-11-01,click,N/A\n" + "".join(f"user{index},2026-11-01,click,fall\n" for index in range(99))
OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="CSV has no metadata for the widened properties")


def send_batch(cluster, body):
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
    assert status == 200, reply


@pytest.mark.parametrize(
    ("has_trigger", "file_format"),
    [(True, "parquet"), (False, "parquet"), pytest.param(True, "csv", marks=OPEN_BUG), (False, "csv")],
)
def test_batch_adds_nothing_after_export_and_load(cluster, has_trigger, file_format):
    """Steps: send a batch with one `N/A`, and move the dataset by an export. Send a later batch, and the first again.

    Trigger: `coupon` was `unknown` before it became a `string`.
    """
    cluster.run_checked_command("dataset", "put", "ads", "coupon=unknown" if has_trigger else "coupon=string")
    send_batch(cluster, BATCH)
    assert count_events(cluster) == 100
    path = cluster.directory / "export"
    if file_format == "parquet":
        cluster.run_checked_command("export", "ads", path)
    else:
        path = cluster.write_file(
            "export.csv", cluster.request("GET", "/v1/datasets/ads/export?format=csv&generated_ids=true")[1].decode()
        )
    assert cluster.request("DELETE", "/v1/datasets/ads")[0] == 200
    cluster.run_checked_command("load", "ads", path)
    send_batch(cluster, HEADER + "ben,2026-11-05,click,fall\n")
    send_batch(cluster, BATCH)
    if (event_count := count_events(cluster)) != 101:
        pytest.fail(f"expected 101 events, found {event_count}")
