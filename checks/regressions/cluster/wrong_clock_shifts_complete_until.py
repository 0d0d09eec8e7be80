"""One wrong clock shifts `complete_until` by up to a minute.

Steps: three nodes; the clock of node 2 is a day ahead (right with --control). Through each node, send a batch and a load with
one event of ten minutes ago and one that is 45 s in the future.

Expected: docs/queries.md: an event in the future does not advance `complete_until`.

Cause: a node clamped its own clock to a minute after the watermark, to decide which events are in the future.

Needs: libfaketime (Debian package `faketime`).
"""

import time

from manual_cluster import ManualCluster
from wall_clock import WallClock, parse_time

from harness import IS_CONTROL, check, run_case


def case():
    with ManualCluster(3) as cluster:
        clock = WallClock(cluster.directory, 0 if IS_CONTROL else 86400)
        for index in range(3):
            cluster.start_node(index, clock.environment if index == 2 else None)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads")
        for index in range(3):
            rows = [(f"u{index}", int(time.time()) + offset, "click") for offset in (-600, 45)]
            body = "user_id,timestamp,event_type\n" + "".join(f"{user},{seconds},view\n" for user, seconds, _ in rows)
            process = cluster.run_command(
                "load", "ads", cluster.write_file("a.csv", body), "--url", cluster.urls[index]
            )
            assert process.returncode == 0, process.stderr
            sequence = cluster.send_rows("ads", rows, index=index)
            status, answer = cluster.query("ads", {"type": "count", "min_snapshot": sequence})
            assert status == 200, answer
            age_seconds = time.time() - parse_time(answer["complete_until"])
            check(age_seconds > 590, f"after writes through node {index}, complete_until is {age_seconds:.0f} s old")


run_case(case)
