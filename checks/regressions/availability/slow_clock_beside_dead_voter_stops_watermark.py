"""Beside one dead node, one clock that is behind stops the watermark and `complete_until` on every node.

Steps, on three nodes: the wall clock of node 2 is one hour behind. Kill node 1. After 80 s, commit a current event and
query node 0, whose clock is right. With --control, every clock is right.

Got: the event is counted, but `watermark` and `complete_until` are still those of the moment at which node 1 died, and
`lag_seconds` is 80 and grows to 3,600. Finished periods are marked `open`, and the lag alert fires without any lag.
Expected: a wrong clock, on top of any crashes, makes only that node's `lag_seconds` wrong, and `complete_until` is off by
at most a minute (docs/guarantees.md, Fault model).

Cause: `read_majority_clock` (crates/catalog/src/leader/epochs.rs:45) sorts a silent voter below every clock, so the result
is the lower of the two others. The leader's monotonic time since the last watermark could tell which one is right.

Needs: libfaketime (Debian package `faketime`).
"""

import time

from manual_cluster import ManualCluster
from wall_clock import WallClock, parse_time

from harness import IS_CONTROL, check, run_case

CLOCK_OFFSET_SECONDS = 0 if IS_CONTROL else -3600
OUTAGE_SECONDS = 80
MAX_ERROR_SECONDS = 65


def case():
    with ManualCluster(3) as cluster:
        clock = WallClock(cluster.directory, CLOCK_OFFSET_SECONDS)
        for index in range(3):
            cluster.start_node(index, clock.environment if index == 2 else None)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [("ana", time.time() - 1, "click")])
        cluster.kill_nodes(1)
        time.sleep(OUTAGE_SECONDS)
        sequence = cluster.send_rows("ads", [("bo", time.time() - 1, "click")])
        status, answer = cluster.query("ads", {"type": "count", "min_snapshot": sequence})
        assert status == 200, answer
        error_seconds = time.time() - parse_time(answer["complete_until"])
        check(
            error_seconds < MAX_ERROR_SECONDS and answer["lag_seconds"] < MAX_ERROR_SECONDS,
            f"on a node with a right clock, complete_until is {error_seconds:.0f} s behind and lag_seconds is {answer['lag_seconds']:.0f}",
        )


run_case(case)
