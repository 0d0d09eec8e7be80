"""`ingest FILE` stops at Ctrl-C."""

import signal

import pytest

from support.harness import Cluster
from support.kafka_broker import count_events
from support.open_loads import start_ingest

ROW_COUNT = 2_000_000


@pytest.mark.extended
@pytest.mark.parametrize("has_trigger", [True, False])
def test_interrupted_ingest_stops_sending(has_trigger):
    """Steps: send SIGINT during the upload of a file. The trigger is one row without an id."""
    with Cluster(1) as cluster:
        cluster.run_checked_command("dataset", "put", "ads")
        header = f"user_id,timestamp,event_type,event_id\nana,2026-11-01,view,{'' if has_trigger else 1}\n"
        rows = "".join(f"user{index},2026-11-01,click,1\n" for index in range(ROW_COUNT))
        process = start_ingest(cluster, cluster.write_file("events.csv", header + rows))
        assert process.poll() is None, "the command ended before the signal"
        process.send_signal(signal.SIGINT)
        assert process.wait(120) != 0
        assert count_events(cluster) == 0
