"""A node that was down while other disks were cleaned up refuses every batch for 15 s after it reports that it is ready.

Steps, on three nodes: fill the disks of nodes 0 and 1 until batches get 429. Stop node 2. Free the space, and commit a batch.
Start node 2, wait until it is ready, and send it batches. With --control, node 2 stops after the space is freed.

Got: 429 "the disk of ... has ... free bytes" for about 15 s, with figures from before the clean-up. Every disk is almost empty.
Expected: 200. docs/operations.md gives that 429 only "if most replicas of a partition are full".

Cause: `exchange_reports` (crates/cluster/src/space/full_partitions.rs) gives each report in the file `full-nodes` a new
lifetime, whatever its age. A node withdraws its report once, so a peer that is down then never learns of it.
"""

import shutil
import time

from tmpfs_cluster import TmpfsCluster

from harness import IS_CONTROL, check, run_case, wait_until

FREE_BYTES = 30 << 20


def send_batch(cluster, index):
    body = "user_id,timestamp,event_type\nana,1790000000,click\n"
    return cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"}, index=index)


def case():
    with TmpfsCluster(3, disk_mebibytes=160, thread_count=1) as cluster:
        for index in range(3):
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy(range(3))
        cluster.create_dataset("ads")
        paths = [cluster.get_data_directory(index) / "other-file" for index in (0, 1)]
        for path in paths:
            path.write_bytes(bytes(shutil.disk_usage(path.parent).free - FREE_BYTES))
        wait_until(lambda: send_batch(cluster, 2)[0] == 429, 30, "a refused batch")
        time.sleep(5)
        if not IS_CONTROL:
            cluster.kill_nodes(2)
        for path in paths:
            path.unlink()
        wait_until(lambda: send_batch(cluster, 0)[0] == 200, 30, "an accepted batch")
        time.sleep(5)
        if IS_CONTROL:
            cluster.kill_nodes(2)
        cluster.start_node(2)
        wait_until(lambda: cluster.request("GET", "/v1/ready", index=2)[0] == 200, 30, "node 2 to be ready")
        start_time, refusals = time.monotonic(), []
        while (response := send_batch(cluster, 2))[0] == 429 and len(refusals) < 120:
            refusals.append(response[1])
            time.sleep(0.5)
        seconds = time.monotonic() - start_time
        check(len(refusals) < 6, f"the ready node refused batches for {seconds:.0f} s: {refusals[-1:]}")


run_case(case)
