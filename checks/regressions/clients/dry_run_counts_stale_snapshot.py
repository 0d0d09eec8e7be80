"""The dry run of a replacement says that it deletes nothing if its first node is cut off, although the range has events.

Steps: three nodes in private namespaces (requires root and nftables). One follower is cut off from its peers; clients still reach it.
1,000 events are committed through the leader and become visible. `erase --from --to --dry-run` and `load --replace-from --dry-run`
run with all three URLs, that node's first. With --control it is the last.

Got: `load` prints `deleted_event_count` 0, exits with 0, and shows no warning, snapshot or watermark. The range has 1,000 events,
which a deletion with the same URLs removes. `erase --dry-run` is right, since it reads the schema with a quorum and so fails over.
Expected: 1,000, or a warning or an error that the count is stale. docs/deletion.md: "`--dry-run` prints the `deleted_event_count`
of a range"; docs/guarantees.md: writes are visible, "or the watermark shows that they are not".

Cause: `check_files` (crates/userseq/src/commands/load.rs) accepts a node without a quorum. `count_selected_events`
(crates/userseq/src/selection.rs) then queries it without `min_snapshot`, and discards the response's watermark and lag.
"""

import json
import subprocess
import tempfile
import time
from pathlib import Path

from history_cluster import NamespaceCluster, enter_namespaces

from harness import IS_CONTROL, check, run_case, wait_until

DATASET_PATH = "/v1/datasets/ads"
HEADER = "user_id,timestamp,event_type\n"
EVENT_COUNT = 1000
CUT_SECONDS = 12


def case():
    with (
        tempfile.TemporaryDirectory(prefix="userseq-repro-") as directory,
        NamespaceCluster(directory, 3, thread_count=1) as cluster,
    ):
        leader = cluster.find_nodes("leader")[0]
        cut_node = next(node for node in cluster.nodes if node is not leader)
        other_nodes = [node for node in cluster.nodes if node is not cut_node]
        urls = ",".join(node.address for node in ([*other_nodes, cut_node] if IS_CONTROL else [cut_node, *other_nodes]))

        def run_command(*arguments):
            argv = [cluster.binary_path, *arguments, "--url", urls, "--format", "json"]
            return subprocess.run(argv, check=False, capture_output=True, text=True, timeout=120)

        def count_events(node, sequence):
            query = {"type": "count", "min_snapshot": sequence}
            return node.send_request("POST", f"{DATASET_PATH}/query", query, timeout=70)[1]["rows"][0]["events"]

        assert leader.send_request("PUT", DATASET_PATH, {})[0] == 200
        wait_until(lambda: cut_node.send_request("GET", DATASET_PATH)[0] == 200, 30, "the dataset")
        assert count_events(cut_node, 0) == 0
        cluster.set_rules(
            cluster.build_cut_rules([cut_node], other_nodes) + cluster.build_cut_rules(other_nodes, [cut_node])
        )
        time.sleep(CUT_SECONDS)
        body = HEADER + "".join(f"{index},2026-11-02T10:00:00Z,click\n" for index in range(EVENT_COUNT))
        status, reply, _ = leader.send_request("POST", f"{DATASET_PATH}/events", body, {"Content-Type": "text/csv"})
        assert status == 200, reply
        assert all(count_events(node, reply["sequence"]) == EVENT_COUNT for node in other_nodes)

        path = Path(directory, "day.csv")
        path.write_text(HEADER + "ana,2026-11-02T10:00:00Z,click\n")
        erasure = ["erase", "ads", "--from", "2026-11-02", "--to", "2026-11-03"]
        replacement = ["load", "ads", path, "--replace-from", "2026-11-02", "--replace-to", "2026-11-03"]
        wrong_counts = {}
        for arguments in (erasure, replacement):
            result = run_command(*arguments, "--dry-run")
            if result.returncode == 0 and not result.stderr:
                event_count = json.loads(result.stdout)["deleted_event_count"]
                if event_count != EVENT_COUNT:
                    wrong_counts[arguments[0]] = event_count
        if wrong_counts:
            result = run_command(*erasure, "--yes")
            assert result.returncode == 0, result.stderr
            deleted_count = EVENT_COUNT - count_events(leader, json.loads(result.stdout)["sequence"])
            check(False, f"the dry runs printed {wrong_counts} without a warning, and `erase` deleted {deleted_count}")


enter_namespaces()
run_case(case)
