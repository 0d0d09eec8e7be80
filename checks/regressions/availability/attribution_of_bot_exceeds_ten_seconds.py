"""One thread attributes all conversions of a bot, so several models over millions of them take more than ten seconds.

Promises: a user with ten million events does not make a query miss ten seconds.
Steps: one node with eight threads. Load one bot with ten million events of 200 types. Attribute every event to all earlier
    events with all seven models, and `"timeout": "10s"`.
Got: 504.
Expected: an answer, as for 100,000 events (`--control`).
Cause: a user is one unit of work (crates/engine/src/scan/driver/unit.rs). Each batch of 870,000 conversions also reads a
    lookback of touches again (crates/engine/src/analyses/attribution/scanner.rs), which bounds the memory.
"""

import numpy
import pyarrow
import pyarrow.parquet

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT, TYPE_COUNT = 100_000 if IS_CONTROL else 10_000_000, 200
QUERY = {
    "type": "attribution",
    "conversion": {},
    "touches": [{}],
    "breakdown": ["campaign"],
    "models": ["first_touch", "last_touch", "linear", "time_decay", "position_based", "shapley", "markov"],
    "timeout": "10s",
}


def write_events(path):
    generator, rows = numpy.random.default_rng(1), numpy.arange(EVENT_COUNT)
    type_codes = generator.integers(0, TYPE_COUNT, EVENT_COUNT, dtype="int32")
    type_names = [f"type_{index}" for index in range(TYPE_COUNT)]
    pyarrow.parquet.write_table(
        pyarrow.table(
            {
                "user_id": rows * 0,
                "timestamp": pyarrow.array(1_760_000_000_000_000 + rows * 250_000, pyarrow.timestamp("us", "UTC")),
                "event_type": pyarrow.DictionaryArray.from_arrays(type_codes, type_names),
                "campaign": generator.integers(0, 50, EVENT_COUNT),
            }
        ),
        path,
    )


def case():
    with Cluster(1, node_options=["--memory-limit", "4GB"], thread_count=8) as cluster:
        write_events(cluster.directory / "events.parquet")
        cluster.run_command("load", "ads", cluster.directory / "events.parquet").check_returncode()
        status, response = cluster.query("ads", QUERY, timeout=90)
        check(status == 200, f"status {status}: {response.get('error')}")


run_case(case)
