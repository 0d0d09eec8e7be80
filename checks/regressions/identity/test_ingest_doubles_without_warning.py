"""`ingest FILE` with ids, of events that are stored without ids and with another value, is refused."""

import pytest

from support.kafka_broker import count_events

CLICK_COUNT = 100
HEADER = "user_id,timestamp,event_type,cost,event_id\n"


def format_clicks(cost, has_ids):
    return HEADER + "".join(
        f"user{index},2026-11-01T10:00:00Z,click,{cost},{f'click{index}' * has_ids}\n" for index in range(CLICK_COUNT)
    )


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("trigger", ["earlier_ingest", "running_feed", "row_without_id"])
def test_contradicting_file_is_refused(cluster, trigger, has_trigger):
    """Steps: load clicks without ids, and ingest them with ids and a corrected cost.

    The trigger is one unrelated view of a month before: in an earlier file, in a batch, or without an id in that file.
    """
    cluster.run_checked_command("load", "ads", cluster.write_file("first.csv", format_clicks(1, has_ids=False)))
    view, corrected_file = "ana,2026-10-01T10:00:00Z,view,0,", format_clicks(2, has_ids=True)
    if has_trigger and trigger == "earlier_ingest":
        cluster.run_checked_command("ingest", "ads", cluster.write_file("view.csv", f"{HEADER}{view}view1\n"))
    elif has_trigger and trigger == "running_feed":
        reply = cluster.request(
            "POST", "/v1/datasets/ads/events", f"{HEADER}{view}view1\n", {"Content-Type": "text/csv"}
        )
        assert reply[0] == 200, reply
    elif has_trigger:
        corrected_file += f"{view}\n"
    result = cluster.run_command("ingest", "ads", cluster.write_file("corrected.csv", corrected_file))
    assert "may duplicate stored events" in result.stderr, result.stderr
    assert count_events(cluster) == CLICK_COUNT + (has_trigger and trigger != "row_without_id")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_contradicting_file_without_key_is_refused(cluster, has_trigger):
    """Steps: load clicks with only the key, and ingest them with only an `event_id` and a corrected cost.

    The trigger is an earlier `ingest` of one unrelated view.
    """
    cluster.run_checked_command("dataset", "put", "ads", "order_id=string", "cost=integer", "--key", "order_id")
    keyed_file = format_clicks(1, has_ids=True).replace("event_id", "order_id")
    cluster.run_checked_command("load", "ads", cluster.write_file("first.csv", keyed_file))
    if has_trigger:
        view_path = cluster.write_file("view.csv", f"{HEADER}ana,2026-10-01T10:00:00Z,view,0,view1\n")
        cluster.run_checked_command("ingest", "ads", view_path)
    result = cluster.run_command("ingest", "ads", cluster.write_file("corrected.csv", format_clicks(2, has_ids=True)))
    assert "may duplicate stored events" in result.stderr, result.stderr
    assert count_events(cluster) == CLICK_COUNT + has_trigger
