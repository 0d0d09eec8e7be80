"""`ingest FILE` accepts the next day's file, and its own file again, if every row has an `event_id`."""

import pytest

from support.kafka_broker import count_events

HEADER = "user_id,timestamp,event_type,event_id,order_id\n"


def format_day(day, has_null_key):
    order_ids = [f"order-{day}-0", "" if has_null_key else f"order-{day}-1"]
    return HEADER + "".join(
        f"user-{day}-{index},2026-11-0{day}T10:00:00Z,purchase,event-{day}-{index},{order_id}\n"
        for index, order_id in enumerate(order_ids)
    )


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize(("second_day", "expected_count"), [(2, 4), (1, 2)], ids=["next_day", "same_file"])
def test_second_ingest_of_rows_with_event_ids_is_accepted(cluster, second_day, expected_count, has_trigger):
    """Steps: a dataset has the key `order_id`. Ingest a day of purchases, and then the next day or the same file.

    Every row has an `event_id`. The trigger is that one row of each file has a null key.
    """
    cluster.run_checked_command("dataset", "put", "ads", "order_id=string", "--key", "order_id")
    paths = [cluster.write_file(f"day{day}.csv", format_day(day, has_trigger)) for day in (1, second_day)]
    cluster.run_checked_command("ingest", "ads", paths[0])
    result = cluster.run_command("ingest", "ads", paths[1])
    if result.returncode != 0:
        pytest.fail(f"expected exit code 0, actual {result.returncode}: {result.stderr}")
    assert count_events(cluster) == expected_count
