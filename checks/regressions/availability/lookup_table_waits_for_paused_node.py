"""A paused node makes queries that use a lookup table time out on the healthy nodes, while other queries are answered.

Promises: without a catalog quorum, running nodes keep answering; with one replica lost, no query fails
on an unaffected node; ten seconds. docs/operations.md, Failures: a silent node is declared down after about 11 s,
but "queries avoid it sooner".

Steps, twice on six nodes with default settings:
1. Load 5,000 events, and put a lookup table of 500 rows.
2. Pause (SIGSTOP) one node that is not a voter in the first scenario, and two of the three voters in the second. Every
   partition keeps a running replica. With --control no node is paused.
3. On a healthy node, run a count by a stored property and a count by a column of the table. Their `timeout` is 10 s in
   the first scenario, and 30 s in the second.

Got: the count by the stored property is answered within a second. The count by the table's column gets 504 `timeout` in
both scenarios. With a longer timeout it takes 11.4 s in the first, and from 52 s to over 60 s in the second.
Expected: both counts are answered.

Cause: each node fetches a lookup table on its first use, and again after 15 idle minutes or a new `table put`, through
an export (crates/cluster/src/query/tables.rs:136). `PageReader::read_page` (crates/cluster/src/export.rs:201) asks one
replica at a time, without the 300 ms failover of scans. It waits until the catalog declares that node down, which
needs a quorum, or else until the call fails (its timeout is 120 s).
The waiting nodes answer probes, and the other replicas of their partitions wait for the same node,
so no failover or hedge of the scan helps.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT = 5000
CAMPAIGN_COUNT = 500


def run_timed_count(cluster, index, property_name, timeout_seconds):
    start_time = time.monotonic()
    query = {"type": "count", "breakdown": [property_name], "timeout": f"{timeout_seconds}s"}
    status, reply = cluster.query("ads", query, index=index, timeout=timeout_seconds + 30)
    print(f"breakdown by {property_name}: status {status} after {time.monotonic() - start_time:.1f} s")
    return status, reply


def load_dataset(cluster):
    event_rows = [f"{user_id},2026-11-01T00:00:00Z,click,c{user_id % CAMPAIGN_COUNT}" for user_id in range(EVENT_COUNT)]
    table_rows = [f"c{index},a{index % 3}" for index in range(CAMPAIGN_COUNT)]
    event_path = cluster.write_file("events.csv", "\n".join(["user_id,timestamp,event_type,campaign", *event_rows]))
    table_path = cluster.write_file("campaigns.csv", "\n".join(["campaign,advertiser", *table_rows]))
    for arguments in (
        ["load", "ads", event_path],
        ["table", "put", "ads", "campaigns", table_path, "--key", "campaign"],
    ):
        process = cluster.run_command(*arguments)
        assert process.returncode == 0, process.stderr


def run_scenario(pauses_voters, timeout_seconds):
    """Return a description of the failure of the query with the lookup table, or None."""
    with Cluster(node_count=6, thread_count=1) as cluster:
        load_dataset(cluster)
        nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
        voter_indexes, other_indexes = (
            [cluster.urls.index(node["url"].rstrip("/")) for node in nodes if node["voter"] == is_voter]
            for is_voter in (True, False)
        )
        assert len(voter_indexes) == 3, nodes
        paused_indexes = [] if IS_CONTROL else voter_indexes[1:] if pauses_voters else other_indexes[:1]
        time.sleep(2)
        for index in paused_indexes:
            cluster.signal_node(index, signal.SIGSTOP)
        with ThreadPoolExecutor(2) as executor:
            (stored_status, stored_reply), (status, reply) = executor.map(
                lambda property_name: run_timed_count(cluster, voter_indexes[0], property_name, timeout_seconds),
                ["campaign", "campaigns.advertiser"],
            )
        assert stored_status == 200, stored_reply
        if status != 200 or sum(row["events"] for row in reply["rows"]) != EVENT_COUNT:
            return f"with nodes {paused_indexes} paused, node {voter_indexes[0]} returned {status} {reply}"


def case():
    failures = [
        run_scenario(pauses_voters=False, timeout_seconds=10),
        run_scenario(pauses_voters=True, timeout_seconds=30),
    ]
    check(not any(failures), "; ".join(filter(None, failures)))


run_case(case)
