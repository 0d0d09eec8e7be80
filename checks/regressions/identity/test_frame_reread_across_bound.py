"""A frame that is loaded again with another `date_order` is refused, also in a dataset of release 0.5.0."""

import pyarrow
import pytest
from userseq import Client, RequestError

from support.harness import Cluster, get_binary_path
from support.kafka_broker import count_events

ROW_COUNT = 100


@pytest.mark.releases
@pytest.mark.parametrize("first_load_time", ["before_upgrade", "after_upgrade"])
@pytest.mark.parametrize("has_trigger", [True, False])
def test_frame_with_corrected_date_order_is_refused(has_trigger, first_load_time):
    """Steps: load a frame without ids with the wrong order of day and month, and load it again with the right one.

    Trigger: the correction moves the rows beyond the last hour that the dataset had at the upgrade, from 3 January to
    1 March. Without it, the dataset has an event of 2 March.
    """
    rows = [
        {"user_id": f"user{index}", "timestamp": "01/03/2026 10:00", "event_type": "click"}
        for index in range(ROW_COUNT)
    ]
    last_day = "2026-02-28" if has_trigger else "2026-03-02"
    frame = pyarrow.Table.from_pylist(rows)
    with Cluster(1, binary_path=get_binary_path("0.5.0")) as cluster:
        path = cluster.write_file("views.csv", f"user_id,timestamp,event_type\nana,{last_day},view\n")
        cluster.run_checked_command("load", "ads", path)
        if first_load_time == "before_upgrade":
            with Client(cluster.urls) as client:
                client.load("ads", frame, date_order="mdy")
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        with Client(cluster.urls) as client:
            client.load("ads", frame, date_order="mdy")
            assert count_events(cluster) == ROW_COUNT + 1
            try:
                client.load("ads", frame, date_order="dmy")
            except RequestError as error:
                assert "was loaded before" in str(error), error
        if (event_count := count_events(cluster)) != ROW_COUNT + 1:
            pytest.fail(f"expected a refusal and {ROW_COUNT + 1} events, found {event_count}")
