"""A node that was paused while a dataset was dropped and re-created answers valid requests with 404.

Steps, 12 times on four nodes:
1. Pause a node that is not the leader for under a second.
2. Meanwhile drop and re-create the dataset through the leader. Then send the paused node a query, a table and a load.
With --control, the dataset is not dropped.

Got: 404 "dataset id N does not exist" for a dataset that exists. Clients do not retry a 404. A live batch gets a retryable 503.
Expected: 200, or 503.

Cause: `begin_load_of_input` (crates/cluster/src/load/mod.rs), `begin_table_load` (crates/cluster/src/tables.rs) and the restart in
`execute_with_restarts` (crates/cluster/src/query/mod.rs) keep the id from the node's stale state, and pass on its `not_found`.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case

DATASET_PATH = "/v1/datasets/ads"
DEFINITION = {"properties": {"campaign": "string"}}
REQUESTS = [
    ("POST", f"{DATASET_PATH}/query", {"type": "count"}),
    ("POST", f"{DATASET_PATH}/loads", None),
    ("PUT", f"{DATASET_PATH}/tables/campaigns?key=campaign", "campaign,advertiser\nspring,acme\n"),
]


def case():
    with Cluster(4, thread_count=1) as cluster, ThreadPoolExecutor(len(REQUESTS)) as executor:
        nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
        leader_index = next(cluster.urls.index(node["url"]) for node in nodes if node["leader"])
        failures = []
        for attempt in range(12):
            index = (leader_index + 1 + attempt % 3) % 4
            assert cluster.request("PUT", DATASET_PATH, DEFINITION, index=index)[0] == 200
            time.sleep(0.3)
            cluster.signal_node(index, signal.SIGSTOP)
            if not IS_CONTROL:
                assert cluster.request("DELETE", DATASET_PATH, index=leader_index)[0] == 200
            assert cluster.request("PUT", DATASET_PATH, DEFINITION, index=leader_index)[0] == 200
            futures = [
                executor.submit(cluster.request, *request, {"Content-Type": "text/csv"}, index) for request in REQUESTS
            ]
            time.sleep(0.2)
            cluster.signal_node(index, signal.SIGCONT)
            failures += [
                (request[1], future.result()) for request, future in zip(REQUESTS, futures) if future.result()[0] == 404
            ]
        check(not failures, f"{len(failures)} of 36 valid requests got 404, such as {failures[:2]}")


run_case(case)
