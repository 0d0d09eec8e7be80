"""Standard input of release 0.5.0 adds nothing after an upgrade, also if the write history of that release lacks its hour."""

import pytest

from support.harness import Cluster, get_binary_path
from support.kafka_broker import count_events

HEADER = "user_id,timestamp,event_type\n"
STREAM = f"{HEADER}ben,2026-11-02T08:00:00Z,purchase\n"
OPEN_BUG = pytest.mark.xfail(
    raises=pytest.fail.Exception, reason="legacy_times lacks the rows that a replacement of 0.5.0 has kept"
)


@pytest.mark.releases
@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=OPEN_BUG), False])
def test_repeated_stream_adds_nothing_under_later_append(has_trigger):
    """Steps: in 0.5.0, replace a day and stream a purchase of that day. Upgrade, declare `append`, and repeat the stream.

    Trigger: the purchase arrives while the replacement is open.
    """
    with Cluster(1, binary_path=get_binary_path("0.5.0")) as cluster:
        cluster.run_checked_command("dataset", "put", "ads")
        range_options = ["--replace-from", "2026-11-02", "--replace-to", "2026-11-03", "--yes"]
        cluster.run_checked_command("load-begin", "ads", "--idempotency-key", "monday", *range_options)
        path = cluster.write_file("clicks.csv", f"{HEADER}ana,2026-11-02T10:00:00Z,click\n")
        cluster.run_checked_command("load-add", "ads", path, "--load", "monday", "--part", 0)
        if has_trigger:
            cluster.run_checked_command("ingest", "ads", input=STREAM)
        cluster.run_checked_command("load-commit", "ads", "--load", "monday", "--parts", 1)
        if not has_trigger:
            cluster.run_checked_command("ingest", "ads", input=STREAM)
        assert count_events(cluster) == 2
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        cluster.declare_append("ads")
        cluster.run_checked_command("ingest", "ads", input=STREAM)
        if (event_count := count_events(cluster)) != 2:
            pytest.fail(f"expected 2 events, actual {event_count}")
