"""One clock that is behind, during one restart of another node, stops the time to live for as long as its error.

Steps, on three nodes:
  1. Set a time to live of 60 s. An expiry commits every 2 s.
  2. The wall clock of node 2 jumps back by 30 days. Restart a follower among the other two, with 5 s of downtime.
  3. Correct the clock. All three nodes are up and all clocks are right from here on.
  4. Write 100 events that are one hour old, and wait for 20 s, which is ten expiry intervals.
With --control, the clock does not jump.

Got: all 100 events stay visible. `GET D/deletions` shows that the cutoff went back by 30 days and now advances by 4 s
per expiry, so nothing expires for the next 30 days. After a clock that was reset to 1970, nothing expires for decades.
Expected: "one wrong clock among three has no effect", and an event is visible at most one interval past its time to live.

Cause: while one voter is silent, `read_majority_clock` (crates/catalog/src/leader/epochs.rs:45) returns the lower of the
other two clocks. `ExpireEvents::apply` (crates/catalog/src/state/deletions.rs:311) stores the resulting cutoff in
`last_expiry` although it is lower than the previous one, and `find_due_cutoff` (deletions.rs:83) limits every later cutoff
to that value plus two intervals.

Needs: libfaketime (Debian package `faketime`).
"""

import time

from manual_cluster import ManualCluster
from wall_clock import WallClock, parse_time

from harness import IS_CONTROL, check, run_case, wait_until

CLOCK_OFFSET_SECONDS = 0 if IS_CONTROL else -30 * 86400
SHIFTED_NODE_INDEX = 2
EVENT_COUNT = 100


def get_last_cutoff(cluster):
    status, body = cluster.request("GET", "/v1/datasets/ads/deletions")
    return (
        status == 200
        and body["deletions"]
        and max(body["deletions"], key=lambda deletion: deletion["sequence"])["before"]
    )


def case():
    with ManualCluster(3) as cluster:
        clock = WallClock(cluster.directory)
        for index in range(3):
            cluster.start_node(index, clock.environment if index == SHIFTED_NODE_INDEX else None)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads")
        assert cluster.request("PUT", "/v1/datasets/ads/time-to-live", {"time_to_live": "60s"})[0] == 200
        wait_until(lambda: get_last_cutoff(cluster), 30, "the first expiry")

        clock.set_offset(CLOCK_OFFSET_SECONDS)
        leader_url = next(node["url"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if node["leader"])
        follower_index = next(index for index in (0, 1) if cluster.urls[index] != leader_url.rstrip("/"))
        cluster.kill_nodes(follower_index)
        time.sleep(5)
        cluster.start_node(follower_index)
        clock.set_offset(0)
        cluster.wait_until_healthy([0, 1, 2])

        sequence = cluster.send_rows(
            "ads", [(f"user-{index}", time.time() - 3600, "click") for index in range(EVENT_COUNT)]
        )
        time.sleep(20)
        status, answer = cluster.query("ads", {"type": "count", "min_snapshot": sequence})
        assert status == 200, answer
        visible_count, cutoff = sum(row["events"] for row in answer["rows"]), get_last_cutoff(cluster)
        check(
            visible_count == 0,
            f"{visible_count} events that are one hour old are visible under a time to live of 60 s; "
            f"the last cutoff, {cutoff}, is {(time.time() - parse_time(cutoff)) / 86400:.2f} days old",
        )


run_case(case)
