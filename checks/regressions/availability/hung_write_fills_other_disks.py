"""A node whose file writes hang, rather than its syncs, stays `up`, so the healthy nodes' disks fill and every write fails.

Needs `cc` and permission to mount a tmpfs. Takes up to nine minutes.

Steps: as in hung_disk_fills_other_disks.py, but the follower blocks in write(2), as on a frozen file system (`fsfreeze`), a stalled
journal or a lost network mount. With --control, that follower is killed instead.

Expected: writes continue (brief.md: "With one of three replicas lost per partition, loads and queries continue").

Got: the log grows without a bound, and then every batch gets 429. All the time the status shows three nodes `up`.

Cause: `wait_until_disk_hangs` (crates/server/src/hung_disk.rs) needs a sync in progress, and `LocalDisk` (crates/disk/src/local.rs)
counts only syncs. Every job blocks before it reaches its sync.
"""

import os
import shutil
import subprocess
import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case

DURATION_SECONDS = 500
MAX_OUTAGE_SECONDS = 30
LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static void wait_for_disk(void) { while (access(getenv("HUNG_DISK_FLAG_PATH"), F_OK) == 0) usleep(50000); }
ssize_t write(int descriptor, const void *buffer, size_t byte_count) {
    struct stat status;
    if (descriptor > 2 && fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode)) wait_for_disk();
    return syscall(SYS_write, descriptor, buffer, byte_count);
}
"""


class TmpfsCluster(ManualCluster):
    def start(self):
        super().start()
        self.mount_points = []
        for path in map(self.get_data_directory, range(self.node_count)):
            path.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=165m", "tmpfs", path], check=True)
            self.mount_points.append(path)

    def stop(self):
        super().stop()
        for path in self.mount_points:
            subprocess.run(["umount", path], check=True)


def case():
    with TmpfsCluster(3, node_options=["--flush-interval", "15s"], thread_count=1) as cluster:
        library_path, source_path = cluster.directory / "hung_disk.so", cluster.write_file("hung.c", LIBRARY_SOURCE)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        flag_paths = [cluster.directory / f"hung-{index}" for index in range(3)]
        for index, path in enumerate(flag_paths):
            cluster.start_node(index, {**os.environ, "LD_PRELOAD": str(library_path), "HUNG_DISK_FLAG_PATH": str(path)})
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"url": "string"}})[0] == 200
        leader_url = next(node["url"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if node["leader"])
        faulty_index = 1 if leader_url.rstrip("/") == cluster.urls[2] else 2
        if IS_CONTROL:
            cluster.kill_nodes(faulty_index)
        else:
            flag_paths[faulty_index].touch()

        rows = "".join(f"u{number},1790000000,click,{os.urandom(200).hex()}\n" for number in range(1200))
        body = "user_id,timestamp,event_type,url\n" + rows
        start_time = last_commit_time = time.monotonic()
        for second in range(DURATION_SECONDS):
            time.sleep(max(0, start_time + second - time.monotonic()))
            status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
            if status == 200:
                last_commit_time = time.monotonic()
            if second % 10 == 0:
                state = cluster.request("GET", "/v1/cluster")[1]
                description = (
                    f"after {time.monotonic() - start_time:.0f} s: states {[node['state'] for node in state['nodes']]}, "
                    f"{state['under_replicated_partitions']} under-replicated partitions, "
                    f"{shutil.disk_usage(cluster.mount_points[0]).used >> 20} MiB used on a healthy node"
                )
                print(description, flush=True)
                check(time.monotonic() - last_commit_time < MAX_OUTAGE_SECONDS, f"{description}; {status} {reply}")


run_case(case)
