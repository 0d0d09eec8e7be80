"""One clock that is ahead at `cluster init` puts the watermark of every node in the future.

Steps, on three nodes:
  1. The wall clock of node 0 is 30 days ahead. Run `cluster init` on it, for three nodes.
  2. Correct the clock, and restart node 0. All clocks are right from here on.
  3. Write one current event and one that is dated 20 days ahead. Query node 1, whose clock was always right.
With --override, the cluster is founded with right clocks. The clock of node 0 is then ahead while the other two are down,
and `cluster override-quorum` makes it the only voter for a moment. With --control, no clock is wrong.

Got: `watermark` is 30 days ahead on every node and does not move. So it claims commits that the snapshot lacks,
`lag_seconds` stays 0 during any stall (which also disables the lag alert), and `complete_until` is 20 days ahead, so that
no period is marked `open`. Only the passing of the 30 days ends it.
Expected: one wrong clock among three affects only that node's `lag_seconds`, and `complete_until` by up to a minute.

Cause: the founder is the only voter until the others are promoted, and `close_epochs`
(crates/catalog/src/leader/epochs.rs:26) takes its clock alone for the majority's, although `initial_node_count` is 3.
`CloseEpoch::apply` (crates/catalog/src/state/epochs.rs:109) never lowers the watermark, and `correct_wall_time`
(crates/catalog/src/state/completeness.rs:66) raises every right clock to it.

Needs: libfaketime (Debian package `faketime`).
"""

import sys
import time

from manual_cluster import ManualCluster
from wall_clock import WallClock, parse_time

from harness import IS_CONTROL, check, run_case

CLOCK_OFFSET_SECONDS = 0 if IS_CONTROL else 30 * 86400
USES_OVERRIDE = "--override" in sys.argv
TOLERANCE_SECONDS = 120


def case():
    with ManualCluster(3) as cluster:
        clock = WallClock(cluster.directory, 0 if USES_OVERRIDE else CLOCK_OFFSET_SECONDS)
        for index in range(3):
            cluster.start_node(index, clock.environment if index == 0 else None)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        if USES_OVERRIDE:
            cluster.kill_nodes(1, 2)
            clock.set_offset(CLOCK_OFFSET_SECONDS)
            result = cluster.run_command("cluster", "override-quorum", "--accept-data-loss", "--url", cluster.urls[0])
            assert result.returncode == 0, result.stderr
            cluster.start_node(1)
            cluster.start_node(2)
            cluster.wait_until_healthy([0, 1, 2])
        cluster.kill_nodes(0)
        cluster.start_node(0)
        cluster.wait_until_healthy([0, 1, 2])

        cluster.create_dataset("ads", index=1)
        now = time.time()
        sequence = cluster.send_rows("ads", [("ana", now - 1, "click"), ("bo", now + 20 * 86400, "click")], index=1)
        status, answer = cluster.query("ads", {"type": "count", "min_snapshot": sequence}, index=1)
        assert status == 200, answer
        leads = {
            field: parse_time(answer[field]) - time.time() for field in ("watermark", "complete_until") if answer[field]
        }
        check(
            max(leads.values()) < TOLERANCE_SECONDS,
            "with three right clocks, "
            + ", ".join(f"{field} is {lead / 86400:.2f} days ahead" for field, lead in leads.items())
            + f", and lag_seconds is {answer['lag_seconds']}",
        )


run_case(case)
