"""Members that move to a new address, or to that of another member."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import wait_until
from support.manual_cluster import ManualCluster

EVENT_COUNT = 100


def test_cluster_check_names_displaced_member():
    """`cluster check` names a displaced member.

    Steps: of three nodes, kill two. Start one of them at the address of the other, and an empty node at its own former
    address. Once every partition has three replicas, run `cluster check` for the three addresses.
    """
    with ManualCluster(3, thread_count=1) as cluster:
        cluster.start_first_nodes(3)
        nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
        displaced_id = next(node["id"] for node in nodes if node["url"] == cluster.urls[2])

        cluster.kill_nodes(1, 2)
        cluster.start_node(2, data_directory=cluster.get_data_directory(1))
        cluster.create_dataset("ads", index=2)
        cluster.start_node(1, data_directory=cluster.directory / "empty")
        cluster.wait_until_healthy([0, 1, 2])

        # The host list has one zone for its three nodes, so only the lines about states matter.
        hosts_path = cluster.write_file("hosts", "127.0.0.1 zone-0\n")
        arguments = ["--hosts", hosts_path, "--nodes-per-host", 3, "--port", cluster.first_port]
        result = cluster.run_command("cluster", "check", *arguments)
        output = result.stdout + result.stderr
        is_named = displaced_id in output
        is_blamed = f"{cluster.addresses[2]} is down" in output and not is_named
        assert not is_blamed, f"{cluster.addresses[2]} is up, but the check printed {output!r}"
        assert is_named, f"the check omits the member {displaced_id}, which is down: {output!r}"


@pytest.mark.extended
def test_commit_is_retryable_while_displaced_member_has_its_slices():
    """A commit is retryable while a displaced member has its slices.

    Steps: three nodes. Finish a part while node 2 is down. Stop node 1, and damage the staged files of node 0. Start
    node 2 at the address of node 1, and commit. Start node 1 at a new address, and commit again.
    """
    event_count = 1000
    # Lets the voters learn each other's lineages, without which node 2 would wait for node 1.
    lineage_exchange_seconds = 3
    with ManualCluster(6, thread_count=1) as cluster:
        cluster.start_first_nodes(3)
        cluster.create_dataset("ads")
        time.sleep(lineage_exchange_seconds)
        cluster.kill_nodes(2)

        def send_request(method, path, body=None, headers=None):
            def try_request():
                status, reply = cluster.request(method, f"/v1/datasets/ads/loads{path}", body, headers)
                return status == 200 and [reply]

            return wait_until(try_request, 60, f"{method} {path}")[0]

        load_id = send_request("POST", "", {})["load_id"]
        rows = "user_id,timestamp,event_type\n" + "".join(
            f"u{index},1790000000,click\n" for index in range(event_count)
        )
        send_request("PUT", f"/{load_id}/parts/0/attempts/1/slices/0", rows, {"Content-Type": "text/csv"})
        send_request("PUT", f"/{load_id}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": event_count})

        cluster.kill_nodes(1)
        for staged_path in (cluster.get_data_directory(0) / "slices").iterdir():
            with staged_path.open("r+b") as file:
                file.write(bytes(staged_path.stat().st_size))
        index = 1
        cluster.start_node(index, data_directory=cluster.get_data_directory(2))
        wait_until(lambda: cluster.request("GET", "/v1/ready", index=index)[0] == 200, 60, "node 2")
        status, reply = cluster.request("POST", f"/v1/datasets/ads/loads/{load_id}/commit", timeout=60)
        assert status == 503, f"the commit got {status} {reply}, expected 503"

        cluster.start_node(4, data_directory=cluster.get_data_directory(1))
        sequence = send_request("POST", f"/{load_id}/commit")["sequence"]
        status, answer = cluster.query("ads", {"type": "count", "min_snapshot": sequence})
        assert status == 200 and answer["rows"][0]["events"] == event_count, f"the count is {status} {answer}"


@pytest.mark.extended
def test_displaced_member_counts_as_missing_replica():
    """A displaced member counts as a missing replica.

    Steps, on three nodes whose addresses are reassigned, as by DHCP or a container runtime:
    1. Kill nodes 1 and 2. Node 1 starts again at the address of node 2. Nobody removes node 2.
    2. Read the status for 20 s.
    3. Node 0 returns with an empty disk, and node 2 returns with its own disk at the former address of node 1. Commit a
       batch.
    """
    observation_seconds = 20
    with ManualCluster(4, thread_count=1) as cluster:
        cluster.start_first_nodes(3)
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [("ana", 1790000000, "view")])

        cluster.kill_nodes(1, 2)
        moved_index = 2
        cluster.start_node(moved_index, data_directory=cluster.get_data_directory(1))
        wait_until(lambda: cluster.request("GET", "/v1/ready", index=moved_index)[0] == 200, 60, "the moved node")
        cluster.send_rows("ads", [("ben", 1790000000, "view")])
        time.sleep(observation_seconds)
        status = cluster.request("GET", "/v1/cluster")[1]
        failures = []
        if status["under_replicated_partitions"] == 0:
            states = [node["state"] for node in status["nodes"]]
            failures.append(f"under_replicated_partitions is 0 and the states are {states} while node 2 is down")

        cluster.kill_nodes(0)
        shutil.rmtree(cluster.get_data_directory(0))
        cluster.start_node(0, join_indexes=range(4))
        cluster.start_node(1, data_directory=cluster.get_data_directory(2), join_indexes=range(4))
        try:
            cluster.send_rows("ads", [("cho", 1790000000, "view")], index=moved_index, timeout=45)
        except TimeoutError:
            reply = cluster.request("PUT", "/v1/datasets/other", {}, index=moved_index)
            failures.append(f"no commit for 45 s with all three nodes running: {reply}")
        assert not failures, "; ".join(failures)


def list_nodes(cluster):
    return cluster.request("GET", "/v1/cluster")[1]["nodes"]


def test_directory_of_removed_node_cannot_rejoin():
    """The directory of a removed node cannot rejoin.

    Steps, on four nodes:
    1. Remove node 3 with `cluster remove-node`, stop it, and keep its directory.
    2. Start a node with an empty directory at the same address, as the documentation says, and wait until it has
       joined.
    3. Stop that node, and start the removed directory at the address, as after mounting the former disk.
    """
    with ManualCluster(4, node_options=["--flush-interval", "1s"]) as cluster:
        for index in range(4):
            cluster.start_node(index)
        cluster.initialize(4)
        cluster.wait_until_healthy([0, 1, 2, 3])
        removed_id = next(node["id"] for node in list_nodes(cluster) if node["url"].rstrip("/") == cluster.urls[3])
        result = cluster.run_command("cluster", "remove-node", cluster.urls[3])
        assert result.returncode == 0, result.stderr
        cluster.kill_nodes(3)
        cluster.start_node(3, data_directory=cluster.directory / "new-disk")
        cluster.wait_until_healthy([0, 1, 2, 3])
        cluster.kill_nodes(3)
        cluster.start_node(3)
        time.sleep(10)
        members = [node for node in list_nodes(cluster) if node["id"] == removed_id and node["state"] == "up"]
        assert not members, f"the removed directory is a member again: {members}"


NODE_COUNT = 4
WRITE_TIMEOUT_SECONDS = 30


def list_indexes(cluster, field, status_index):
    nodes = cluster.request("GET", "/v1/cluster", index=status_index)[1]["nodes"]
    return [cluster.urls.index(node["url"].rstrip("/")) for node in nodes if node[field]]


def find_write_failure(cluster, index, path, body):
    deadline = time.monotonic() + WRITE_TIMEOUT_SECONDS
    while (
        reply := cluster.request("POST", f"/v1/datasets/ads/{path}", body, {"Content-Type": "text/csv"}, index=index)
    )[0] != 200:
        if time.monotonic() > deadline:
            return f"POST {path} on {cluster.addresses[index]}: {reply}"
        time.sleep(0.5)


def try_scenario():
    """Return False if the fourth node became a voter on the way, or no voter that moved was elected."""
    with ManualCluster(NODE_COUNT + 2) as cluster:
        indexes = list(range(NODE_COUNT))
        for index in indexes:
            cluster.start_node(index, join_indexes=indexes)
        cluster.initialize(NODE_COUNT)
        cluster.wait_until_healthy(indexes)
        cluster.create_dataset("ads")
        # In this order the voters that move keep their zones. One that changed its zone would displace another voter.
        voter_indexes = sorted(list_indexes(cluster, "voter", 0), key=lambda index: (index - NODE_COUNT) % 3)
        (other_index,) = set(indexes) - set(voter_indexes)
        cluster.kill_nodes(*voter_indexes)
        for index in voter_indexes:
            cluster.start_node(index, join_indexes=indexes)
            time.sleep(2)
        cluster.wait_until_healthy(indexes)

        for old_index, new_index in zip(voter_indexes, [NODE_COUNT, NODE_COUNT + 1]):
            cluster.kill_nodes(old_index)
            indexes = [new_index if index == old_index else index for index in indexes]
            cluster.start_node(new_index, data_directory=cluster.get_data_directory(old_index), join_indexes=indexes)
            time.sleep(2)
            cluster.wait_until_healthy(indexes)
        for _ in range(8):
            if list_indexes(cluster, "leader", NODE_COUNT) != voter_indexes[2:]:
                break
            cluster.kill_nodes(voter_indexes[2])
            cluster.start_node(voter_indexes[2], join_indexes=indexes)
            time.sleep(2)
            cluster.wait_until_healthy(indexes)
        if (
            other_index in list_indexes(cluster, "voter", NODE_COUNT)
            or list_indexes(cluster, "leader", NODE_COUNT)[0] < NODE_COUNT
        ):
            return False

        batch = "user_id,timestamp,event_type\nana,1790000000,click\n"
        writes = [(other_index, "loads", None)] + [(index, "events", batch) for index in indexes]
        with ThreadPoolExecutor(len(writes)) as executor:
            failures = [
                failure
                for failure in executor.map(lambda write: find_write_failure(cluster, *write), writes)
                if failure
            ]
        cluster.wait_until_healthy(indexes)
        assert not failures, (
            f"in a healthy cluster, {len(failures)} of {len(writes)} writes failed for {WRITE_TIMEOUT_SECONDS} s: "
            + "; ".join(failures)
        )
        return True


@pytest.mark.extended
def test_every_node_reaches_leader_at_its_new_address():
    """Every node reaches a leader at its new address.

    Steps, on four nodes that all have each other in --join. No disk is touched.
    1. Kill the three voters, and start them two seconds apart, as after a power loss.
    2. Restart the first two of them at new addresses, one at a time, as a container scheduler does. Wait until the
       cluster is healthy. If the third voter leads, restart it in place until another one does.
    3. For 30 s, try to begin a bulk load on the fourth node, and send live batches to every node.
    """
    # Only a set-up that ends with other voters is repeated. The first complete scenario decides.
    attempt_count = 16
    assert any(try_scenario() for _ in range(attempt_count)), f"no moved voter was elected in {attempt_count} attempts"


def list_members(cluster):
    return {node["url"]: (node["state"], node["zone"]) for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]}


def start_directory(cluster, directory_index, address_index):
    argv = [cluster.binary_path, "node", "--data-dir", cluster.get_data_directory(directory_index), "--threads", 1]
    argv += ["--listen", cluster.addresses[address_index], "--zone", f"zone-{directory_index % 3}"]
    argv += ["--join", ",".join(cluster.addresses[:3])]
    cluster.pids[address_index] = cluster.spawn_process(argv).pid


@pytest.mark.extended
def test_address_swap_does_not_cancel_removal():
    """An address swap does not cancel a removal.

    Steps: four nodes and an open load. `remove-node` on the fourth fails with "it is removed once that load is
    committed or aborted". Restart the third and the fourth node with each other's addresses, as containers may, the
    third first. Abort the load.
    """
    with ManualCluster(4, thread_count=1) as cluster:
        for index in range(4):
            cluster.start_node(index)
        cluster.initialize(4)
        cluster.wait_until_healthy([0, 1, 2, 3])
        cluster.create_dataset("ads")
        cluster.run_checked_command("load-begin", "ads", "--idempotency-key", "nightly")
        result = cluster.run_command("cluster", "remove-node", cluster.urls[3])
        assert "it is removed once that load" in result.stderr, result.stderr

        third_address, fourth_address = (3, 2)
        cluster.kill_nodes(2, 3)
        start_directory(cluster, 2, third_address)
        wait_until(lambda: cluster.request("GET", "/v1/ready", index=third_address)[0] == 200, 30, "the third node")
        start_directory(cluster, 3, fourth_address)
        time.sleep(3)
        cluster.run_checked_command("load-abort", "ads", "--load", "nightly")
        time.sleep(10)
        members = list_members(cluster)
        state, _ = members.get(cluster.urls[fourth_address], ("removed", None))
        assert state == "removed", f"the node that was being removed is {state}: {members}"


@pytest.mark.extended
def test_displaced_member_keeps_its_replicas():
    """A displaced member keeps its replicas.

    Steps: three nodes and 10,000 flushed events. Stop the nodes 1 and 2. Start node 1 at the address of node 2, as DHCP
    or a container network may assign it, and 10 s later node 2 at a new address.
    """
    with ManualCluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:

        def start_node(index, address_index):
            argv = ["node", "--data-dir", cluster.get_data_directory(index), "--zone", f"zone-{index}"]
            argv += ["--listen", cluster.addresses[address_index], "--join", cluster.addresses[0], "--threads", 1]
            cluster.pids[index] = cluster.spawn_process([cluster.binary_path, *argv, *cluster.node_options]).pid

        cluster.start_first_nodes(3)
        cluster.create_dataset("ads")
        sequence = cluster.send_rows("ads", [(f"u{number}", 1790000000, "click") for number in range(10_000)])
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence})[0] == 200
        wait_until(lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics")[1], 30, "log truncation")

        cluster.kill_nodes(1, 2)
        store_paths = list((cluster.get_data_directory(2) / "replicas").iterdir())
        address_index = 2
        start_node(1, address_index)
        wait_until(lambda: cluster.request("GET", "/v1/ready", index=address_index)[0] == 200, 60, "node 1")
        time.sleep(10)
        partitions = cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"]
        replica_count = min(len(partition["replicas"]) for partition in partitions)
        start_node(2, 5)
        cluster.wait_until_healthy([0, address_index, 5])
        time.sleep(3)
        kept_count = sum(path.exists() for path in store_paths)
        assert kept_count == len(store_paths), (
            f"partitions had {replica_count} replicas during the outage; node 2 kept {kept_count} of {len(store_paths)} stores"
        )


@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="An emptied node joins another cluster, which has taken an address of its `--join` list",
)
def test_empty_node_does_not_join_another_cluster():
    """An empty node does not join another cluster.

    Steps: found cluster A on three nodes and stop it. Found cluster B on an empty directory at the address of A's
    second node. Empty A's first node and start it with its old options.
    """
    with ManualCluster(3) as cluster:
        cluster.start_first_nodes(3)
        cluster.kill_nodes(0, 1, 2)
        for index in (0, 1):
            shutil.rmtree(cluster.get_data_directory(index))
        cluster.start_node(1, join_indexes=[])
        wait_until(lambda: cluster.request("POST", "/v1/cluster/init", {"node_count": 1}, index=1)[0] == 200, 30, "B")
        cluster.node_options = []
        cluster.start_node(0)
        try:
            wait_until(lambda: cluster.request("GET", "/v1/ready")[0] == 200, 15, "readiness")
        except TimeoutError:
            return
        pytest.fail("the node has joined the other cluster")


def create_rows(event_type):
    return [(f"user-{index}", 1790000000, event_type) for index in range(EVENT_COUNT)]


@pytest.mark.extended
def test_voter_with_old_disk_ignores_another_node_at_voter_address():
    """A voter with an old disk ignores another node at a voter address.

    Steps, on three nodes X, Y and Z:
    1. Commit 100 `first` events. Copy the disk of X.
    2. Kill Z. Commit 100 `second` events, which X and Y acknowledge.
    3. Kill X and Y. Start X with the copy. Start Z with its own disk at the address of Y, as DHCP or a container
       scheduler may assign it. Wait for 10 s.
    4. Start Y with its own disk at the former address of Z. Commit 100 `last` events, and count on every node. Only one
       disk is old, and no operator command is used. In a cluster of four, the same happens if the node that is no voter
       gets the address of Y.
    """
    x_index = 0
    y_index = 1
    z_index = 2
    # The indexes of the addresses at which Y and Z restart.
    new_y_index = z_index
    new_z_index = y_index
    with ManualCluster(5) as cluster:
        cluster.start_first_nodes(3)
        cluster.create_dataset("ads")
        cluster.send_rows("ads", create_rows("first"))
        cluster.kill_nodes(x_index)
        shutil.copytree(cluster.get_data_directory(x_index), cluster.directory / "copy")
        cluster.start_node(x_index)
        cluster.wait_until_healthy([0, 1, 2])

        cluster.kill_nodes(z_index)
        sequence = cluster.send_rows("ads", create_rows("second"))
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence})[0] == 200
        cluster.kill_nodes(x_index, y_index)

        new_indexes = [x_index, new_y_index, new_z_index]
        cluster.start_node(x_index, data_directory=cluster.directory / "copy", join_indexes=new_indexes)
        cluster.start_node(new_z_index, data_directory=cluster.get_data_directory(z_index), join_indexes=new_indexes)
        time.sleep(10)
        cluster.start_node(new_y_index, data_directory=cluster.get_data_directory(y_index), join_indexes=new_indexes)
        cluster.wait_until_healthy(new_indexes)

        sequence = cluster.send_rows("ads", create_rows("last"))
        expected = {"first": EVENT_COUNT, "second": EVENT_COUNT, "last": EVENT_COUNT}
        for index in new_indexes:
            query = {"type": "count", "breakdown": ["event_type"], "min_snapshot": sequence}
            answer = wait_until(
                lambda: (reply := cluster.query("ads", query, index=index))[0] == 200 and reply[1], 60, "an answer"
            )
            counts = {row["group"][0]: row["events"] for row in answer["rows"]}
            assert counts == expected, (
                f"{cluster.addresses[index]} counts {counts} at snapshot {answer['snapshot']}; expected {expected}"
            )


@pytest.mark.extended
def test_refused_removal_keeps_its_copies_beside_displaced_member():
    """A refused removal keeps its copies beside a displaced member.

    Steps, on three nodes whose addresses are reassigned, as by DHCP or a container runtime:
    1. Kill nodes 1 and 2. Node 1 starts again at the address of node 2, which is now listed as down. Commit 100 events.
    2. Run `remove-node` for node 0. It fails with 409, because node 0 must keep its vote while node 2 is down.
    3. Node 1 returns with an empty disk, and node 2 with its own. Count the events.
    """
    event_count = 100
    recovery_timeout = 30
    with ManualCluster(4, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:
        cluster.start_first_nodes(3)
        cluster.create_dataset("ads")

        cluster.kill_nodes(1, 2)
        moved_index = 2
        cluster.start_node(moved_index, data_directory=cluster.get_data_directory(1))
        sequence = cluster.send_rows("ads", [(f"u{number}", 1790000000, "view") for number in range(event_count)])
        query = {"type": "count", "min_snapshot": sequence, "timeout": "3s"}
        wait_until(lambda: cluster.query("ads", query)[0] == 200, 30, "the batch to be visible")
        time.sleep(10)

        status, reply = cluster.request("POST", "/v1/cluster/remove-node", {"node": cluster.addresses[0]})
        assert status == 409, reply
        time.sleep(10)
        store_count = len(list((cluster.get_data_directory(0) / "replicas").iterdir()))

        cluster.kill_nodes(moved_index)
        shutil.rmtree(cluster.get_data_directory(1))
        cluster.start_node(moved_index, data_directory=cluster.get_data_directory(1), join_indexes=range(4))
        cluster.start_node(1, data_directory=cluster.get_data_directory(2), join_indexes=range(4))
        deadline = time.monotonic() + recovery_timeout
        while (response := cluster.query("ads", query, index=1))[0] != 200 and time.monotonic() < deadline:
            time.sleep(0.5)
        assert response[0] == 200, f"node 0 kept {store_count} stores after the 409, and the query gave {response[1]}"
        assert response[1]["rows"][0]["events"] == event_count, f"the rows are {response[1]['rows']}"
