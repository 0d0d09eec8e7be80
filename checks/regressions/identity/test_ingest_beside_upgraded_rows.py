"""`ingest FILE` with ids, of events that release 0.4.0 stored without ids and with another value, is refused as `load` is."""

import pytest

from support.harness import Cluster, get_binary_path
from support.kafka_broker import count_events

HEADER = "user_id,timestamp,event_type,cost,event_id\n"


@pytest.mark.releases
@pytest.mark.parametrize("has_trigger", [True, False])
def test_contradicting_file_is_refused_after_upgrade(has_trigger):
    """Steps: load a click without an id, upgrade, and ingest it with an id and a corrected cost.

    The trigger is that release 0.4.0 has loaded it, and not 0.5.0.
    """
    with Cluster(1, binary_path=get_binary_path("0.4.0" if has_trigger else "0.5.0")) as cluster:
        cluster.run_checked_command(
            "load", "ads", cluster.write_file("first.csv", HEADER + "ana,2026-11-01,click,1,\n")
        )
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        path = cluster.write_file("corrected.csv", HEADER + "ana,2026-11-01,click,2,click1\n")
        assert "may duplicate stored events" in cluster.run_command("load", "ads", path).stderr
        result = cluster.run_command("ingest", "ads", path)
        if (event_count := count_events(cluster)) != 1:
            pytest.fail(f"expected 1 event, actual {event_count}; ingest printed {result.stderr!r}")
        assert "may duplicate stored events" in result.stderr, result.stderr
