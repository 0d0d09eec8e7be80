"""`abandon-data` gives up only what no replica has."""

import os
import re
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from support.data_directories import copy_data_directory
from support.harness import Cluster, wait_until
from support.history_cluster import NamespaceCluster, Node
from support.manual_cluster import ManualCluster
from support.replica_groups import EVENT_COUNT, commit_batch, list_nodes


@pytest.mark.extended
def test_abandon_data_does_not_continue_from_damaged_store():
    """`abandon-data` does not continue from a damaged store.

    Steps: three nodes with 10,000 events. Copy the disk of node 0, grow to six nodes, and commit a batch. Destroy the
    three replicas of the partitions that left node 0. That node returns with the copy, in which one byte of a run of
    such a partition is changed. Run `cluster abandon-data`, and erase 100 users.
    """
    timeout_seconds = 30
    with ManualCluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:

        def wait_for_log_truncation() -> None:
            time.sleep(5)
            wait_until(lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics")[1], 30, "an empty log")

        def is_balanced() -> bool:
            nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
            store_counts = [len(list(cluster.get_data_directory(index).glob("replicas/*"))) for index in range(6)]
            return [node["partition_count"] for node in nodes] == store_counts == [8] * 6

        cluster.start_first_nodes(3)
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [(f"u{number}", 1790000000, "click") for number in range(10_000)])
        wait_for_log_truncation()
        cluster.kill_nodes(0)
        old_directory = shutil.copytree(cluster.get_data_directory(0), cluster.directory / "old")
        for index in (0, 3, 4, 5):
            cluster.start_node(index)
        cluster.wait_until_healthy(range(6))
        wait_until(is_balanced, 90, "the rebalancing")
        cluster.send_rows("ads", [("ana", 1790000000, "view")])
        wait_for_log_truncation()

        cluster.kill_nodes(0, 3, 4, 5)
        run_path = max(old_directory.glob("replicas/*/*.run"))
        content = bytearray(run_path.read_bytes())
        content[100] ^= 0xFF
        run_path.write_bytes(content)
        shutil.rmtree(cluster.get_data_directory(0))
        shutil.move(old_directory, cluster.get_data_directory(0))
        cluster.start_node(0)
        time.sleep(10)
        result = cluster.run_command(
            "cluster", "abandon-data", *cluster.urls[3:], "--accept-data-loss", "--url", cluster.urls[1], timeout=300
        )
        if result.returncode != 0:
            assert "replicas/" in result.stderr, result.stderr
            return
        status, reply = cluster.request(
            "POST", "/v1/datasets/ads/deletions", {"user_ids": [f"u{number}" for number in range(100)]}
        )
        assert status == 200, reply
        query = {"type": "count", "min_snapshot": reply["sequence"]}
        deadline = time.monotonic() + timeout_seconds
        while cluster.query("ads", query, timeout=2)[0] != 200:
            directory_count = len(list(cluster.get_data_directory(0).glob("replicas/*")))
            assert time.monotonic() < deadline, (
                f"{timeout_seconds} s after abandon-data, node 0 has {directory_count} store directories, "
                f"and a query gets {cluster.query('ads', {'type': 'count'})}"
            )
            time.sleep(1)


BATCH_EVENT_COUNT = 1000


def send_batch(cluster, dataset_name, timestamp):
    rows = "".join(f"u{number},{timestamp},click\n" for number in range(BATCH_EVENT_COUNT))
    status, body = cluster.request(
        "POST",
        f"/v1/datasets/{dataset_name}/events",
        "user_id,timestamp,event_type\n" + rows,
        {"Content-Type": "text/csv"},
    )
    assert status == 200, body
    return body["sequence"]


def count_events(cluster, dataset_name, **fields):
    status, body = cluster.query(dataset_name, {"type": "count", **fields})
    return sum(row["events"] for row in body["rows"]) if status == 200 else f"status {status}"


def test_abandon_data_gives_up_damaged_log_segment():
    """`abandon-data` gives up a damaged log segment.

    Steps: one node with the datasets `ads` and `other`. Send a live batch to `ads`, kill the node before its next
    flush, flip one bit in that batch's file in `slices/`, and start the node. Send a batch to `other`. Run `cluster
    abandon-data --accept-data-loss`, the documented remedy for a damaged file in a cluster of one node, and wait.
    """
    with Cluster(1) as cluster:
        for dataset_name in ("ads", "other"):
            assert cluster.request("PUT", f"/v1/datasets/{dataset_name}", {})[0] == 200
            send_batch(cluster, dataset_name, 1790000000)
            cluster.run_checked_command("dataset", "compact", dataset_name)
        slices_directory = Path(cluster.nodes[0]["data_dir"]) / "slices"
        earlier_paths = set(slices_directory.iterdir())
        assert (
            count_events(cluster, "ads", min_snapshot=send_batch(cluster, "ads", 1790000001)) == 2 * BATCH_EVENT_COUNT
        )
        cluster.kill_nodes(0)
        (segment_path,) = set(slices_directory.iterdir()) - earlier_paths
        content = bytearray(segment_path.read_bytes())
        content[len(content) // 2] ^= 1
        segment_path.write_bytes(content)
        cluster.restart_nodes(0)
        wait_until(lambda: cluster.request("GET", "/v1/ready")[0] == 200, 30, "readiness")
        send_batch(cluster, "other", 1790000002)
        result = cluster.run_command("cluster", "abandon-data", "--accept-data-loss")

        deadline = time.monotonic() + 30
        while True:
            ads_count, other_count = count_events(cluster, "ads"), count_events(cluster, "other")
            is_recovered = isinstance(ads_count, int) and other_count == 2 * BATCH_EVENT_COUNT
            if is_recovered or time.monotonic() > deadline:
                break
            time.sleep(1)
        status = cluster.request("GET", "/v1/cluster")[1]
        assert is_recovered, (
            f"30 s after abandon-data (exit {result.returncode}): ads gives {ads_count}, other has {other_count} of "
            f"{2 * BATCH_EVENT_COUNT} events, unavailable_partitions={status['unavailable_partitions']}, "
            f"losses={status.get('losses')}, lag_seconds={status['lag_seconds']}"
        )


def request_with_retries(node, path, body, timeout):
    """Return the first successful (status, reply) of a POST, or the last one within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while (response := node.send_request("POST", path, body, timeout=30)[:2])[0] != 200 and time.monotonic() < deadline:
        time.sleep(1)
    return response


def displace_empty_member(cluster):
    cluster.set_rules(cluster.build_cut_rules(cluster.nodes, [Node(cluster, 6)], "reject with tcp reset"))
    new_node = cluster.add_node()
    wait_until(lambda: len(cluster.get_status()["nodes"]) == 7, 30, "the seventh node to join")
    time.sleep(5)
    cluster.kill_node(new_node)
    new_node.is_member = False
    cluster.set_rules([])
    member = next(node for node in cluster.nodes if node not in cluster.find_nodes("voter"))
    cluster.kill_node(member)
    member.host, member.port, member.address = new_node.host, new_node.port, new_node.address
    cluster.nodes.remove(new_node)
    cluster.start_node(member)
    wait_until(lambda: member.send_request("GET", "/v1/ready")[0] == 200, 30, "the restarted member")
    time.sleep(8)
    wait_until(lambda: cluster.get_status()["under_replicated_partitions"] == 0, 30, "three replicas")


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_abandon_data_ignores_displaced_member_without_data():
    """`abandon-data` ignores a displaced member without data.

    Steps, on six nodes:
    1. A seventh node joins behind a firewall, so it gets no data, and is switched off. A member restarts at its
       address. (A member with data is in the same state once its partitions are rebuilt.)
    2. Commit a load. Destroy the three replicas of a partition.
    3. Run `abandon-data` for those three, and count.
    """
    with (
        tempfile.TemporaryDirectory() as directory,
        NamespaceCluster(directory, 6, ["--flush-interval", "10m"], thread_count=1) as cluster,
    ):
        displace_empty_member(cluster)
        voters, first_node = cluster.find_nodes("voter"), cluster.nodes[0]
        groups = [
            [node for node in cluster.nodes if f"http://{node.address}" in partition["replicas"]]
            for partition in first_node.send_request("GET", "/v1/cluster/partitions")[1]["partitions"]
        ]
        lost_nodes = min(groups, key=lambda group: sum(node in voters for node in group))
        entry_node = next(node for node in cluster.nodes if node not in lost_nodes)
        path = cluster.directory / "events.csv"
        path.write_text("user_id,timestamp,event_type\n" + "".join(f"u{n},1790000000,click\n" for n in range(1000)))
        environment = {**os.environ, "USERSEQ_URL": f"http://{entry_node.address}"}
        subprocess.run([cluster.binary_path, "load", "ads", path], env=environment, check=True, capture_output=True)
        for node in lost_nodes:
            cluster.kill_node(node)

        body = {"lost_nodes": [node.address for node in lost_nodes]}
        response = request_with_retries(entry_node, "/v1/cluster/abandon-data", body, 30)
        answer = request_with_retries(entry_node, "/v1/datasets/ads/query", {"type": "count"}, 20)
        states = [node["state"] for node in cluster.get_status()["nodes"]]
        assert response[0] == answer[0] == 200, f"abandon-data got {response}, and a count {answer}; nodes: {states}"


@pytest.mark.extended
def test_abandon_data_succeeds_once_refused_stores_are_removed():
    """`abandon-data` succeeds once the refused stores are removed.

    Steps: three nodes with 10,000 events. Copy the disk of node 0, grow to six nodes, and erase a user. The three
    replicas of the partitions that left node 0 lose their `replicas` directories, and node 0 returns with the copy, so
    it is a former replica that lacks the erasure. Run `cluster abandon-data`. After each refusal, stop the node that it
    names, remove all of its stores, start it and repeat the command.
    """
    round_count = 6
    restart_seconds = 10
    with ManualCluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:

        def wait_for_log_truncation() -> None:
            time.sleep(5)
            wait_until(lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics")[1], 30, "an empty log")

        def is_balanced() -> bool:
            nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
            store_counts = [len(list(cluster.get_data_directory(index).glob("replicas/*"))) for index in range(6)]
            return [node["partition_count"] for node in nodes] == store_counts == [8] * 6

        def remove_stores(*indexes: int) -> None:
            cluster.kill_nodes(*indexes)
            for index in indexes:
                shutil.rmtree(cluster.get_data_directory(index) / "replicas")
                cluster.start_node(index)

        cluster.start_first_nodes(3)
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [(f"u{number}", 1790000000, "click") for number in range(10_000)])
        wait_for_log_truncation()
        cluster.kill_nodes(0)
        old_directory = shutil.copytree(cluster.get_data_directory(0), cluster.directory / "old")
        for index in (0, 3, 4, 5):
            cluster.start_node(index)
        cluster.wait_until_healthy(range(6))
        wait_until(is_balanced, 90, "the rebalancing")
        assert cluster.request("POST", "/v1/datasets/ads/deletions", {"user_ids": ["u7"]})[0] == 200
        wait_for_log_truncation()

        remove_stores(3, 4, 5)
        cluster.kill_nodes(0)
        shutil.rmtree(cluster.get_data_directory(0))
        shutil.move(old_directory, cluster.get_data_directory(0))
        cluster.start_node(0)
        named_indexes = []
        for _ in range(round_count):
            time.sleep(restart_seconds)
            result = cluster.run_command("cluster", "abandon-data", "--accept-data-loss", "--url", cluster.urls[1])
            if result.returncode == 0:
                return
            match = re.search(r"replicas/\S+ on (\S+)", result.stderr)
            assert match, result.stderr
            named_indexes.append(cluster.addresses.index(match[1]))
            remove_stores(named_indexes[-1])
        pytest.fail(f"the stores of the nodes {named_indexes} were removed in turn; the last error: {result.stderr}")


def commit_and_flush_batch(cluster, index, event_count, timestamp):
    rows = "".join(f"u{number},{timestamp},click\n" for number in range(event_count))
    status, body = cluster.request(
        "POST",
        "/v1/datasets/ads/events",
        "user_id,timestamp,event_type\n" + rows,
        {"Content-Type": "text/csv"},
        index=index,
    )
    assert status == 200, body
    assert cluster.query("ads", {"type": "count", "min_snapshot": body["sequence"]}, index=index)[0] == 200
    wait_until(
        lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics", index=index)[1],
        30,
        "the log's truncation",
    )


@pytest.mark.extended
def test_abandon_data_keeps_events_of_older_replica():
    """`abandon-data` keeps the events of an older replica.

    Steps: six nodes and 10,000 flushed events. Copy the data directory of one node that is no voter, as a volume
    snapshot does. Commit 100 more events and wait until the log is truncated. Destroy that node and the two others of
    its replica group. Start it from the copy, and run `cluster abandon-data` with the other two.
    """
    old_event_count = 10_000
    with Cluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:
        nodes = {cluster.urls.index(node["url"]): node for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]}
        voter = next(index for index, node in nodes.items() if node["voter"])
        restored, *destroyed = (index for index, node in nodes.items() if not node["voter"])
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        commit_and_flush_batch(cluster, voter, old_event_count, 1790000000)
        copy_data_directory(cluster, restored)
        commit_and_flush_batch(cluster, voter, 100, 1790000001)

        cluster.kill_nodes(restored, *destroyed)
        shutil.rmtree(cluster.nodes[restored]["data_dir"])
        shutil.move(cluster.directory / "copy", cluster.nodes[restored]["data_dir"])
        cluster.restart_nodes(restored)
        wait_until(
            lambda: (
                sorted(node["state"] for node in cluster.request("GET", "/v1/cluster", index=voter)[1]["nodes"])
                == ["down"] * 2 + ["up"] * 4
            ),
            60,
            "two nodes to be declared down",
        )
        result = cluster.run_command(
            "cluster",
            "abandon-data",
            *(cluster.urls[index] for index in destroyed),
            "--accept-data-loss",
            "--url",
            cluster.urls[voter],
        )
        if result.returncode != 0:
            return print(f"abandon-data refused: {result.stderr}")
        time.sleep(3)
        wait_until(lambda: cluster.query("ads", {"type": "count"}, index=voter)[0] == 200, 30, "queries to resume")
        event_count = cluster.query("ads", {"type": "count"}, index=voter)[1]["rows"][0]["events"]
        assert event_count >= old_event_count, (
            f"the dataset has {event_count} events, expected at least {old_event_count}"
        )


def abandon_group(cluster, voter, group):
    """Destroy `group`, start its first node from the copy, and return the result of `abandon-data`."""
    restored, *destroyed = group
    cluster.kill_nodes(*group)
    shutil.rmtree(cluster.nodes[restored]["data_dir"])
    shutil.move(cluster.directory / "copy", cluster.nodes[restored]["data_dir"])
    cluster.restart_nodes(restored)

    def list_states():
        return sorted(node["state"] for node in cluster.request("GET", "/v1/cluster", index=voter)[1]["nodes"])

    wait_until(lambda: cluster.request("GET", "/v1/ready", index=restored)[0] == 200, 30, "readiness")
    wait_until(lambda: list_states() == ["down"] * 2 + ["up"] * 4, 60, "two nodes to be declared down")
    urls = [cluster.urls[index] for index in destroyed]
    return cluster.run_command("cluster", "abandon-data", *urls, "--accept-data-loss", "--url", cluster.urls[voter])


@pytest.mark.extended
def test_abandon_data_keeps_table_that_old_copy_has():
    """`abandon-data` keeps a table that an old copy has.

    Steps: six nodes. Put a table of 1,000 rows and commit a batch. Copy the data directory of a node that is no voter,
    and commit another batch of events. Destroy the replica group of that node, start it from the copy, and run `cluster
    abandon-data` with the other two. Query by a column of the table.
    """

    def count_events(cluster, index):
        query = {"type": "count", "breakdown": ["event_type"], "cache": False}
        wait_until(lambda: cluster.query("ads", query, index=index)[0] == 200, 30, "an answer")
        return {row["group"][0]: row["events"] for row in cluster.query("ads", query, index=index)[1]["rows"]}

    with Cluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:
        voter, group = list_nodes(cluster)
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        rows = "user_id,tier\n" + "".join(f"u{number},gold\n" for number in range(EVENT_COUNT))
        assert (
            cluster.request("PUT", "/v1/datasets/ads/tables/t?key=user_id", rows, {"Content-Type": "text/csv"})[0]
            == 200
        )
        commit_batch(cluster, voter, "first", "2026-11-01")
        copy_data_directory(cluster, group[0])
        commit_batch(cluster, voter, "second", "2026-11-02")
        result = abandon_group(cluster, voter, group)
        assert result.returncode == 0, result.stderr
        time.sleep(3)
        count_events(cluster, voter)
        status, reply = cluster.query("ads", {"type": "count", "breakdown": ["t.tier"]}, index=voter)
        assert status == 200 and [row["group"] for row in reply["rows"]] == [["gold"]], f"{status} {reply}"


def restart_node(cluster, index):
    cluster.restart_nodes(index)
    wait_until(lambda: cluster.request("GET", "/v1/ready", index=index)[0] == 200, 30, "readiness")


def test_refused_abandon_data_removes_no_node():
    """A refused `abandon-data` removes no node.

    Steps: six nodes. Copy the data directory of a node that is no voter. Delete some events, commit another batch and
    wait until the log is truncated. Kill the replica group of that node, start it from the copy, and run `cluster
    abandon-data` with the other two, which refuses. Then start one of those two with its own disk.
    """
    event_count = 1_000
    recovery_timeout = 30
    query = {"type": "count", "breakdown": ["event_type"], "cache": False}

    def commit_batch(cluster, index, event_type, date):
        rows = "".join(f"u{number},{date}T12:00:00Z,{event_type}\n" for number in range(event_count))
        body, headers = "user_id,timestamp,event_type\n" + rows, {"Content-Type": "text/csv"}
        status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, headers, index=index)
        assert status == 200, reply
        assert cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]}, index=index)[0] == 200
        wait_until(
            lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics", index=index)[1],
            60,
            "the truncation",
        )

    with Cluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:
        nodes = {cluster.urls.index(node["url"]): node for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]}
        voter = next(index for index, node in nodes.items() if node["voter"])
        restored, *lost = [index for index, node in nodes.items() if not node["voter"]]
        data_directory = cluster.nodes[restored]["data_dir"]
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        commit_batch(cluster, voter, "deleted", "2026-01-01")
        cluster.kill_nodes(restored)
        shutil.copytree(data_directory, cluster.directory / "copy")
        restart_node(cluster, restored)
        assert cluster.request("POST", "/v1/datasets/ads/deletions", {"before": "2026-02-01T00:00:00Z"})[0] == 200
        commit_batch(cluster, voter, "kept", "2026-03-01")

        cluster.kill_nodes(restored, *lost)
        shutil.rmtree(data_directory)
        shutil.move(cluster.directory / "copy", data_directory)
        restart_node(cluster, restored)

        def list_states():
            return sorted(node["state"] for node in cluster.request("GET", "/v1/cluster", index=voter)[1]["nodes"])

        wait_until(lambda: list_states() == ["down"] * 2 + ["up"] * 4, 60, "two nodes to be declared down")
        arguments = [*(cluster.urls[index] for index in lost), "--accept-data-loss", "--url", cluster.urls[voter]]
        result = cluster.run_command("cluster", "abandon-data", *arguments)
        assert "no loss is recorded" in result.stderr, result.stderr
        restart_node(cluster, lost[0])
        deadline = time.monotonic() + recovery_timeout
        while (response := cluster.query("ads", query, index=voter))[0] != 200 and time.monotonic() < deadline:
            time.sleep(0.5)
        paths = os.listdir(os.path.join(cluster.nodes[lost[0]]["data_dir"], "replicas"))
        assert response[0] == 200, f"the query gave {response[1]}; the returning node has {len(paths)} stores"
        counts = {row["group"][0]: row["events"] for row in response[1]["rows"]}
        assert counts == {"kept": event_count}, f"the counts are {counts}"


@pytest.mark.slow
def test_returning_member_keeps_last_copy_of_partition():
    """A returning member keeps the last copy of a partition.

    Steps: six nodes and 10,000 flushed events; nothing is written afterwards. Stop a node that is no voter for over
    five minutes, until its partitions are rebuilt on the other node of its zone. Destroy the three nodes that now store
    them. Start the stopped node with its intact disk, and run `cluster abandon-data` with the destroyed nodes.
    """
    EVENT_COUNT = 10_000
    with Cluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:

        def get_nodes(index):
            status = cluster.request("GET", "/v1/cluster", index=index)[1]
            return {cluster.urls.index(node["url"]): node for node in status["nodes"]}

        wait_until(lambda: cluster.request("GET", "/v1/cluster")[1]["under_replicated_partitions"] == 0, 60, "voters")
        nodes = get_nodes(0)
        returning, *destroyed = (index for index, node in nodes.items() if not node["voter"])
        destroyed += [
            index for index, node in nodes.items() if node["voter"] and node["zone"] == nodes[returning]["zone"]
        ]
        survivor = next(index for index in nodes if index not in (returning, *destroyed))
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        rows = "user_id,timestamp,event_type\n" + "".join(f"u{n},1790000000,click\n" for n in range(EVENT_COUNT))
        status, body = cluster.request("POST", "/v1/datasets/ads/events", rows, {"Content-Type": "text/csv"})
        assert status == 200, body
        assert cluster.query("ads", {"type": "count", "min_snapshot": body["sequence"]})[0] == 200
        wait_until(lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics")[1], 30, "log truncation")

        cluster.kill_nodes(returning)
        time.sleep(300)
        wait_until(lambda: get_nodes(survivor)[returning]["partition_count"] == 0, 120, "the rebuild")
        cluster.kill_nodes(*destroyed)
        wait_until(lambda: all(get_nodes(survivor)[index]["state"] == "down" for index in destroyed), 60, "down nodes")
        replica_directory = Path(cluster.nodes[returning]["data_dir"]) / "replicas"
        store_paths = list(replica_directory.iterdir())
        cluster.restart_nodes(returning)
        wait_until(lambda: get_nodes(survivor)[returning]["state"] == "up", 60, "the returning node")
        time.sleep(10)
        kept_count = sum(path.exists() for path in store_paths)

        lost_urls = [cluster.urls[index] for index in destroyed]
        result = cluster.run_command(
            "cluster", "abandon-data", *lost_urls, "--accept-data-loss", "--url", cluster.urls[survivor]
        )
        if result.returncode != 0:
            assert kept_count == len(store_paths), f"the node kept {kept_count} of {len(store_paths)} stores"
            return print(f"abandon-data refused: {result.stderr}")
        time.sleep(3)
        wait_until(lambda: cluster.query("ads", {"type": "count"}, index=survivor)[0] == 200, 30, "queries to resume")
        event_count = cluster.query("ads", {"type": "count"}, index=survivor)[1]["rows"][0]["events"]
        assert event_count == EVENT_COUNT, (
            f"the returning node kept {kept_count} of {len(store_paths)} stores before abandon-data; "
            f"the dataset has {event_count} events, expected {EVENT_COUNT}"
        )
