"""An S3 load of objects within the size limit fills the nodes' disks, and fails with 500 or 413.

Steps: each node has 400 MiB free. Twelve CSV objects have 144 MB each, about a third of that, and are stored in a few megabytes.
`userseq load ads s3://logs/ads/` runs with its default of four objects per node.
Got: exit 1, "cannot store ...: No space left on device", or "has 144368921 bytes, and this node's disk has ... free". The load is
aborted and not retried, and for a moment the node's own writes have no space.
Expected: the load commits. docs/sources.md: the copy of an object "may take half of the free space".
Cause: crates/server/src/objects.rs:106 compares each object with the free space and reserves nothing, while up to one object per
scan thread is copied at a time.
Control: `--threads 1`.
Needs: root and `unshare`, for three tmpfs mounts in a private mount namespace; 2 GB of memory; s3_server.py.
"""

import os
import subprocess
import sys

from s3_server import BUCKET_URL, S3Server

from harness import IS_CONTROL, Cluster, check, run_case

OBJECT_COUNT, OBJECT_ROW_COUNT, NAMESPACE_OPTION = 12, 140_000, "--in-namespace"


class SmallDiskCluster(Cluster):
    def list_data_directories(self):
        return [self.directory / "cluster" / f"node-{index}" for index in range(self.node_count)]

    def start(self):
        for directory in self.list_data_directories():
            directory.mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", directory], check=True)
        super().start()

    def stop(self):
        super().stop()
        for directory in self.list_data_directories():
            subprocess.run(["umount", "--lazy", directory])


def case():
    node_options = ["--allow-location", BUCKET_URL, "--memory-limit", "8GB"]
    with S3Server() as server, SmallDiskCluster(node_options=node_options, thread_count=4) as cluster:
        rows = "".join(f"u{index},2026-11-01T10:00:00Z,v,{'x' * 1000}\n" for index in range(OBJECT_ROW_COUNT))
        content = f"user_id,timestamp,event_type,p\n{rows}".encode()
        server.objects.update({f"ads/{index}.csv": content for index in range(OBJECT_COUNT)})
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"p": "string"}})[0] == 200
        outcome = cluster.run_command("load", "ads", f"{BUCKET_URL}/ads/", *(["--threads", 1] if IS_CONTROL else []))
        check(outcome.returncode == 0, outcome.stderr.strip())


if NAMESPACE_OPTION not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, NAMESPACE_OPTION])
run_case(case)
