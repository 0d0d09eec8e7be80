"""A consumer skips valid messages for good if one of its nodes is cut off and lacks a property that was declared since.

Steps: three nodes in private namespaces (requires root and nftables). A consumer with all three URLs and a dead-letter topic commits
one message. The follower that it uses is cut off from its peers; clients still reach it. The property `coupon` is declared through
another node. After that is acknowledged, ten messages with a `coupon` are produced.
Got: the ten go to the dead-letter topic as 'unknown column'. Their offsets commit through a healthy node, so the dataset never gets
them. Without a dead-letter topic the consumer exits.
Expected: eleven events and no dead letter. docs/sources.md: "Each message commits exactly once", and "declare the property first".
Cause: `commit_messages` (crates/userseq/src/kafka/worker.rs) assumes that `fetch_schema` "has every property that was declared before
they were produced". Without a quorum, `read_dataset` (crates/server/src/http/datasets.rs:34) answers `GET D` with 200 and the node's
old schema, so the client does not fail over until the commit, which then carries no events.
Control: the cut-off node is the last of the consumer's URLs.
Needs: kafka_broker.py, history_cluster.py, and a build with `--features kafka`.
"""

import subprocess
import tempfile

from history_cluster import NamespaceCluster, enter_namespaces
from kafka_broker import KafkaBroker

from harness import IS_CONTROL, check, run_case, wait_until

DATASET_PATH = "/v1/datasets/ads"


def append_events(broker, indexes, **properties):
    fields = {"timestamp": "2026-11-01T10:00:00Z", "event_type": "buy", **properties}
    broker.append_messages("events", 0, [{"user_id": index, "event_id": index, **fields} for index in indexes])


def wait_for_offset(node, offset):
    def is_stored():
        status, reply, _ = node.send_request("GET", f"{DATASET_PATH}/offsets/events")
        return status == 200 and reply["offsets"].get("0") == offset

    wait_until(is_stored, 90, f"offset {offset}")


def case():
    with (
        tempfile.TemporaryDirectory(prefix="userseq-repro-") as directory,
        KafkaBroker({"events": 1, "dead": 1}) as broker,
        NamespaceCluster(directory, 3, thread_count=1) as cluster,
    ):
        leader = cluster.find_nodes("leader")[0]
        cut_node = next(node for node in cluster.nodes if node is not leader)
        other_nodes = [node for node in cluster.nodes if node is not cut_node]
        assert leader.send_request("PUT", DATASET_PATH, {"properties": {}})[0] == 200
        urls = ",".join(node.address for node in ([*other_nodes, cut_node] if IS_CONTROL else [cut_node, *other_nodes]))
        options = ["--url", urls, "--brokers", broker.address, "--topic", "events", "--dead-letter-topic", "dead"]
        consumer = subprocess.Popen([cluster.binary_path, "consume", "ads", *options])
        try:
            append_events(broker, [0])
            wait_for_offset(leader, 1)
            rules = cluster.build_cut_rules([cut_node], other_nodes) + cluster.build_cut_rules(other_nodes, [cut_node])
            cluster.set_rules(rules)
            assert leader.send_request("PUT", DATASET_PATH, {"properties": {"coupon": "string"}})[0] == 200
            append_events(broker, range(1, 11), coupon="SUMMER")
            wait_for_offset(leader, 11)
        finally:
            consumer.kill()
            consumer.wait()
        cluster.set_rules([])
        query = {"type": "count", "min_snapshot": leader.send_request("GET", f"{DATASET_PATH}/tables")[1]["snapshot"]}
        event_count = leader.send_request("POST", f"{DATASET_PATH}/query", query, timeout=70)[1]["rows"][0]["events"]
        errors = [headers["userseq-error"] for _, _, headers in broker.list_messages("dead")]
        check(
            event_count == 11 and not errors,
            f"offset 11 is stored with {event_count} events, expected 11; {len(errors)} dead letters: {errors[:1]}",
        )


enter_namespaces()
run_case(case)
