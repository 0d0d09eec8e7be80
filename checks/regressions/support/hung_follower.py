"""A live feed to three nodes on tmpfs, while the disk of one follower hangs."""

import os
import shutil
import subprocess
import time

from support.tmpfs_cluster import TmpfsCluster

DURATION_SECONDS = 500
MAX_OUTAGE_SECONDS = 30


def check_commits_beside_hung_follower(library_source: str) -> None:
    """Make the disk of a follower hang, and check that commits continue.

    `library_source` is the C source of a preloaded library that blocks while the file HUNG_DISK_FLAG_PATH exists.
    """
    with TmpfsCluster(3, disk_mebibytes=165, node_options=["--flush-interval", "15s"], thread_count=1) as cluster:
        library_path, source_path = cluster.directory / "hung_disk.so", cluster.write_file("hung.c", library_source)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        flag_paths = [cluster.directory / f"hung-{index}" for index in range(3)]
        for index, path in enumerate(flag_paths):
            cluster.start_node(index, {**os.environ, "LD_PRELOAD": str(library_path), "HUNG_DISK_FLAG_PATH": str(path)})
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"url": "string"}})[0] == 200
        leader_url = next(node["url"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if node["leader"])
        faulty_index = 1 if leader_url.rstrip("/") == cluster.urls[2] else 2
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
                assert time.monotonic() - last_commit_time < MAX_OUTAGE_SECONDS, f"{description}; {status} {reply}"
