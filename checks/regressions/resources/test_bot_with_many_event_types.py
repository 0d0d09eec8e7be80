"""A user with ten million events of many types must not make a query miss ten seconds."""

import numpy
import pyarrow
import pyarrow.parquet
import pytest

from support.harness import Cluster

EVENT_COUNT = 10_000_000
MAX_CPU_SECONDS = 10
ATTRIBUTION = {
    "type": "attribution",
    "conversion": {"event": "type5"},
    "touches": [{}],
    "models": ["markov"],
    "breakdown": ["channel"],
}
PATHS = {
    "type": "paths",
    "anchor": {"event": "type3"},
    "events": {"where": [{"property": "channel", "op": "eq", "value": 1}]},
    "label": "channel",
}


def write_bot_events(path, type_count):
    """Write the events of one user. The frequency of an event type falls with its rank."""
    generator, weights = numpy.random.default_rng(0), numpy.arange(1, type_count + 1) ** -1.5
    type_indexes = generator.choice(type_count, EVENT_COUNT, p=weights / weights.sum()).astype("int32")
    microseconds = 1_780_000_000_000_000 + generator.integers(0, 30 * 86_400_000_000, EVENT_COUNT)
    columns = {
        "user_id": numpy.zeros(EVENT_COUNT, int),
        "timestamp": pyarrow.array(numpy.sort(microseconds), pyarrow.timestamp("us", "UTC")),
        "event_type": pyarrow.DictionaryArray.from_arrays(type_indexes, [f"type{rank}" for rank in range(type_count)]),
        "channel": generator.integers(0, 9, EVENT_COUNT),
    }
    pyarrow.parquet.write_table(pyarrow.table(columns), path)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("query", "type_count"),
    [
        (ATTRIBUTION, 1000),
        (ATTRIBUTION, 100),
        (PATHS, 1000),
        (PATHS, 100),
    ],
)
def test_query_of_bot_takes_under_ten_seconds(query, type_count):
    """One thread scans the bot, so its CPU time is a lower bound of the latency. The trigger is 1,000 event types."""
    with Cluster(1, node_options=["--memory-limit", "4GB"]) as cluster:
        events_path = cluster.directory / "events.parquet"
        write_bot_events(events_path, type_count)
        cluster.run_checked_command("load", "ads", events_path)
        status, answer = cluster.query("ads", query, timeout=70)
    assert status in {200, 504}, answer
    outcome = answer["stats"]["cpu_seconds"] if status == 200 else answer
    print(outcome)
    if status != 200 or outcome > MAX_CPU_SECONDS:
        pytest.fail(f"expected at most {MAX_CPU_SECONDS} CPU seconds, got {outcome}")
