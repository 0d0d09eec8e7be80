"""Old copies of a voter's disk never form a second quorum."""

import json
import shutil
import signal
import tempfile
import time
from pathlib import Path

import pytest

from support.harness import wait_until
from support.history_cluster import NamespaceCluster, Node
from support.manual_cluster import ManualCluster

EVENT_COUNT = 100


def send_batch(node, timeout):
    """Return the first successful (status, reply), or the last one within `timeout` seconds."""
    body, deadline = "user_id,timestamp,event_type\nana,1790000000,click\n", time.monotonic() + timeout
    while True:
        status, reply, _ = node.send_request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
        if status == 200 or time.monotonic() > deadline:
            return status, reply
        time.sleep(0.5)


@pytest.mark.usefixtures("private_namespaces")
def test_waiting_copy_does_not_stop_running_voter():
    """A waiting copy does not stop the running voter.

    Steps, on three nodes:
    1. Copy the disk of follower V. Kill follower D, and commit a batch on the other two.
    2. Start the copy on another machine, where it waits for D. Kill it after three seconds.
    3. Send a batch for 40 seconds.
    """
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, 3, thread_count=1) as cluster:
        wait_until(lambda: len(cluster.find_nodes("voter")) == 3, 60, "three voters")
        [leader] = cluster.find_nodes("leader")
        original, dead_node = (node for node in cluster.nodes if node is not leader)
        assert leader.send_request("PUT", "/v1/datasets/ads", {})[0] == 200
        # Lets the voters finish the exchange of lineages that follows their promotion.
        time.sleep(3)
        copy = Node(cluster, 3)
        copy.zone, copy.directory, copy.is_member = original.zone, cluster.copy_disk(original), False
        cluster.nodes.append(copy)
        cluster.kill_node(dead_node)
        assert send_batch(leader, 30)[0] == 200
        cluster.start_node(copy)
        wait_until(lambda: copy.send_request("GET", "/v1/ready")[0] == 503, 30, "the copy to listen")
        time.sleep(3)
        cluster.kill_node(copy)
        status, reply = send_batch(leader, 40)
        readiness = original.send_request("GET", "/v1/ready")[:2]
        assert status == 200, f"40 s after the copy ended, a batch got {status} {reply}; the original has {readiness}"


def grow_and_commit(cluster, indexes, event_type):
    for index in indexes[1:]:
        cluster.start_node(index, join_indexes=indexes)
    cluster.wait_until_healthy(indexes)
    cluster.send_rows("ads", [(f"u{number}", 1790000000, event_type) for number in range(100)], index=indexes[0])


def count_events(cluster, index):
    def try_query():
        status, answer = cluster.query("ads", {"type": "count", "breakdown": ["event_type"]}, index=index)
        return status == 200 and {row["group"][0]: row["events"] for row in answer["rows"]}

    try:
        return wait_until(try_query, 20, "an answer")
    except TimeoutError:
        return None


@pytest.mark.extended
def test_grown_copy_of_sole_voter_stays_separate_cluster():
    """A grown copy of a sole voter stays a separate cluster.

    Steps: found a cluster of one node, and copy its directory. Grow the original to three nodes, commit a batch, and
    stop it. Start the copy at another address, grow it to three nodes, and commit another batch. Start two nodes of the
    original with the copy's nodes in `--join`, and later the third.
    """
    original_indexes = [0, 1, 2]
    copy_indexes = [3, 4, 5]
    with ManualCluster(6) as cluster:
        cluster.start_node(0, join_indexes=[])
        cluster.initialize(1)
        cluster.create_dataset("ads")
        cluster.kill_nodes(0)
        shutil.copytree(cluster.get_data_directory(0), cluster.get_data_directory(3))
        cluster.start_node(0, join_indexes=[])
        grow_and_commit(cluster, original_indexes, "original")
        cluster.kill_nodes(*original_indexes)

        cluster.start_node(3, join_indexes=[])
        grow_and_commit(cluster, copy_indexes, "copy")
        for index in (1, 2):
            cluster.start_node(index, join_indexes=original_indexes + copy_indexes)
        time.sleep(10)
        cluster.start_node(0)
        counts = [count_events(cluster, index) for index in range(6)]
        assert counts == [{"original": 100}] * 3 + [{"copy": 100}] * 3, f"the six nodes count {counts}"


def load_events(cluster, event_type):
    rows = "".join(f"u{number},1790000000,{event_type}\n" for number in range(EVENT_COUNT))
    result = cluster.run_command(
        "load", "ads", cluster.write_file(f"{event_type}.csv", "user_id,timestamp,event_type\n" + rows)
    )
    assert result.returncode == 0, result.stderr


def start_node(cluster, index):
    cluster.start_node(index)
    wait_until(lambda: cluster.request("GET", "/v1/ready", index=index)[0] != 0, 30, f"node {index} to listen")


def empty_disk(cluster, index):
    shutil.rmtree(cluster.get_data_directory(index))
    start_node(cluster, index)


@pytest.mark.extended
def test_cluster_init_on_emptied_node_creates_no_second_cluster():
    """`cluster init` on an emptied node creates no second cluster.

    Steps: three nodes, each with all three addresses in --join. Load 100 events. Stop all nodes and empty the disk of
    node 0, which is within the fault model. Start the other two. Load 100 more events through a client that has all
    three URLs. If nodes 1 and 2 stay unready, apply the documented remedy: start the awaited node with an empty disk.
    """

    def count_events(cluster):
        query = json.dumps({"type": "count", "breakdown": ["event_type"]})
        result = cluster.run_command("query", "ads", query, "--format", "json", "--retry-timeout", "30s")
        assert result.returncode == 0, result.stderr
        return {row["group"][0]: row["events"] for row in json.loads(result.stdout)["rows"]}

    with ManualCluster(3) as cluster:
        for index in range(3):
            start_node(cluster, index)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        load_events(cluster, "first")

        cluster.kill_nodes(0, 1, 2)
        empty_disk(cluster, 0)
        for index in ():
            start_node(cluster, index)
        result = cluster.run_command("cluster", "init", "--url", cluster.urls[0])
        print(f"init exited with {result.returncode}: {result.stdout} {result.stderr}")
        for index in (1, 2):
            start_node(cluster, index)

        load_events(cluster, "second")
        counts = count_events(cluster)
        try:
            cluster.wait_until_healthy([1, 0, 2], timeout=20)
        except TimeoutError:
            print("node 1:", cluster.request("GET", "/v1/ready", index=1))
            cluster.kill_nodes(0)
            empty_disk(cluster, 0)
            cluster.wait_until_healthy([1, 0, 2], timeout=60)
        time.sleep(1)
        final_counts, expected = count_events(cluster), {"first": EVENT_COUNT, "second": EVENT_COUNT}
        assert counts == final_counts == expected, (
            f"the counts are {counts} after the second load and {final_counts} in the recovered cluster, expected {expected}"
        )


def create_rows(event_type):
    return [(f"user-{index}", 1790000000, event_type) for index in range(EVENT_COUNT)]


def copy_directory(cluster):
    cluster.kill_nodes(0)
    shutil.copytree(cluster.get_data_directory(0), cluster.directory / "copy")
    cluster.start_node(0)


@pytest.mark.extended
def test_copy_of_former_sole_voter_acknowledges_no_write():
    """A copy of a former sole voter acknowledges no write.

    Steps: found a cluster of one node, commit 100 events and copy its directory. Grow to three nodes and commit 100
    more. Stop all nodes, put the copy in place, and start its node first, with all three addresses in --join. Commit
    100 events there. Then start the other two.
    """
    with ManualCluster(3) as cluster:
        cluster.start_node(0, join_indexes=[])
        cluster.initialize(1)
        cluster.create_dataset("ads")
        cluster.send_rows("ads", create_rows("first"))
        copy_directory(cluster)
        cluster.start_node(1)
        cluster.start_node(2)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.send_rows("ads", create_rows("second"))
        cluster.kill_nodes(0, 1, 2)

        cluster.start_node(0, data_directory=cluster.directory / "copy")
        expected = {"first": EVENT_COUNT, "second": EVENT_COUNT, "last": EVENT_COUNT}
        try:
            cluster.send_rows("ads", create_rows("third"), timeout=8)
            expected["third"] = EVENT_COUNT
        except TimeoutError:
            pass
        time.sleep(2)
        cluster.start_node(1)
        cluster.start_node(2)
        try:
            cluster.wait_until_healthy([1, 0, 2])
        except TimeoutError as error:
            pytest.fail(f"the cluster does not recover: {error}")
        sequence = cluster.send_rows("ads", create_rows("last"), index=1)
        for index in range(3):
            query = {"type": "count", "breakdown": ["event_type"], "min_snapshot": sequence}
            deadline = time.monotonic() + 30
            while (reply := cluster.query("ads", query, index=index, timeout=10))[
                0
            ] != 200 and time.monotonic() < deadline:
                time.sleep(0.5)
            assert reply[0] == 200, f"node {index} does not answer in a healthy cluster: {reply}"
            answer = reply[1]
            counts = {row["group"][0]: row["events"] for row in answer["rows"]}
            assert counts == expected, f"node {index} counts {counts}; the acknowledged events are {expected}"


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_former_directory_of_moved_sole_voter_acknowledges_no_write():
    """The former directory of a moved sole voter acknowledges no write.

    Steps: found a cluster of one node and commit 100 events. Stop it, copy its directory to a second machine (another
    /dev/shm) and start it there under the same advertised address. Grow to three nodes and commit 100 more. Stop all
    nodes. Start the node on the first machine, which has not rebooted, with all three addresses in --join, and send 100
    events. Start the other two nodes. Requires root, for the namespaces.
    """
    event_count = 100

    def send_batch(node, event_type, timeout=30):
        rows = "".join(f"user-{index},1790000000,{event_type}\n" for index in range(event_count))
        headers = {"Content-Type": "text/csv", "Idempotency-Key": event_type}

        def try_commit():
            body = "user_id,timestamp,event_type\n" + rows
            status, reply, _ = node.send_request("POST", "/v1/datasets/ads/events", body, headers)
            return status == 200 and reply["sequence"]

        return wait_until(try_commit, timeout, f"the commit of {event_type}")

    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, 1, thread_count=1) as cluster:
        node = cluster.nodes[0]
        assert node.send_request("PUT", "/v1/datasets/ads", {})[0] == 200
        send_batch(node, "first")
        cluster.kill_node(node)
        first_machine = (node.directory, node.volatile_directory)
        node.directory, node.volatile_directory = Path(directory) / "moved", Path("/dev/shm/moved")
        shutil.copytree(first_machine[0], node.directory)
        cluster.start_node(node)
        other_nodes = [cluster.add_node(), cluster.add_node()]
        wait_until(lambda: len(cluster.find_nodes("voter")) == 3, 60, "three voters")
        assert cluster.wait_until_healthy(60)
        second_sequence = send_batch(node, "second")
        time.sleep(2)
        for member in cluster.nodes:
            cluster.kill_node(member)

        node.directory, node.volatile_directory = first_machine
        cluster.start_node(node)
        try:
            third_sequence = send_batch(node, "third", timeout=8)
        except TimeoutError:
            third_sequence = None
        time.sleep(2)
        for member in other_nodes:
            cluster.start_node(member)
        is_healthy = cluster.wait_until_healthy(30)
        sequence = send_batch(other_nodes[0], "last")
        query = {"type": "count", "breakdown": ["event_type"], "min_snapshot": sequence}
        status, reply, _ = other_nodes[0].send_request("POST", "/v1/datasets/ads/query", query)
        counts = {row["group"][0]: row["events"] for row in reply["rows"]} if status == 200 else reply
        expected = dict.fromkeys(["first", "second", "last", *["third"] * bool(third_sequence)], event_count)
        assert counts == expected, (
            f"{second_sequence=}, {third_sequence=}, {is_healthy=}: {counts}, expected {expected}"
        )


VERDICT = "reject with tcp reset"


def send_node_batch(node, event_type, timeout=12):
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


def count_node_events(node, sequence):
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
        sequences = {"first": send_node_batch(leader, "first")}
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
        sequences["left"] = send_node_batch(leader, "left", timeout=60)
        assert sequences["first"] and sequences["left"], sequences

        cut_links(cluster, [leader, copy], [follower, original])
        cluster.signal_node(original, signal.SIGCONT)
        sequences["right"] = send_node_batch(follower, "right")

        cluster.kill_node(original)
        cluster.set_rules([])
        is_healthy = cluster.wait_until_healthy(20)
        expected = {event_type: EVENT_COUNT for event_type, sequence in sequences.items() if sequence}
        counts = [count_node_events(node, max(filter(None, sequences.values()))) for node in (leader, follower, copy)]
        assert counts == [expected] * 3, f"{is_same_machine=}, {sequences=}, {is_healthy=}: L, D and C count {counts}"


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_paused_voter_and_its_copy_do_not_both_vote():
    """A paused voter and its copy do not both vote.

    Steps, on three nodes with leader L and followers V and D:
    1. Commit 100 `first` events. Copy the disk of V. Pause V, and wait until it is reported as down.
    2. Start the copy, C, on another machine (another address and /dev/shm), with L and D cut from each other and D
       unable to connect to C. Commit 100 `left` events on L, which needs C.
    3. Partition the network into {L, C} and {D, V}, and resume V. Send 100 `right` events to D.
    4. Kill V, end the partition, and count on L, D and C. Then repeat with C on the machine of V, where it finds the
       restart record of V.
    """
    for is_same_machine in (False, True):
        check_paused_voter(is_same_machine)


@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="An old copy of a sole voter's disk that has no `--join` list acknowledges writes that its cluster never "
    "gets",
)
def test_copy_of_sole_voter_without_join_acknowledges_no_write():
    """A copy of a sole voter without `--join` acknowledges no write.

    Steps: found a cluster of one node, and copy its directory. Grow to three nodes, commit a batch, and stop all nodes.
    Start the copy without `--join`, and send it a batch.
    """
    rows = [("ana", 1790000000, "click")]
    with ManualCluster(3) as cluster:
        cluster.start_node(0, join_indexes=[])
        cluster.initialize(1)
        cluster.create_dataset("ads")
        cluster.kill_nodes(0)
        shutil.copytree(cluster.get_data_directory(0), cluster.directory / "copy")
        cluster.start_node(0, join_indexes=[])
        cluster.start_node(1)
        cluster.start_node(2)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.send_rows("ads", rows)
        cluster.kill_nodes(0, 1, 2)

        options = {"join_indexes": []}
        cluster.start_node(0, data_directory=cluster.directory / "copy", **options)
        try:
            sequence = cluster.send_rows("ads", rows, timeout=20)
        except TimeoutError:
            return
        pytest.fail(f"the copy acknowledged a batch with sequence {sequence}")
