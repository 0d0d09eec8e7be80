"""Three kinds of valid query keep state for each event or value of a bot, and so get 413 on a small node.

Promises: a bot of ten million events is answered exactly.
Steps: one node with `--memory-limit 1GB`. Load one bot whose ten million events share a timestamp and have a unique `click_id`.
    Run a `markov` attribution, a funnel with adjacent steps, and a count by `click_id`.
Got: 413 for each, since it needs more than 250 MB.
Expected: answers, as for 100,000 events (`--control`).
Cause: `Journeys` and `SlabReader` (crates/engine/src/analyses) decode all events of one timestamp to put them in event order,
    and a scan keeps a counter for each of its groups.
"""

import numpy
import pyarrow
import pyarrow.parquet

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT = 100_000 if IS_CONTROL else 10_000_000
QUERIES = {
    "markov": {
        "type": "attribution",
        "conversion": {"event": "purchase"},
        "touches": [{"event": "click"}],
        "breakdown": ["campaign"],
        "models": ["markov"],
    },
    "adjacent": {"type": "funnel", "order": "adjacent", "steps": [{}, {}, {"event": "purchase"}]},
    "unique_breakdown": {"type": "count", "breakdown": ["click_id"]},
}


def write_events(path):
    rows = numpy.arange(EVENT_COUNT)
    pyarrow.parquet.write_table(
        pyarrow.table(
            {
                "user_id": rows * 0,
                "timestamp": pyarrow.array(rows * 0 + 1_760_000_000_000_000, pyarrow.timestamp("us", "UTC")),
                "event_type": pyarrow.DictionaryArray.from_arrays((rows < 100).astype("int32"), ["click", "purchase"]),
                "event_id": rows,
                "campaign": rows % 50,
                "click_id": rows,
            }
        ),
        path,
    )


def case():
    with Cluster(1, node_options=["--memory-limit", "1GB"]) as cluster:
        write_events(cluster.directory / "events.parquet")
        cluster.run_command("load", "ads", cluster.directory / "events.parquet").check_returncode()
        statuses = {name: cluster.query("ads", query, timeout=90)[0] for name, query in QUERIES.items()}
        check(set(statuses.values()) == {200}, f"statuses: {statuses}")


run_case(case)
