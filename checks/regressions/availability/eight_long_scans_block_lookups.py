"""Eight long scans take every scan slot of a node, so a lookup in another dataset times out.

Promises: short lookups are served before long scans. docs/balancing.md admits the limit.
Steps: one node. Load ten million events of 100,000 users, and a second dataset of one event. Start eight funnels that each need
    seconds of CPU time. While all are running, request a `timeline` of the second dataset with `"timeout": "3s"`.
Got: 504.
Expected: an answer, as beside seven such funnels (`--control`), or a 429 for one of the funnels.
Cause: `acquire_slot` (crates/cluster/src/query/scan_slots.rs) has `MAX_RUNNING_SCANS` = 8 permits in arrival order. The priority
    of short scans applies only in the thread pool, after a slot is taken.
"""

import threading
import time

from long_funnels import FUNNEL, count_running_queries, load_datasets

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

SCAN_COUNT = 7 if IS_CONTROL else 8


def case():
    with Cluster(1, node_options=["--memory-limit", "4GB"], thread_count=1) as cluster:
        load_datasets(cluster)
        for _ in range(SCAN_COUNT):
            threading.Thread(target=cluster.query, args=("ads", FUNNEL), kwargs={"timeout": 120}, daemon=True).start()
        wait_until(lambda: count_running_queries(cluster) >= 7, 10, "seven running funnels")
        time.sleep(1)
        status, response = cluster.query("small", {"type": "timeline", "user_id": 7, "timeout": "3s"})
        running_count = count_running_queries(cluster)
        assert running_count >= 7, f"only {running_count} funnels outlasted the lookup; raise EVENT_COUNT"
        check(status == 200, f"beside {running_count} funnels, the lookup got {status}: {response}")


run_case(case)
