"""A file without an `event_id` that is written again with other settings is refused."""

import pytest

from support.kafka_broker import count_events


@pytest.mark.parametrize(
    "commands",
    [
        ("load", "ingest"),
        ("ingest", "load"),
        ("ingest", "ingest"),
        ("load", "load"),
    ],
    ids="-".join,
)
def test_keyed_file_with_corrected_timezone_is_refused(cluster, commands):
    """Steps: write a file whose row has the key, and again with `--timezone`. The trigger is that either command is `ingest`."""
    cluster.run_checked_command("dataset", "put", "ads", "auction=string", "--key", "auction")
    path = cluster.write_file("clicks.csv", "user_id,timestamp,event_type,auction\nana,2026-11-01 10:00:00,click,a1\n")
    cluster.run_checked_command(commands[0], "ads", path)
    result = cluster.run_command(commands[1], "ads", path, "--timezone", "Asia/Tokyo")
    if (event_count := count_events(cluster)) != 1:
        pytest.fail(f"expected 1 event, actual {event_count}; {commands[1]} printed {result.stderr!r}")
    assert "loaded before with other settings" in result.stderr, result.stderr
