"""Concatenated Arrow files are an error, whichever is larger."""

import io

import pyarrow as pa
import pytest

from support.kafka_broker import count_events

FIRST_ROW_COUNT = 1000


def encode_file(prefix, row_count):
    user_ids = [f"{prefix}{index}" for index in range(row_count)]
    table = pa.table({"user_id": user_ids, "timestamp": [1793500000] * row_count, "event_type": ["click"] * row_count})
    content = io.BytesIO()
    with pa.ipc.new_file(content, table.schema) as writer:
        writer.write_table(table)
    return content.getvalue()


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("interface", ["load", "http"])
def test_concatenated_files_are_refused_or_complete(cluster, interface, has_trigger):
    """Steps: write `cat monday.arrow tuesday.arrow`. The second has 10% more rows as the trigger, or else 10% fewer."""
    second_row_count = 1100 if has_trigger else 900
    content = encode_file("monday", FIRST_ROW_COUNT) + encode_file("tuesday", second_row_count)
    cluster.run_checked_command("dataset", "put", "ads")
    if interface == "load":
        result = cluster.run_command("load", "ads", cluster.write_file("both.arrow", content))
        is_accepted, reply = result.returncode == 0, result.stdout + result.stderr
    else:
        headers = {"Content-Type": "application/vnd.apache.arrow.stream"}
        status, reply = cluster.request("POST", "/v1/datasets/ads/events", content, headers)
        is_accepted = status == 200
    if not is_accepted:
        assert "concatenation" in str(reply), reply
        return
    event_count = reply["event_count"] if interface == "http" else count_events(cluster)
    if event_count != FIRST_ROW_COUNT + second_row_count:
        pytest.fail(f"expected an error or {FIRST_ROW_COUNT + second_row_count} events, actual {event_count}")
