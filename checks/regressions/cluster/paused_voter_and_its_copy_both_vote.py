"""A paused voter and a copy of its disk both vote, so two quorums acknowledge writes and their histories mix.

Steps, on three nodes with leader L and followers V and D:
  1. Commit 100 `first` events. Copy the disk of V. Pause V, and wait until it is reported as down.
  2. Start the copy, C, on another machine (another address and /dev/shm), with L and D cut from each other and D unable
     to connect to C. Commit 100 `left` events on L, which needs C.
  3. Partition the network into {L, C} and {D, V}, and resume V. Send 100 `right` events to D.
  4. Kill V, end the partition, and count on L, D and C.
Then repeat with C on the machine of V, where it finds the restart record of V.
With --control, the process of V is restarted instead of resumed.

Got: `left` and `right` are acknowledged with the same sequence, and no node counts both. Usually the cluster then reports
full health, and answers have a part of each batch, such as 68 `left` and 32 `right` events, differing by node.
Expected: D and V commit nothing, and every acknowledged event counts. The fault model of docs/guarantees.md covers one
old copy of a disk on top of pauses and partitions.

Cause: a lineage is checked only when a voter starts (`resume_lineage` in crates/catalog/src/raft/lifecycle.rs). Raft's
messages name only the voter id (`Envelope` in raft/network.rs), so D counts the vote and the acknowledgements of V although
it knows the later lineage of C. The cut of step 2 keeps the former address of V in the Raft membership of D, and
`AddressBook::record_outcome` (context.rs) makes D fall back to that address once C is unreachable.

Needs: root, `unshare`, `setpriv`, `ip` and `nft`.
"""

import shutil
import signal
import tempfile
import time

from history_cluster import NamespaceCluster, Node, enter_namespaces

from harness import IS_CONTROL, check, run_case, wait_until

EVENT_COUNT = 100
VERDICT = "reject with tcp reset"


def send_batch(node, event_type, timeout=12):
    """Return the sequence of the batch, or None if it is not acknowledged within `timeout` seconds."""
    rows = "".join(f"user-{index},1790000000,{event_type}\n" for index in range(EVENT_COUNT))
    headers = {"Content-Type": "text/csv", "Idempotency-Key": event_type}

    def try_commit():
        body = "user_id,timestamp,event_type\n" + rows
        status, reply, _ = node.send_request("POST", "/v1/datasets/ads/events", body, headers, timeout=4)
        return status == 200 and reply["sequence"]

    try:
        return wait_until(try_commit, timeout, f"the commit of {event_type}")
    except TimeoutError:
        return None


def count_events(node, sequence):
    query = {"type": "count", "breakdown": ["event_type"], "min_snapshot": sequence}
    status, answer, _ = node.send_request("POST", "/v1/datasets/ads/query", query, timeout=5)
    return {row["group"][0]: row["events"] for row in answer["rows"]} if status == 200 else f"{status} {answer}"


def has_down_node(node):
    status, body, _ = node.send_request("GET", "/v1/cluster")
    return status == 200 and any(entry["state"] == "down" for entry in body["nodes"])


def cut_links(cluster, left_nodes, right_nodes, other_rules=()):
    rules = [*other_rules, *cluster.build_cut_rules(left_nodes, right_nodes, VERDICT)]
    cluster.set_rules(rules + cluster.build_cut_rules(right_nodes, left_nodes, VERDICT))


def check_paused_voter(is_same_machine):
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, 3, thread_count=1) as cluster:
        wait_until(lambda: len(cluster.find_nodes("voter")) == 3, 60, "three voters")
        [leader] = cluster.find_nodes("leader")
        original, follower = (node for node in cluster.nodes if node is not leader)
        assert leader.send_request("PUT", "/v1/datasets/ads", {})[0] == 200
        sequences = {"first": send_batch(leader, "first")}
        # Lets the voters finish the exchange of lineages that follows their promotion.
        time.sleep(3)

        copy = Node(cluster, 3)
        copy.zone, copy.directory = original.zone, cluster.copy_disk(original)
        cluster.signal_node(original, signal.SIGSTOP)
        if is_same_machine:
            # Only a copy from after the pause matches the restart record.
            copy.directory = shutil.copytree(original.directory, cluster.data_directory / "paused-copy")
            copy.volatile_directory = original.volatile_directory
        wait_until(lambda: has_down_node(leader), 30, "the paused voter to be down")
        cut_links(cluster, [leader], [follower], cluster.build_cut_rules([follower], [copy], VERDICT))
        original.is_member = False
        cluster.nodes.append(copy)
        cluster.start_node(copy)
        sequences["left"] = send_batch(leader, "left", timeout=60)
        assert sequences["first"] and sequences["left"], sequences

        cut_links(cluster, [leader, copy], [follower, original])
        if IS_CONTROL:
            cluster.kill_node(original)
            cluster.start_node(original)
        else:
            cluster.signal_node(original, signal.SIGCONT)
        sequences["right"] = send_batch(follower, "right")

        cluster.kill_node(original)
        cluster.set_rules([])
        is_healthy = cluster.wait_until_healthy(20)
        expected = {event_type: EVENT_COUNT for event_type, sequence in sequences.items() if sequence}
        counts = [count_events(node, max(filter(None, sequences.values()))) for node in (leader, follower, copy)]
        check(counts == [expected] * 3, f"{is_same_machine=}, {sequences=}, {is_healthy=}: L, D and C count {counts}")


def case():
    for is_same_machine in (False, True):
        check_paused_voter(is_same_machine)


enter_namespaces()
run_case(case)
