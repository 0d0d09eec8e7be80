"""`ingest FILE` stops at Ctrl-C."""

import signal
import subprocess

import pytest

from support.harness import Cluster, wait_until
from support.kafka_broker import count_events

ROW_COUNT = 2_000_000


@pytest.mark.extended
@pytest.mark.parametrize("has_trigger", [True, False])
def test_interrupted_ingest_stops_sending(has_trigger):
    """Steps: send SIGINT once the first live batch of a file is acknowledged. The trigger is one row without an id."""
    with Cluster(1) as cluster:
        cluster.run_checked_command("dataset", "put", "ads")
        header = f"user_id,timestamp,event_type,event_id\nana,2026-11-01,view,{'' if has_trigger else 1}\n"
        rows = "".join(f"user{index},2026-11-01,click,1\n" for index in range(ROW_COUNT))
        path = cluster.write_file("events.csv", header + rows)
        with subprocess.Popen([cluster.binary_path, "ingest", "ads", path, "--url", cluster.urls[0]]) as process:

            def has_live_batch():
                metrics = cluster.request("GET", "/metrics")[1].decode()
                return any('/events"' in line and "200" in line for line in metrics.splitlines())

            wait_until(has_live_batch, 120, "the first live batch")
            assert process.poll() is None, "the command ended before the signal"
            process.send_signal(signal.SIGINT)
        if process.returncode == 0:
            pytest.fail(f"expected an interrupted command, found exit code 0 and {count_events(cluster)} events")
