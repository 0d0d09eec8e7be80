"""After a long erasure list, the catalog's state has one copy of the list for each audience, and a restart exceeds the memory limit.

Steps, on four nodes with `--memory-limit 512MB`:
1. Load 200 events, and put 40 audiences of two users.
2. Run `erase --users-file` with 150,000 UUIDs (5.6 MB).
3. Restart the node that is not a voter, wait until it is ready, and read the peak resident memory of every node.
With --control, there are no audiences.

Got: the restarted node and the voters that send it the state peak far above the limit. The size grows with
audiences x erased ids, so a control group would kill voters because another node restarted.
Expected: memory within the limit, as in the control.

Cause: `DeleteEvents::apply` (crates/catalog/src/state/deletions.rs:228) stores the same `Arc<DeletionFilter>` in one `Deletion` for
each user table, and serde writes and reads it once for each.
"""

import random
import re
import uuid
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

AUDIENCE_COUNT = 0 if IS_CONTROL else 40
USER_COUNT = 150_000
MEMORY_LIMIT_MB = 512


def read_peak_memory_mb(pid):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * 1024 // 1_000_000


def case():
    with Cluster(4, node_options=["--memory-limit", f"{MEMORY_LIMIT_MB}MB"], thread_count=1) as cluster:
        rows = "".join(f"u{index},1790000000,click\n" for index in range(200))
        assert (
            cluster.run_command(
                "load", "ads", cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
            ).returncode
            == 0
        )
        for index in range(AUDIENCE_COUNT):
            status, response = cluster.request(
                "PUT",
                f"/v1/datasets/ads/tables/audience{index}?key=user_id",
                "user_id\nu1\nu2\n",
                {"Content-Type": "text/csv"},
            )
            assert status == 200, response
        nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
        restarted_index = next(cluster.urls.index(node["url"]) for node in nodes if not node["voter"])
        user_ids = "".join(f"{uuid.UUID(int=random.getrandbits(128))}\n" for _ in range(USER_COUNT))
        process = cluster.run_command(
            "erase", "ads", "--users-file", cluster.write_file("users.txt", user_ids), "--yes"
        )
        assert process.returncode == 0, process.stderr
        cluster.kill_nodes(restarted_index)
        cluster.restart_nodes(restarted_index)
        wait_until(lambda: cluster.request("GET", "/v1/ready", index=restarted_index)[0] == 200, 120, "readiness")
        peaks = {index: read_peak_memory_mb(pid) for index, pid in sorted(cluster.pids.items())}
        check(
            max(peaks.values()) <= MEMORY_LIMIT_MB,
            f"peak memory in MB by node is {peaks} with a limit of {MEMORY_LIMIT_MB}; node {restarted_index} restarted",
        )


run_case(case)
