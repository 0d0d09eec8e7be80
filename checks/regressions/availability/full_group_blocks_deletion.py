"""With the disks of one replica group nearly full, a deletion never takes effect, so it cannot free space.

Needs permission to mount a tmpfs.

Steps: six nodes, each on a tmpfs. Commit 10,000 events, and fill the disks of the three replicas of one partition with another
file until 30 MiB are free. Commit 2,000 more events, which the other nodes store in the log. Delete all events.
With --control, the disks are as full, but the second batch is left out.

Expected: the deletion becomes visible. docs/operations.md, on a nearly full disk: "A deletion still frees space", and the remedy
is "Free space, delete events, or add nodes".

Got: the batch and the deletion are acknowledged, and neither is visible after 130 s.

Cause: a batch needs room only on the holders of its segment, not on its replicas. `Follower::read_step`
(crates/cluster/src/replica/follower.rs) refuses it below 32 MiB of free space, and the deletion follows it in the log.
"""

import shutil
import subprocess
import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case

FREE_BYTES = 30 << 20
TIMEOUT_SECONDS = 130


class TmpfsCluster(ManualCluster):
    def start(self):
        super().start()
        self.mount_points = []
        for path in map(self.get_data_directory, range(self.node_count)):
            path.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "tmpfs", path], check=True)
            self.mount_points.append(path)

    def stop(self):
        super().stop()
        for path in self.mount_points:
            subprocess.run(["umount", path], check=True)


def case():
    with TmpfsCluster(6, thread_count=1) as cluster:
        for index in range(6):
            cluster.start_node(index)
        cluster.initialize(6)
        cluster.wait_until_healthy(range(6))
        cluster.create_dataset("ads")
        sequence = cluster.send_rows("ads", [(f"u{number}", 1790000000, "click") for number in range(10000)])
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence})[0] == 200
        time.sleep(1)
        for url in cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"][0]["replicas"]:
            path = cluster.get_data_directory(cluster.urls.index(url.rstrip("/")))
            (path / "other-file").write_bytes(bytes(shutil.disk_usage(path).free - FREE_BYTES))
        time.sleep(3)
        if not IS_CONTROL:
            cluster.send_rows("ads", [(f"u{number}", 1790000001, "view") for number in range(2000)])
        time.sleep(2)
        status, reply = cluster.request("POST", "/v1/datasets/ads/deletions", {"before": "2027-01-01T00:00:00Z"})
        assert status == 200, reply
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (snapshot := cluster.request("GET", "/v1/cluster/snapshot")[1])["snapshot"] < reply["sequence"]:
            check(time.monotonic() < deadline, f"the deletion {reply} is not visible: {snapshot}")
            time.sleep(1)


run_case(case)
