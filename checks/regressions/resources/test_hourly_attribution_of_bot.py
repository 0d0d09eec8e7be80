"""A user with ten million events must not make an attribution by hour miss ten seconds."""

import time

import pytest

from support.harness import Cluster

MAX_LATENCY_SECONDS = 10
ATTRIBUTION = {
    "type": "attribution",
    "conversion": {"event": "purchase"},
    "touches": [{"event": ["impression", "click"]}],
    "models": ["time_decay"],
    "breakdown": ["campaign"],
    "interval": "hour",
    "limit": 10,
}


@pytest.mark.slow
@pytest.mark.parametrize("has_trigger", [True, False])
def test_hourly_attribution_beside_bot_is_answered_in_ten_seconds(has_trigger):
    """An attribution by campaign and hour is answered in ten seconds.

    Steps: one node with two scan threads. Load 11 million generated events, of which one bot has 10 million (the trigger)
    or 10,000. Run a time-decay attribution by campaign and hour, with the default timeout of 60 s.
    """
    with Cluster(1, node_options=["--memory-limit", "4GB"]) as cluster:
        events_directory = cluster.directory / "events"
        bot_event_count = 10_000_000 if has_trigger else 10_000
        cluster.run_checked_command(
            "generate", events_directory, "--events", 11_000_000, "--bots", 1, "--bot-events", bot_event_count
        )
        cluster.run_checked_command("load", "ads", events_directory)
        start_time = time.monotonic()
        status, answer = cluster.query("ads", ATTRIBUTION, timeout=70)
        latency_seconds = time.monotonic() - start_time
        outcome = (
            f"status {status} after {latency_seconds:.1f} s: {answer.get('error') or answer['stats']['cpu_seconds']}"
        )
        print(outcome)
        if status != 200 or latency_seconds > MAX_LATENCY_SECONDS:
            pytest.fail(f"expected status 200 within {MAX_LATENCY_SECONDS} s, got {outcome}")
