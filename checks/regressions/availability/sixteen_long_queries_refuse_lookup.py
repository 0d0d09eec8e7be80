"""Sixteen long queries fill the admission window, so a lookup in another dataset gets 429.

Steps: one node. Load ten million events, and a second dataset of one event. Start sixteen funnels that each need seconds of CPU
time. While they run, request a `timeline` of the second dataset. `--control` starts fifteen.

Got: 429 after 8 s.

Expected: an answer, since short lookups are served before long scans (docs/balancing.md).

Cause: `AdmissionQueue` (crates/cluster/src/query/admission_queue.rs) starts a query only when one of sixteen has finished, whatever
its cost.
"""

import threading
import time

from long_funnels import FUNNEL, count_running_queries, load_datasets

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

FUNNEL_COUNT = 15 if IS_CONTROL else 16


def case() -> None:
    with Cluster(1, node_options=["--memory-limit", "4GB"], thread_count=1) as cluster:
        load_datasets(cluster)
        for _ in range(FUNNEL_COUNT):
            threading.Thread(target=cluster.query, args=("ads", FUNNEL), kwargs={"timeout": 120}, daemon=True).start()
        wait_until(lambda: count_running_queries(cluster) >= FUNNEL_COUNT, 10, "the funnels to start")
        time.sleep(1)
        status, response = cluster.query("small", {"type": "timeline", "user_id": 7})
        running_count = count_running_queries(cluster)
        assert running_count >= FUNNEL_COUNT, f"only {running_count} funnels outlasted the lookup"
        check(status == 200, f"beside {running_count} funnels, the lookup got {status}: {response}")


run_case(case)
