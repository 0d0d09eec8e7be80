"""A load silently drops the values of its directories if its first node is cut off and lacks the property.

Steps: three nodes in private namespaces (requires root and nftables). One follower is cut off from its peers; clients still reach it.
The property `country` is declared through another node. After that is acknowledged, `load` of `events/country=de/` runs with all three
URLs, that node's first.
Got: exit 0 and no warning, and the event has a null `country`.
Expected: "de". docs/loading.md: each directory `NAME=VALUE` gives a property, and only names that the dataset lacks are ignored.
Cause: `load_files` (crates/userseq/src/commands/load.rs:111) parses with the schema of `GET D`. Without a quorum, `read_dataset`
(crates/server/src/http/datasets.rs:34) answers with 200 and the node's old schema. The load then begins on a healthy node, and nothing
compares the schemas.
Control: the cut-off node is the last URL.
Needs: history_cluster.py.
"""

import json
import subprocess
import tempfile
from pathlib import Path

from history_cluster import NamespaceCluster, enter_namespaces

from harness import IS_CONTROL, check, run_case, wait_until

DATASET_PATH = "/v1/datasets/ads"


def case():
    with (
        tempfile.TemporaryDirectory(prefix="userseq-repro-") as directory,
        NamespaceCluster(directory, 3, thread_count=1) as cluster,
    ):
        path = Path(directory, "events/country=de/part-0.csv")
        path.parent.mkdir(parents=True)
        path.write_text("user_id,timestamp,event_type\nana,2026-11-01T10:00:00Z,click\n")
        leader = cluster.find_nodes("leader")[0]
        cut_node = next(node for node in cluster.nodes if node is not leader)
        other_nodes = [node for node in cluster.nodes if node is not cut_node]
        assert leader.send_request("PUT", DATASET_PATH, {"properties": {}})[0] == 200
        wait_until(lambda: cut_node.send_request("GET", DATASET_PATH)[0] == 200, 30, "the dataset")
        rules = cluster.build_cut_rules([cut_node], other_nodes) + cluster.build_cut_rules(other_nodes, [cut_node])
        cluster.set_rules(rules)
        assert leader.send_request("PUT", DATASET_PATH, {"properties": {"country": "string"}})[0] == 200
        urls = ",".join(node.address for node in ([*other_nodes, cut_node] if IS_CONTROL else [cut_node, *other_nodes]))
        argv = [cluster.binary_path, "load", "ads", Path(directory, "events"), "--url", urls]
        result = subprocess.run(argv, check=False, capture_output=True, text=True, timeout=120)
        assert result.returncode == 0, result.stderr
        query = {"type": "count", "breakdown": ["country"], "min_snapshot": json.loads(result.stdout)["sequence"]}
        rows = leader.send_request("POST", f"{DATASET_PATH}/query", query, timeout=70)[1]["rows"]
        check([row["group"] for row in rows] == [["de"]], f"the load printed {result.stderr!r} and stored {rows}")


enter_namespaces()
run_case(case)
