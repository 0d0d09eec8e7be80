"""One clock that is ahead at a plain `cluster init` still puts the watermark of every node in the future.

Steps, on three running nodes that name each other in `--join`:
1. The wall clock of node 0 is 30 days ahead. Found the cluster on it with `node_count` 1, as `cluster init` does
   without `--nodes` (3 with --control), and pause the other two nodes for 3 s.
2. Restart node 0 with a right clock, write one event, and query node 1.

Got: `watermark` is 30 days ahead on every node, and `lag_seconds` is 0 during any stall. Token expiry now uses at least
the watermark, so a secured cluster would also take every token and link of up to 30 days for expired.
Expected: docs/guarantees.md: one wrong clock among three nodes affects only that node's `lag_seconds`.

Cause: `--nodes` defaults to 1, so `read_median_clock` (crates/catalog/src/leader/epochs.rs) takes the founder's clock
alone, although `cluster init` has just had an answer from both other nodes. It is a race between the first epoch
and their registration, which also shows without a pause on a busy machine.

Needs: libfaketime (Debian package `faketime`).
"""

import signal
import time

from manual_cluster import ManualCluster
from wall_clock import WallClock, parse_time

from harness import IS_CONTROL, check, run_case

ATTEMPT_COUNT = 2


def check_new_cluster():
    with ManualCluster(3) as cluster:
        clock = WallClock(cluster.directory, 30 * 86400)
        for index in range(3):
            cluster.start_node(index, clock.environment if index == 0 else None)
        cluster.initialize(3 if IS_CONTROL else 1)
        for index in (1, 2):
            cluster.signal_node(index, signal.SIGSTOP)
        time.sleep(3)
        for index in (1, 2):
            cluster.signal_node(index, signal.SIGCONT)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.kill_nodes(0)
        cluster.start_node(0)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads", index=1)
        sequence = cluster.send_rows("ads", [("ana", time.time() - 1, "click")], index=1)
        status, answer = cluster.query("ads", {"type": "count", "min_snapshot": sequence}, index=1)
        assert status == 200, answer
        lead_seconds = parse_time(answer["watermark"]) - time.time()
        check(lead_seconds < 120, f"with three right clocks, the watermark is {lead_seconds / 86400:.2f} days ahead")


def case():
    for _ in range(ATTEMPT_COUNT):
        check_new_cluster()


run_case(case)
