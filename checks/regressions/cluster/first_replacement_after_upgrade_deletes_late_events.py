"""The first replacement after an upgrade deletes live events that were acknowledged after its command had started.

Steps: 0.3.0 loads 12 million events without ids, half with a decimal. After the upgrade, the node has one core. The first load is
`load --replace-from --replace-to`. From 0.3 s after its start, the feed sends late events of that day.
Got: every batch and the load succeed, and the late events of the first seconds are deleted.
Expected: all are kept. "A load begins when its command starts", and "events that are first committed after the load began are
kept, such as late ones of the live feed" (docs/deletion.md, Replacing a time range).
Cause: `begin_load` in crates/server/src/http/loads.rs calls `finalize_precision`, which scans the whole dataset, before it fixes
the replaced snapshot.
Control: a plain load has run the scan before the replacement.
Needs: the release in USERSEQ_RELEASED_BIN.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

HEADER = "user_id,timestamp,event_type,event_id,cost\n"
EVENT_COUNT = 12_000_000
LATE_EVENT_COUNT = 20


def case() -> None:
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        history_path = cluster.write_file("history.csv", HEADER)
        with history_path.open("a") as file:
            for index in range(EVENT_COUNT):
                day, cost = (1, "1.5") if random.random() < 0.5 else (9, "")
                file.write(f"{index % 3_000_000},2026-11-0{day},click{index % 29},,{cost}\n")
        cluster.run_command("load", "ads", history_path).check_returncode()
        cluster.stop()
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
        cluster.binary_path = get_binary_path()
        cluster.start()

        path = cluster.write_file("monday.csv", f"{HEADER}1,2026-11-30T10:00:00Z,click,corrected,2.5\n")
        if IS_CONTROL:
            cluster.run_command("load", "ads", path).check_returncode()
        options = ["--replace-from", "2026-11-30", "--replace-to", "2026-12-01", "--yes"]
        with ThreadPoolExecutor() as executor:
            load = executor.submit(cluster.run_command, "load", "ads", path, *options)
            time.sleep(0.3)
            for index in range(LATE_EVENT_COUNT):
                body = f"{HEADER}{index},2026-11-30T11:00:00Z,purchase,late-{index},9.5\n"
                status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
                assert status == 200, reply
                time.sleep(0.05)
            load.result().check_returncode()
        query = {"type": "count", "events": {"event": "purchase"}, "min_snapshot": reply["sequence"]}
        event_count = sum(row["events"] for row in cluster.query("ads", query)[1]["rows"])
        check(event_count == LATE_EVENT_COUNT, f"expected {LATE_EVENT_COUNT} acknowledged purchases, got {event_count}")


run_case(case)
