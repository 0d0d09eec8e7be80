"""With all disks nearly full, a restart stops every query, and a deletion can no longer free space.

Needs permission to mount a tmpfs.

Steps: three nodes, each on a tmpfs of 160 MiB. Send one live batch of 1,000 events, and fill each disk with another file until
24 MiB are free. Queries continue. Restart all nodes before their next flush. Query, and run `erase --before`.
`--control` leaves 48 MiB free, which is also too little for writes.

Got: each node goes out of service when it replays that batch, restarts itself because 16 MiB are free, and goes out of
service again. Every query fails, and the deletion commits but never becomes visible.

Expected: the query succeeds. docs/operations.md, Failures: "if all are full, writes get 429 and queries continue. A deletion
still frees space".

Cause: `Follower::read_step` (crates/cluster/src/replica/follower.rs:140) refuses to replay the log below 32 MiB of free space,
even the published commits that the node had in memory before, and `handle_full_disk` (state.rs:232) then takes the node out
of service on the assumption that other replicas have gone on. crates/server/src/resumption.rs restarts it at 16 MiB.
"""

import shutil
import subprocess
import time

from harness import IS_CONTROL, Cluster, check, run_case

FREE_BYTES = (48 if IS_CONTROL else 24) << 20


class TmpfsCluster(Cluster):
    def start(self):
        self.mount_points = []
        for index in range(self.node_count):
            path = self.directory / "cluster" / f"node-{index}"
            path.mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "tmpfs", path], check=True)
            self.mount_points.append(path)
        super().start()

    def stop(self):
        super().stop()
        for path in self.mount_points:
            subprocess.run(["umount", path], check=True)


def case():
    with TmpfsCluster(3, node_options=["--flush-interval", "10m"], thread_count=1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        rows = "".join(f"u{number},1790000000,click\n" for number in range(1000))
        assert (
            cluster.run_command(
                "ingest", "ads", cluster.write_file("batch.csv", "user_id,timestamp,event_type\n" + rows)
            ).returncode
            == 0
        )
        for path in cluster.mount_points:
            (path / "other-file").write_bytes(bytes(shutil.disk_usage(path).free - FREE_BYTES))
        time.sleep(3)
        assert cluster.run_command("query", "ads", '{"type": "count"}').returncode == 0
        cluster.kill_nodes(0, 1, 2)
        cluster.restart_nodes(0, 1, 2)
        query = cluster.run_command("query", "ads", '{"type": "count"}', "--retry-timeout", "40s")
        erasure = cluster.run_command(
            "erase", "ads", "--before", "2027-01-01T00:00:00Z", "--yes", "--retry-timeout", "10s", timeout=150
        )
        check(
            query.returncode == 0,
            f"after 40 s: {query.stderr.strip()[:400]}; erase exited with {erasure.returncode} "
            f"{erasure.stdout.strip()}{erasure.stderr.strip()[:200]}",
        )


run_case(case)
