"""A file that exceeds the limit on event types commits nothing."""

import pytest

from support.harness import Cluster
from support.kafka_broker import count_events

ROW_COUNT, TYPE_COUNT = 600_000, 20_000


@pytest.mark.parametrize("command", ["ingest", "load"])
def test_file_with_too_many_types_commits_nothing(command):
    """The trigger is `ingest` of a file whose rows have ids, and whose last rows have the new types."""
    types = ["view"] * (ROW_COUNT - TYPE_COUNT) + [f"type_{index}" for index in range(TYPE_COUNT)]
    rows = "".join(f"{index},1790000000,{name},{index}\n" for index, name in enumerate(types))
    with Cluster(1, node_options=["--memory-limit", "2GB"]) as cluster:
        cluster.run_checked_command("dataset", "put", "ads")
        path = cluster.write_file("events.csv", f"user_id,timestamp,event_type,event_id\n{rows}")
        result = cluster.run_command(command, "ads", path)
        assert result.returncode == 1 and "distinct values of event_type" in result.stderr, result.stderr
        if event_count := count_events(cluster):
            pytest.fail(f"the refused file committed {event_count} events")
