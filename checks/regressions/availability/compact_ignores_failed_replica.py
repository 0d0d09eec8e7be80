"""`dataset compact` reports success although a live replica has not folded its delta.

Steps: three nodes in private namespaces (requires root and nftables). Send 10,000 events, compact, and send 100 more.
Reject the connections from one follower to the other; both stay `up`. Send `POST D/compact` to the first. `--control`
rejects nothing.

Got: 200 and no warning, and `delta_events` of the second follower is 100.

Expected: an error, or no delta on any live replica. docs/http-api.md: `{}` "once every live replica has folded its
delta into its base". docs/deletion.md also offers the command to purge deleted events now.

Cause: `Node::compact` (crates/cluster/src/compaction.rs:22-28) succeeds if one replica of each hash range did, and
drops the errors of the others, whether from the network or from a lack of disk space.
"""

import re
import tempfile
import time

from history_cluster import NamespaceCluster, enter_namespaces

from harness import IS_CONTROL, check, run_case, wait_until

DATASET_PATH = "/v1/datasets/ads"


def send_events(node, event_count, timestamp):
    body = "user_id,timestamp,event_type\n" + "".join(f"u{number},{timestamp},click\n" for number in range(event_count))
    status, reply, _ = node.send_request("POST", DATASET_PATH + "/events", body, {"Content-Type": "text/csv"})
    assert status == 200, reply


def get_delta_event_count(node):
    metrics = node.send_request("GET", "/metrics", is_raw=True)[1].decode()
    return int(re.search(r"^userseq_delta_events (\d+)", metrics, re.MULTILINE)[1])


def case():
    with (
        tempfile.TemporaryDirectory(prefix="userseq-repro-") as directory,
        NamespaceCluster(directory, 3, thread_count=1) as cluster,
    ):
        leader = cluster.find_nodes("leader")[0]
        entry_node, other_node = (node for node in cluster.nodes if node is not leader)
        assert leader.send_request("PUT", DATASET_PATH, {})[0] == 200
        send_events(leader, 10_000, 1790000000)
        assert leader.send_request("POST", DATASET_PATH + "/compact")[0] == 200
        send_events(leader, 100, 1790000001)
        wait_until(lambda: get_delta_event_count(other_node) == 100, 10, "the delta")
        if not IS_CONTROL:
            cluster.set_rules(cluster.build_cut_rules([entry_node], [other_node], "reject with tcp reset"))
        status = entry_node.send_request("POST", DATASET_PATH + "/compact", timeout=60)[0]
        time.sleep(2)
        assert all(entry["state"] == "up" for entry in leader.send_request("GET", "/v1/cluster")[1]["nodes"])
        delta_event_count = get_delta_event_count(other_node)
        check(
            status != 200 or delta_event_count == 0,
            f"the compaction returns 200, and a live replica has {delta_event_count} delta events, expected 0",
        )


enter_namespaces()
run_case(case)
