"""A repeated keyed deletion returns its first commit, once a refused bound is shortened, and spares later events."""

import pytest

from support.harness import Cluster, get_binary_path, wait_until
from support.kafka_broker import count_events

PATH = "/v1/datasets/ads"


def send_event(cluster, event_id, timestamp):
    body = f"user_id,timestamp,event_type,event_id\nana,{timestamp},click,{event_id}\n"
    wait_until(
        lambda: cluster.request("POST", f"{PATH}/events", body, {"Content-Type": "text/csv"})[0] == 200, 30, "200"
    )


def delete_day(cluster, fraction):
    body = {"from": "2026-11-01", "to": f"2026-11-01T23:59:59.{fraction}Z"}
    return cluster.request("POST", f"{PATH}/deletions", body, {"Idempotency-Key": "night-1"})


@pytest.mark.releases
@pytest.mark.parametrize("has_trigger", [True, False])
def test_retry_after_upgrade_spares_later_events(has_trigger):
    """Steps: 0.5.0 deletes a day, which is then sent again. The deletion is repeated after an upgrade. With the trigger,
    it ends at Java's `LocalTime.MAX`.
    """
    fraction = "999999999" if has_trigger else "999999"
    with Cluster(1, binary_path=get_binary_path("0.5.0")) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        send_event(cluster, 1, "2026-11-01T10:00:00Z")
        first_reply = delete_day(cluster, fraction)
        assert first_reply[0] == 200
        send_event(cluster, 2, "2026-11-01T10:00:00Z")
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        reply = delete_day(cluster, fraction)
        if has_trigger:
            assert reply[0] == 400 and "microsecond" in reply[1]["error"]["message"], reply
            reply = delete_day(cluster, fraction[:6])
        assert reply == first_reply
        assert count_events(cluster) == 1
