"""One node with a wrong clock answers queries with relative times for the wrong range.

Promises: docs/guarantees.md, Fault model: one wrong clock among three nodes affects only that node's
`lag_seconds`, and `complete_until` by a minute; relative times.

Steps:
1. Start three nodes, and restart one with a wall clock that is two days behind. A preloaded library shifts the clock
   of that process alone; it needs `cc`. With --control the shift is 0.
2. Write 10 events that are one hour old, and 1 event that is 49 hours old.
3. Ask each node for `{"type": "count", "from": "now-12h", "to": "now"}`.

Got: the node with the wrong clock returns 200 with 1 event, the old one. The other nodes return 10. All three answers
have the same snapshot, a correct watermark and no warning. `today`, `this_week` and `this_month` shift in the same way.
Expected: 10 events on every node, or an error or a warning on the node with the wrong clock.

Cause: `parse_query` (crates/cluster/src/query/mod.rs:161) takes `now` from the local wall clock. The times of commits
go through `CatalogState::correct_wall_time`, which bounds them by the voters' clocks, but that of a query does not.
"""

import os
import subprocess
from datetime import UTC, datetime, timedelta

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

CLOCK_OFFSET_SECONDS = 0 if IS_CONTROL else -2 * 86400
SHIFTED_NODE_INDEX = 2
RECENT_EVENT_COUNT = 10
CLOCK_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, clock_id, time);
    if (status == 0 && clock_id == CLOCK_REALTIME) time->tv_sec += OFFSET_SECONDS;
    return status;
}
"""


def restart_with_shifted_clock(cluster, index):
    source_path, library_path = cluster.write_file("clock.c", CLOCK_LIBRARY_SOURCE), cluster.directory / "clock.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", f"-DOFFSET_SECONDS={CLOCK_OFFSET_SECONDS}", "-o", library_path, source_path],
        check=True,
    )
    cluster.kill_nodes(index)
    environment = {**os.environ, "LD_PRELOAD": str(library_path)}
    cluster.pids[index] = cluster.spawn_process(cluster.nodes[index]["argv"], env=environment).pid
    wait_until(lambda: cluster.request("GET", "/v1/ready", index=index)[0] == 200, 60, f"node {index} to be ready")


def case():
    with Cluster(node_count=3) as cluster:
        restart_with_shifted_clock(cluster, SHIFTED_NODE_INDEX)
        wait_until(lambda: cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200, 60, "the dataset")
        now = datetime.now(UTC)
        rows = [
            f"{user_id},{(now - timedelta(hours=age_hours)).isoformat()},click"
            for user_id, age_hours in enumerate([1] * RECENT_EVENT_COUNT + [49])
        ]
        status, reply = cluster.request(
            "POST",
            "/v1/datasets/ads/events",
            "\n".join(["user_id,timestamp,event_type", *rows]),
            {"Content-Type": "text/csv"},
        )
        assert status == 200, reply
        query = {"type": "count", "from": "now-12h", "to": "now", "min_snapshot": reply["sequence"]}
        replies = [cluster.query("ads", query, index=index) for index in range(3)]
        for index, (status, answer) in enumerate(replies):
            if (
                index == SHIFTED_NODE_INDEX
                and not IS_CONTROL
                and (status >= 500 or status == 200 and answer["warnings"])
            ):
                continue
            assert status == 200, answer
            print(
                f"node {index}:",
                {name: answer[name] for name in ("rows", "snapshot", "watermark", "lag_seconds", "warnings")},
            )
            event_count = answer["rows"][0]["events"]
            check(
                event_count == RECENT_EVENT_COUNT,
                f"node {index} counts {event_count} events in the last 12 hours, expected {RECENT_EVENT_COUNT}",
            )


run_case(case)
