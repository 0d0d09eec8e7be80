"""After a load, `remove-node` waits until the flush timer of every store in the cluster has expired.

Steps: seven nodes with `--flush-interval 10m`, a dataset with one live batch, and an idle one. Load a file into a third dataset
once a second, and remove a node. With --control, nothing is loaded.

Got: the node moves its partitions within seconds, and stays for up to 15 minutes. With the default interval, each removal takes
about a minute, and an election starts that wait again.

Expected: the node is removed soon after the loads that were open have been committed (docs/operations.md, Shrinking).

Cause: a leaving node stays until the log floor has passed those loads (crates/catalog/src/leader/retirement.rs). The floor needs
the stores of all datasets, and only those of the loaded one were flushed early.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case

NODE_COUNT, TIMEOUT_SECONDS = 7, 60


def case():
    with ManualCluster(NODE_COUNT, node_options=["--flush-interval", "10m"], thread_count=1) as cluster:
        for index in range(NODE_COUNT):
            cluster.start_node(index)
        cluster.initialize(NODE_COUNT)
        cluster.wait_until_healthy(range(NODE_COUNT))
        for name in ("live", "idle"):
            cluster.create_dataset(name)
        cluster.send_rows("live", [(f"u{number}", 1790000000, "click") for number in range(1000)])
        stop_event = threading.Event()

        def load_file():
            rows = "".join(f"u{number},{time.time():.3f},click\n" for number in range(1000))
            path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
            if not IS_CONTROL:
                result = cluster.run_command("load", "loaded", path)
                assert result.returncode == 0, result.stderr

        def repeat_loads():
            while not stop_event.wait(1):
                load_file()

        load_file()
        with ThreadPoolExecutor() as executor:
            loads, start_time, status = executor.submit(repeat_loads), time.monotonic(), None
            try:
                while status != 200 and time.monotonic() - start_time < TIMEOUT_SECONDS:
                    status, _ = cluster.request("POST", "/v1/cluster/remove-node", {"node": cluster.urls[-1]})
            finally:
                stop_event.set()
            loads.result()
        print(f"status {status} after {time.monotonic() - start_time:.1f} s")
        nodes = [(node["state"], node["partition_count"]) for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]]
        check(status == 200, f"the node is not removed; (state, partition_count) of the nodes: {nodes}")


run_case(case)
