"""A row of standard input that `ingest` has skipped is in the file of `--rejected-rows`, however the command ends."""

import signal
import subprocess

import pytest

from support.harness import wait_until
from support.kafka_broker import count_events

INVALID_ROW_COUNT = 20


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM], ids=["SIGINT", "SIGTERM"])
def test_rejected_rows_are_written_when_ingest_is_stopped(cluster, signal_number, has_trigger):
    """Steps: as in `tail -f | userseq ingest`, send invalid rows and a valid one, and stop once that is visible.

    Without the trigger, standard input ends instead.
    """
    cluster.run_checked_command("dataset", "put", "ads", "cost=decimal")
    rejected_path = cluster.directory / "rejected.ndjson"
    rows = [f"ana,2026-11-01,click,{index},12 EUR\n" for index in range(INVALID_ROW_COUNT)]
    command = [cluster.binary_path, "ingest", "ads", "--url", cluster.urls[0], "--rejected-rows", rejected_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as process:
        process.stdin.writelines(["user_id,timestamp,event_type,event_id,cost\n", *rows, "ben,2026-11-01,click,1,12\n"])
        process.stdin.flush()
        wait_until(lambda: count_events(cluster) == 1, 30, "the valid row")
        if has_trigger:
            process.send_signal(signal_number)
            process.wait(30)
    if (line_count := len(rejected_path.read_text().splitlines())) != INVALID_ROW_COUNT:
        pytest.fail(f"expected {INVALID_ROW_COUNT} rejected rows, found {line_count}")
