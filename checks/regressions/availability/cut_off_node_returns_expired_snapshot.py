"""A node that has been cut off for five retentions returns a snapshot that has expired on the other nodes.

Steps, with `--snapshot-retention 2s`: pause node 2, and commit a batch every second for 25 s (8 s with --control, where the
retention is 10 s). Pause the other nodes, resume node 2 and query it. Resume the others, and ask node 0 for that snapshot.

Got: 410 `snapshot_expired`.
Expected: an answer, since a query has just returned the snapshot.

Cause: node 2 must answer without a quorum, and the others cannot keep every snapshot for a node that may never return.
"""

import signal
import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case


def case():
    with ManualCluster(3, node_options=["--snapshot-retention", "10s" if IS_CONTROL else "2s"]) as cluster:
        for index in range(3):
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads")
        query = {"type": "count", "min_snapshot": cluster.send_rows("ads", [("ana", 1790000000, "click")])}
        assert cluster.query("ads", query, index=2)[0] == 200
        cluster.signal_node(2, signal.SIGSTOP)
        # Requests that were sent to node 2 before it was declared down contain no later commit.
        time.sleep(6)
        for number in range(8 if IS_CONTROL else 25):
            cluster.send_rows("ads", [(f"u{number}", 1790000000, "click")])
            time.sleep(1)
        for index in (0, 1):
            cluster.signal_node(index, signal.SIGSTOP)
        cluster.signal_node(2, signal.SIGCONT)
        status, answer = cluster.query("ads", {"type": "count"}, index=2)
        for index in (0, 1):
            cluster.signal_node(index, signal.SIGCONT)
        assert status == 200, answer
        status, reply = cluster.query("ads", {"type": "count", "snapshot": answer["snapshot"]})
        check(status != 410, f"node 2 returned snapshot {answer['snapshot']}, and node 0 answers {reply}")


run_case(case)
