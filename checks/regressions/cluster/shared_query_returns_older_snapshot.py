"""A node never returns an older snapshot than before, and after `ingest` the next command needs no min_snapshot.

Steps, with default settings, no fault, and every request sent to one node:
  1. A dashboard repeats one query, which takes some hundreds of milliseconds.
  2. `userseq ingest` adds an event, and returns once it is visible.
  3. An export from that node names the new snapshot in Userseq-Snapshot.
  4. The dashboard's query is sent once more.
With --control, the dashboard's query has another text.

Got: step 4 returns a snapshot older than that of step 3, without the event.
Expected: at least the snapshot of step 3.

Cause: a query may join a running execution whose snapshot is at least Coordinator::newest_returned
(cluster/src/query/mod.rs, pin_query), and only finished queries raise that. Exports, table lists and
GET /v1/cluster/snapshot, with which the command line waits for visibility (userseq/src/connection.rs), do not.
"""

import threading

from harness import HTTP_OPENER, IS_CONTROL, Cluster, check, run_case

ATTEMPT_COUNT = 20
QUERY = {"type": "paths", "anchor": {}, "depth": 16, "collapse_repeats": False, "limit": 10}


def case():
    with Cluster(node_count=3, thread_count=1) as cluster:
        environment = {"USERSEQ_URL": cluster.urls[0]}
        data_path = cluster.directory / "events"
        cluster.run_command("generate", "--events", "6e6", "--events-per-user", "20", data_path, check=True)
        cluster.run_command("load", "ads", data_path, check=True)

        is_stopping = threading.Event()

        def refresh_dashboard():
            while not is_stopping.is_set():
                cluster.query("ads", {**QUERY, "limit": 11} if IS_CONTROL else QUERY)

        dashboard = threading.Thread(target=refresh_dashboard)
        dashboard.start()
        try:
            for attempt in range(ATTEMPT_COUNT):
                path = cluster.write_file(
                    "batch.csv", f"user_id,timestamp,event_type\nnew-{attempt},2001-01-01T00:00:00Z,click\n"
                )
                cluster.run_command("ingest", "ads", path, environment=environment, check=True)
                with HTTP_OPENER.open(f"{cluster.urls[0]}/v1/datasets/ads/export?format=csv&to=2002-01-01") as response:
                    exported_snapshot = int(response.headers["Userseq-Snapshot"])
                status, answer = cluster.query("ads", QUERY)
                assert status == 200, answer
                check(
                    answer["snapshot"] >= exported_snapshot,
                    f"attempt {attempt}: the node returned snapshot {exported_snapshot} for an export after the ingest, and then {answer['snapshot']} for a query",
                )
        finally:
            is_stopping.set()
            dashboard.join()


run_case(case)
