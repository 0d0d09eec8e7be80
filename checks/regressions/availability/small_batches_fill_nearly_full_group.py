"""Nearly full replicas apply small batches of many datasets, cannot flush them, and go out of service, so every query fails.

Needs permission to mount a tmpfs.

Steps, on six nodes with 150 datasets: other files leave 4 MiB on the replicas of one partition. At once, send one batch of 100
events to each dataset. Query for 45 seconds. With --control, no batch is sent. A restart of the entry node only widens the
interval in which batches are still accepted.

Got: those replicas go out of service with "No space left on device", and queries fail with `partition_unavailable`.
Expected: "queries continue" (docs/operations.md, Failures).

Cause: below 16 MiB, a replica applied a step if the bytes of its runs and a margin of 2 MiB were free. Each store's flush
takes at least one block for its run and one for its manifest.
"""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from tmpfs_cluster import TmpfsCluster

from harness import IS_CONTROL, check, run_case, wait_until

DATASET_NAMES = [f"ads{number}" for number in range(150)]
FREE_BYTES, OBSERVATION_SECONDS = 4 << 20, 45
BODY = "user_id,timestamp,event_type\n" + "".join(f"u{number},1790000000,click\n" for number in range(100))


def fill_disks(paths, free_bytes):
    for path in paths:
        with path.open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(path).free - free_bytes)


def check_queries():
    """Return False if too few batches were accepted."""
    with TmpfsCluster(6, disk_mebibytes=120, node_options=["--flush-interval", "10s"], thread_count=1) as cluster:
        for index in range(6):
            cluster.start_node(index)
        cluster.initialize(6)
        cluster.wait_until_healthy(range(6))
        for dataset_name in DATASET_NAMES:
            cluster.create_dataset(dataset_name)
        sequence = cluster.send_rows("ads0", [("ana", 1790000000, "view")])
        assert cluster.query("ads0", {"type": "count", "min_snapshot": sequence})[0] == 200
        time.sleep(15)
        urls = cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"][0]["replicas"]
        replicas = [cluster.urls.index(url.rstrip("/")) for url in urls]
        voter_urls = [
            node["url"].rstrip("/") for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if node["voter"]
        ]
        entry_index = min(set(range(6)) - set(replicas), key=lambda index: cluster.urls[index] in voter_urls)

        def send_batch(dataset_name):
            path = f"/v1/datasets/{dataset_name}/events"
            return cluster.request("POST", path, BODY, {"Content-Type": "text/csv"}, index=entry_index)[0]

        # The entry node misses the first shortage reports, so it accepts batches until the next ones.
        cluster.kill_nodes(entry_index)
        fill_disks([cluster.get_data_directory(index) / "other-file" for index in replicas], FREE_BYTES)
        time.sleep(2.2)
        cluster.start_node(entry_index)
        wait_until(lambda: cluster.request("GET", "/v1/ready", index=entry_index)[0] == 200, 30, "the entry node")
        with ThreadPoolExecutor(50) as executor:
            accepted_count = list(executor.map(send_batch, [] if IS_CONTROL else DATASET_NAMES)).count(200)
        print(f"{accepted_count} batches were accepted")
        if accepted_count < 80 and not IS_CONTROL:
            return False
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            status, reply = cluster.query("ads0", {"type": "count"}, index=entry_index)
            readiness = [cluster.request("GET", "/v1/ready", index=index)[1] for index in replicas]
            check(status == 200, f"a count got {status} {reply}; the replicas report {readiness}")
            time.sleep(1)
        return True


def case():
    assert any(check_queries() for _ in range(6)), "every attempt was inconclusive"


run_case(case)
