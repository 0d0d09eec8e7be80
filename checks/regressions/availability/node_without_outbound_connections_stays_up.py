"""A non-voter that accepts connections but cannot open any stays `up` and holds the log floor.

Steps: six nodes in private namespaces (requires root and nftables). Drop every connection that one non-voter opens; those
that others open to it work. Commit one batch per second for 60 s. `--control` drops its connections in both directions.

Got: the node applies no commit, but it stays `up`, its /v1/ready is 200, and `under_replicated_partitions` is 0. No segment
is truncated. The same holds past the five minutes after which a down node is replaced, so the log grows without a bound
and half of the partitions keep two current copies while the status is clean.
Expected: the node is `down` or its partitions count as under-replicated (docs/operations.md: "`down`: stopped, cut off or
out of service"), or else it follows the log, so that the log is truncated.

Cause: the node's heartbeats are missing, so it is a suspect, but the leader's `CheckLiveness` probe succeeds and clears it
every time (crates/catalog/src/leader/failure_detector.rs:56). `plan_log_floor` (leader/progress.rs) waits for every replica
that `is_lost` does not exclude, and that needs `down_since`.
"""

import re
import tempfile
import time

from history_cluster import NamespaceCluster, enter_namespaces

from harness import IS_CONTROL, check, run_case

BATCH_COUNT = 60


def case():
    with (
        tempfile.TemporaryDirectory(prefix="userseq-repro-") as directory,
        NamespaceCluster(directory, 6, ["--flush-interval", "2s"], thread_count=1) as cluster,
    ):
        voters, leader = cluster.find_nodes("voter"), cluster.find_nodes("leader")[0]
        cut_node = next(node for node in cluster.nodes if node not in voters)
        assert leader.send_request("PUT", "/v1/datasets/ads", {})[0] == 200
        inbound_rules = cluster.build_cut_rules(cluster.nodes, [cut_node]) if IS_CONTROL else []
        cluster.set_rules(cluster.build_cut_rules([cut_node], cluster.nodes) + inbound_rules)
        for batch_index in range(BATCH_COUNT):
            body = "user_id,timestamp,event_type\n" + "".join(
                f"u{number},{1790000000 + batch_index},click\n" for number in range(100)
            )
            status, reply, _ = leader.send_request(
                "POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"}
            )
            assert status in (200, 429, 503), reply
            time.sleep(1)
        report = leader.send_request("GET", "/v1/cluster")[1]
        state = next(entry["state"] for entry in report["nodes"] if entry["url"].rstrip("/").endswith(cut_node.address))
        metrics = leader.send_request("GET", "/metrics", is_raw=True)[1].decode()
        segment_count = int(re.search(r"^userseq_log_segments (\d+)", metrics, re.MULTILINE)[1])
        check(
            state == "down" or report["under_replicated_partitions"] > 0 or segment_count < BATCH_COUNT // 2,
            f"the node is {state} and under_replicated_partitions is 0, but the log retains {segment_count} of {BATCH_COUNT} segments",
        )


enter_namespaces()
run_case(case)
