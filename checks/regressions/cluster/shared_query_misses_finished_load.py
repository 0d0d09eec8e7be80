"""After `userseq load` has returned, `userseq query` misses the load if an equal query is still running.

Promise: docs/cli.md: `load`, `load-commit` and `ingest` "return once queries see their commit, so the next command of
a script needs no" `min_snapshot`. The node also returns an older snapshot than `GET /v1/cluster/snapshot` just did.

Steps, on one node with default settings and no fault:
1. Load 4 million generated events.
2. A first client, such as a dashboard, starts a query that takes several seconds.
3. A script runs `userseq load` with one more event, which exits with 0 and no warning.
4. The script runs `userseq query` with the same text as the first client. With --control the text has another `limit`.

Got: the answer has the snapshot from before the load, and lacks its event.
Expected: the answer includes the load.

Cause: the command waits by polling `GET /v1/cluster/snapshot` (crates/userseq/src/connection.rs:107). A query joins any
running execution of its text whose snapshot is at least `newest_returned` (crates/cluster/src/query/mod.rs:115), and
only the answers of queries raise that bound, not the snapshot that the status has reported. `ingest`, `erase` and
`table put` wait in the same way.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

HISTORY_EVENT_COUNT = 4_000_000
QUERY = {
    "type": "attribution",
    "conversion": {},
    "touches": [{}],
    "breakdown": ["campaign"],
    "limit": 1,
    "models": ["linear", "time_decay", "position_based", "shapley"],
}


def run_json_command(cluster, *arguments):
    process = cluster.run_command(*arguments, "--format", "json")
    assert process.returncode == 0 and "warning" not in process.stderr, process.stderr
    return json.loads(process.stdout)


def case():
    with Cluster(node_count=1, thread_count=1) as cluster, ThreadPoolExecutor(1) as executor:
        input_directory = cluster.directory / "events"
        process = cluster.run_command("generate", input_directory, "--events", HISTORY_EVENT_COUNT)
        assert process.returncode == 0, process.stderr
        run_json_command(cluster, "load", "ads", input_directory)
        new_file = cluster.write_file(
            "new.csv", "user_id,timestamp,event_type\nnew-user,2026-11-02T10:00:00Z,purchase\n"
        )

        first_query = executor.submit(run_json_command, cluster, "query", "ads", json.dumps(QUERY))
        wait_until(lambda: cluster.request("GET", "/v1/queries")[1]["queries"], 30, "the first query to start")
        load_sequence = run_json_command(cluster, "load", "ads", new_file)["sequence"]
        assert not first_query.done(), "the first query ended before the load did"
        answer = run_json_command(cluster, "query", "ads", json.dumps({**QUERY, "limit": 2} if IS_CONTROL else QUERY))

        expected_count = first_query.result()["total"]["conversions"] + 1
        check(
            answer["total"]["conversions"] == expected_count,
            f"after the load with sequence {load_sequence} returned, a query has snapshot {answer['snapshot']} and "
            f"{answer['total']['conversions']} conversions, expected {expected_count}",
        )


run_case(case)
