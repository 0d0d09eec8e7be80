"""`remove-node` finishes, or names what blocks it."""

import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import Cluster, wait_until
from support.manual_cluster import ManualCluster


@pytest.mark.extended
def test_cancelled_audience_save_leaves_no_open_load():
    """A cancelled `audience save` leaves no open load.

    Steps, on four nodes:
    1. Load 100,000 users, begin to save a funnel cell as an audience, and close the connection after 0.5 s, as Ctrl-C
       does.
    2. After 10 s, list the loads. If one is open, run `cluster remove-node` for a node that is not a voter.
    """
    dataset_path = "/v1/datasets/ads"
    with Cluster(4, thread_count=1) as cluster:
        rows = "".join(
            f"u{user},{1790000000 + step},click,c{(user + step) % 50}\n" for user in range(100_000) for step in range(3)
        )
        cluster.run_checked_command(
            "load", "ads", cluster.write_file("events.csv", "user_id,timestamp,event_type,campaign\n" + rows)
        )
        query = {
            "type": "funnel",
            "steps": [{}, {}, {}],
            "breakdown": ["campaign"],
            "sample": {"rows": [{}], "cell": "/users/0"},
        }
        status, response = cluster.request("PUT", f"{dataset_path}/audiences/entrants", query, timeout=0.5)
        assert status in (0, 200), (status, response)
        time.sleep(10)
        open_loads = [
            load for load in cluster.request("GET", f"{dataset_path}/loads")[1]["loads"] if load["state"] != "committed"
        ]
        if not open_loads:
            return
        url = next(node["url"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if not node["voter"])
        try:
            process = cluster.run_command("cluster", "remove-node", url, timeout=45)
            removal = f"exited with {process.returncode}: {process.stderr.strip()}"
        except subprocess.TimeoutExpired:
            removal = "did not return in 45 s"
        pytest.fail(f"the cancelled save left {open_loads}; remove-node {removal}")


@pytest.mark.slow
def test_blocked_removal_names_no_unrelated_load():
    """A blocked removal names no unrelated load.

    Steps: with one load open, remove one of four nodes, which fails and names that load. Begin a second load and repeat
    the command. Commit the first load shortly before the command's timeout of 10 s.
    """
    # The removal that follows the commit races with the timeout.
    for commit_delay_seconds in (9, 9.5, 8.5, 9.75, 8):
        with Cluster(4, thread_count=1) as cluster, ThreadPoolExecutor(1) as executor:

            def remove_node():
                return cluster.run_command("cluster", "remove-node", cluster.urls[3], "--url", cluster.urls[0])

            path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,2026-11-01,click\n")
            cluster.run_command("load-begin", "ads", path, "--idempotency-key", "night", check=True)
            cluster.run_command("load-add", "ads", "--load", "night", "--part", 0, path, check=True)
            result = remove_node()
            assert 'dataset "ads"' in result.stderr, result.stderr
            cluster.run_command("load-begin", "unrelated", path, check=True)
            removal = executor.submit(remove_node)
            time.sleep(commit_delay_seconds)
            cluster.run_command("load-commit", "ads", "--load", "night", "--parts", 1, check=True)
            message = removal.result().stderr
            wait_until(lambda: len(cluster.request("GET", "/v1/cluster")[1]["nodes"]) == 3, 120, "the node's removal")
            if 'dataset "unrelated"' in message:
                pytest.fail(f"the node was removed while the named load is open: {message}")


def count_down_nodes(cluster):
    status, response = cluster.request("GET", "/v1/cluster", index=1)
    return sum(node["state"] == "down" for node in response["nodes"]) if status == 200 else 0


def test_removal_beside_down_zone_returns_or_names_nodes():
    """A removal beside a down zone returns or names the nodes.

    Steps: six nodes in three zones, with 1,000 events. Kill both nodes of one zone, and remove a healthy node of
    another.
    """
    removal_timeout = 90
    with Cluster(6, node_options=["--memory-limit", "400MB"], thread_count=1) as cluster:
        rows = "".join(f"{user},2026-01-01T00:00:00Z,click\n" for user in range(1000))
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        cluster.run_checked_command("load", "ads", path)
        cluster.kill_nodes(
            *(index for index, node in enumerate(cluster.nodes) if node["zone"] == cluster.nodes[0]["zone"])
        )
        wait_until(lambda: count_down_nodes(cluster) == 2, 60, "two nodes with the state down")
        try:
            removal = cluster.run_command(
                "cluster",
                "remove-node",
                cluster.urls[5],
                timeout=removal_timeout,
                environment={"USERSEQ_URL": cluster.urls[1]},
            )
            print(f"remove-node exited with {removal.returncode}: {removal.stderr.strip()}")
        except subprocess.TimeoutExpired:
            partitions = cluster.request("GET", "/v1/cluster/partitions", index=1)[1]["partitions"]
            move_count = sum(len(partition["incoming"]) for partition in partitions)
            pytest.fail(f"remove-node did not return within {removal_timeout} s, with {move_count} moves in progress")


def test_removal_does_not_wait_for_flush_interval():
    """A removal does not wait for the flush interval.

    Steps: seven nodes with `--flush-interval 10m`, a dataset with one live batch, and an idle one. Load a file into a
    third dataset once a second, and remove a node.
    """
    node_count = 7
    timeout_seconds = 60
    with ManualCluster(node_count, node_options=["--flush-interval", "10m"], thread_count=1) as cluster:
        cluster.start_first_nodes(node_count)
        for name in ("live", "idle"):
            cluster.create_dataset(name)
        cluster.send_rows("live", [(f"u{number}", 1790000000, "click") for number in range(1000)])
        stop_event = threading.Event()

        def load_file():
            rows = "".join(f"u{number},{time.time():.3f},click\n" for number in range(1000))
            path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
            result = cluster.run_command("load", "loaded", path)
            assert result.returncode == 0, result.stderr

        def repeat_loads():
            while not stop_event.wait(1):
                load_file()

        load_file()
        with ThreadPoolExecutor() as executor:
            loads, start_time, status = executor.submit(repeat_loads), time.monotonic(), None
            try:
                while status != 200 and time.monotonic() - start_time < timeout_seconds:
                    status, _ = cluster.request("POST", "/v1/cluster/remove-node", {"node": cluster.urls[-1]})
            finally:
                stop_event.set()
            loads.result()
        print(f"status {status} after {time.monotonic() - start_time:.1f} s")
        nodes = [(node["state"], node["partition_count"]) for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]]
        assert status == 200, f"the node is not removed; (state, partition_count) of the nodes: {nodes}"


@pytest.mark.extended
def test_removal_beside_dead_node_keeps_three_voters():
    """A removal beside a dead node keeps three voters.

    Steps: of four nodes, kill the only one of the third zone. Remove one of the two nodes of the first zone.
    """
    node_count = 4
    removal_timeout = 40
    with ManualCluster(node_count, thread_count=1) as cluster:
        for index in range(node_count):
            cluster.start_node(index)
        cluster.initialize(node_count)
        cluster.wait_until_healthy(list(range(node_count)))
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [(f"u{number}", 1790000000, "view") for number in range(100)])
        cluster.kill_nodes(2)

        def list_nodes():
            status, reply = cluster.request("GET", "/v1/cluster")
            nodes = reply["nodes"] if status == 200 else []
            return [(node["state"], node["voter"], node["partition_count"]) for node in nodes]

        wait_until(
            lambda: any(node[:2] == ("down", False) for node in list_nodes()), 30, "the dead node's vote to move"
        )
        time.sleep(1)
        body = {"node": cluster.addresses[3]}
        status, reply = cluster.request("POST", "/v1/cluster/remove-node", body, timeout=removal_timeout)
        context = f"remove-node gave {reply}; the states, votes and partition counts are {list_nodes()}"
        assert sum(is_voter for _, is_voter, _ in list_nodes()) == 3, context
        assert status == 409 and cluster.addresses[2] in reply["error"]["message"], context
        cluster.start_node(2)
        wait_until(lambda: [node[:2] for node in list_nodes()] == [("up", True)] * 3, removal_timeout, "the removal")


def test_removal_names_load_whose_commit_was_refused():
    """A removal names a load whose commit was refused.

    Steps: four nodes. Begin a load, add a part with two conflicting rows, and run `load-commit`, which fails with 409
    and leaves the load uncommitted. Run `cluster remove-node`.
    """
    content = "user_id,timestamp,event_type,event_id,amount\na,1790000000,purchase,1,1\na,1790000000,purchase,1,2\n"
    with Cluster(4, thread_count=1) as cluster:
        path = cluster.write_file("events.csv", content)
        cluster.run_checked_command("load-begin", "ads", path, "--idempotency-key", "night")
        cluster.run_checked_command("load-add", "ads", "--load", "night", "--part", "0", path)
        assert cluster.run_command("load-commit", "ads", "--load", "night", "--parts", "1").returncode == 1
        try:
            result = cluster.run_command("cluster", "remove-node", cluster.urls[3], timeout=75)
        except subprocess.TimeoutExpired:
            nodes = [
                (node["state"], node["partition_count"]) for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]
            ]
            pytest.fail(f"remove-node did not return within 75 s; (state, partition_count) of the nodes: {nodes}")
        assert result.returncode == 0 or "load" in result.stderr, f"remove-node failed with {result.stderr}"


def test_removed_node_forwards_batch_with_new_column():
    """A removed node forwards a batch with a new column.

    Steps: four nodes. Remove one with `cluster remove-node`, and leave it running. Send it a plain batch, and then, for
    10 s, a batch with a new column and `?add_columns=true`.
    """
    entry_index = 3
    timeout_seconds = 10
    with Cluster(4, thread_count=1) as cluster:

        def send_batch(column: str):
            body = f"user_id,timestamp,event_type,{column}\nana,1790000000,click,1\n"
            path = "/v1/datasets/ads/events?add_columns=true"
            return cluster.request("POST", path, body, {"Content-Type": "text/csv"}, index=entry_index)

        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"cost": "integer"}})[0] == 200
        cluster.run_checked_command("cluster", "remove-node", cluster.urls[entry_index])
        wait_until(lambda: send_batch("cost")[0] == 200, timeout_seconds, "the commit of a plain batch")
        deadline = time.monotonic() + timeout_seconds
        while (reply := send_batch("slot"))[0] != 200:
            assert time.monotonic() < deadline, f"a plain batch got 200, but one with a new column gets {reply}"
            time.sleep(0.5)
