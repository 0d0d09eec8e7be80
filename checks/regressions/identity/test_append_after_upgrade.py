"""With `append`, equal rows of two standard inputs each count, also if it is declared after an upgrade."""

import pytest

from support.harness import Cluster, get_binary_path
from support.kafka_broker import count_events

HEADER = "user_id,timestamp,event_type\n"
OPEN_BUG = pytest.mark.xfail(
    raises=pytest.fail.Exception, reason="Rows of the hours that 0.5.0 has written keep the append of the upgrade"
)


@pytest.mark.releases
@pytest.mark.parametrize(
    "stored_time",
    [pytest.param("2026-11-01T10:30:00Z", marks=OPEN_BUG), "2036-01-01T00:00:00Z", "2025-01-01T00:00:00Z"],
)
def test_equal_rows_of_two_streams_count_under_later_append(stored_time):
    """Steps: upgrade a dataset, declare `append`, and stream two servers' logs, which each have a click of one user.

    Trigger: the dataset had an event of that hour at the upgrade. A later one, such as one with a wrong clock, has no effect.
    """
    with Cluster(1, binary_path=get_binary_path("0.5.0")) as cluster:
        cluster.run_checked_command("dataset", "put", "ads")
        cluster.run_checked_command("ingest", "ads", input=f"{HEADER}eve,{stored_time},view\n")
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        cluster.declare_append("ads")
        for user_id in ["bob", "cyd"]:
            rows = f"{user_id},2026-11-01T09:00:00Z,view\nana,2026-11-01T10:00:00Z,click\n"
            cluster.run_checked_command("ingest", "ads", input=HEADER + rows)
        if (event_count := count_events(cluster)) != 5:
            pytest.fail(f"expected 5 events, found {event_count}")
