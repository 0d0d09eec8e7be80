"""Nodes that are isolated in one or both directions."""

import os
import re
import shutil
import signal
import socket
import tempfile
import threading
import time
from pathlib import Path

import pytest

from support.harness import Cluster, find_free_ports, wait_until
from support.history_cluster import NamespaceCluster
from support.manual_cluster import ManualCluster

VISIBILITY_TIMEOUT_SECONDS = 120
BATCH = "user_id,timestamp,event_type\nana,2026-06-01T00:00:00Z,click\n"


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_node_without_outbound_connections_does_not_hold_log_floor():
    """A node without outbound connections does not hold the log floor.

    Steps: six nodes in private namespaces. Drop every connection that one non-voter opens; those that others open to it
    work. Commit one batch per second for 60 s.
    """
    batch_count = 60
    with (
        tempfile.TemporaryDirectory() as directory,
        NamespaceCluster(directory, 6, ["--flush-interval", "2s"], thread_count=1) as cluster,
    ):
        voters, leader = cluster.find_nodes("voter"), cluster.find_nodes("leader")[0]
        cut_node = next(node for node in cluster.nodes if node not in voters)
        assert leader.send_request("PUT", "/v1/datasets/ads", {})[0] == 200
        inbound_rules = []
        cluster.set_rules(cluster.build_cut_rules([cut_node], cluster.nodes) + inbound_rules)
        for batch_index in range(batch_count):
            body = "user_id,timestamp,event_type\n" + "".join(
                f"u{number},{1790000000 + batch_index},click\n" for number in range(100)
            )
            status, reply, _ = leader.send_request(
                "POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"}
            )
            assert status in (200, 429, 503), reply
            time.sleep(1)
        report = leader.send_request("GET", "/v1/cluster")[1]
        state = next(entry["state"] for entry in report["nodes"] if entry["url"].rstrip("/").endswith(cut_node.address))
        metrics = leader.send_request("GET", "/metrics", is_raw=True)[1].decode()
        segment_count = int(re.search(r"^userseq_log_segments (\d+)", metrics, re.MULTILINE)[1])
        assert state == "down" or report["under_replicated_partitions"] > 0 or segment_count < batch_count // 2, (
            f"the node is {state} and under_replicated_partitions is 0, but the log retains {segment_count} of {batch_count} segments"
        )


NODE_COUNT = 9


def list_client_ports(pid):
    """Return the local ports of the TCP sockets of process `pid`."""
    inodes = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        try:
            inodes.add(os.readlink(path).removeprefix("socket:[").removesuffix("]"))
        except OSError:
            pass
    rows = [line.split() for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]]
    return {int(row[1].partition(":")[2], 16) for row in rows if row[9] in inodes}


def shut_down_socket(connection):
    try:
        connection.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


class Proxy:
    def __init__(self, target_port):
        self.target_port, self.clients_by_port, self.refused_pid = target_port, {}, None
        self.listener = socket.create_server(("127.0.0.1", find_free_ports(1)))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def refuse_process(self, pid):
        self.refused_pid = pid
        for port in list_client_ports(pid) & set(self.clients_by_port) if pid else ():
            shut_down_socket(self.clients_by_port[port])

    def accept_connections(self):
        while True:
            client, (_, port) = self.listener.accept()
            try:
                if self.refused_pid and port in list_client_ports(self.refused_pid):
                    raise ConnectionRefusedError
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            self.clients_by_port[port] = client
            for source, target in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=(source, target), daemon=True).start()

    @staticmethod
    def forward_bytes(source, target):
        try:
            while chunk := source.recv(65536):
                target.sendall(chunk)
        except OSError:
            pass
        shut_down_socket(target)


def found_cluster_behind_proxies(cluster):
    """Replace the started cluster by an empty one in the default zone, and return the proxies."""
    proxies = [Proxy(int(url.rpartition(":")[2])) for url in cluster.urls]
    cluster.kill_nodes(*range(NODE_COUNT))
    for node, url, proxy in zip(cluster.nodes, cluster.urls, proxies):
        shutil.rmtree(node["data_dir"])
        node["argv"] = [
            cluster.binary_path,
            "node",
            "--data-dir",
            node["data_dir"],
            "--listen",
            url.removeprefix("http://"),
            "--threads",
            "2",
            "--advertise",
            proxy.address,
            "--join",
            ",".join(other.address for other in proxies[:3]),
        ]
    cluster.restart_nodes(*range(NODE_COUNT))
    wait_until(
        lambda: cluster.request("POST", "/v1/cluster/init", {"node_count": NODE_COUNT})[0] == 200, 60, "cluster init"
    )
    wait_until(
        lambda: all(cluster.request("GET", "/v1/ready", index=index)[0] == 200 for index in range(NODE_COUNT)),
        60,
        "ready nodes",
    )
    wait_until(
        lambda: cluster.request("GET", "/v1/cluster")[1]["under_replicated_partitions"] == 0, 60, "full replication"
    )
    time.sleep(3)
    return proxies


def find_indexes(cluster, proxies, field):
    urls = [node["url"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if node[field]]
    return [index for index, proxy in enumerate(proxies) if any(proxy.address in url for url in urls)]


def try_commit_batch(cluster, index):
    status, commit = cluster.request(
        "POST", "/v1/datasets/ads/events", BATCH, {"Content-Type": "text/csv"}, index=index
    )
    return commit if status == 200 else None


def check_cluster():
    with Cluster(node_count=NODE_COUNT) as cluster:
        proxies = found_cluster_behind_proxies(cluster)
        cluster.request("PUT", "/v1/datasets/ads", {})
        [leader_index], voter_indexes = (
            find_indexes(cluster, proxies, "leader"),
            find_indexes(cluster, proxies, "voter"),
        )
        cut_indexes = [index for index in range(NODE_COUNT) if index != leader_index and index in voter_indexes]
        for cut_index in cut_indexes[:2]:
            proxies[leader_index].refuse_process(cluster.pids[cut_index])
            time.sleep(2)
            commit = wait_until(lambda: try_commit_batch(cluster, leader_index), 60, "a commit")
            query = {"type": "count", "min_snapshot": commit["sequence"], "timeout": f"{VISIBILITY_TIMEOUT_SECONDS}s"}
            status, answer = cluster.query("ads", query, index=leader_index, timeout=VISIBILITY_TIMEOUT_SECONDS + 10)
            report = cluster.request("GET", "/v1/cluster", index=leader_index)[1]
            assert status == 200, (
                f"commit {commit['sequence']} is not visible: {answer}; lag_seconds {report['lag_seconds']}, under_replicated_partitions "
                f"{report['under_replicated_partitions']}, states {[node['state'] for node in report['nodes']]}"
            )
            proxies[leader_index].refuse_process(None)
            time.sleep(2)


@pytest.mark.extended
def test_batches_become_visible_beside_one_way_partition_of_follower():
    """Batches become visible beside a one-way partition of a follower.

    Steps, on nine nodes with default settings (so in one zone), each behind a TCP proxy that is its --advertise
    address:
    1. The leader's proxy refuses the connections of one other voter. Every other connection works, also from the leader
       to that voter.
    2. Send a batch to the leader, and query with its min_snapshot for two minutes.
    """
    cluster_attempt_count = 2
    for _ in range(cluster_attempt_count):
        check_cluster()


class LeaderProxy:
    def __init__(self, target_port):
        self.target_port, self.connections = target_port, []
        self.listener = socket.create_server(("127.0.0.1", find_free_ports(1)))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            try:
                client, _ = self.listener.accept()
            except OSError:
                return
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            self.connections += [client, server]
            for source, target in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=(source, target), daemon=True).start()

    def forward_bytes(self, source, target):
        try:
            while chunk := source.recv(65536):
                target.sendall(chunk)
        except OSError:
            pass
        self.shut_down_socket(target)

    @staticmethod
    def shut_down_socket(connection):
        try:
            connection.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def close(self):
        for connection in [self.listener, *self.connections]:
            self.shut_down_socket(connection)


def list_nodes(cluster, index=0):
    status, body = cluster.request("GET", "/v1/cluster", index=index)
    return body["nodes"] if status == 200 else []


def send_batch(cluster, index, key):
    return cluster.request(
        "POST", "/v1/datasets/ads/events", BATCH, {"Content-Type": "text/csv", "Idempotency-Key": key}, index=index
    )


def advertise_proxy(cluster, index):
    proxy, argv = LeaderProxy(int(cluster.urls[index].rpartition(":")[2])), cluster.nodes[index]["argv"]
    argv[argv.index("--advertise") + 1] = proxy.address
    cluster.kill_nodes(index)
    cluster.restart_nodes(index)
    wait_until(
        lambda: any(proxy.address in node["url"] for node in list_nodes(cluster, index)),
        60,
        f"node {index} to register {proxy.address}",
    )
    wait_until(lambda: send_batch(cluster, index, f"setup-{index}")[0] == 200, 60, f"a commit on node {index}")
    time.sleep(2)
    return proxy


@pytest.mark.extended
def test_writes_continue_if_leader_is_unreachable():
    """Writes continue if the leader is unreachable.

    Steps, on three nodes with default settings, each behind a TCP proxy that is its --advertise address:
    1. Close the proxy of the catalog's leader, as a firewall rule or a failed load balancer in front of its port would.
       No node can connect to the leader. The connections that the leader opens still work.
    2. For two minutes, send a keyed batch to the two other nodes in turn, and query them with its min_snapshot.
    """
    visibility_timeout_seconds = 120
    with Cluster(node_count=3) as cluster:
        cluster.request("PUT", "/v1/datasets/ads", {})
        proxies = [advertise_proxy(cluster, index) for index in range(3)]
        leader_url = next(node["url"] for node in list_nodes(cluster) if node["leader"])
        cut_index = next(index for index in range(3) if proxies[index].address in leader_url)
        healthy_indexes = [index for index in range(3) if index != cut_index]

        proxies[cut_index].close()
        deadline, replies = time.monotonic() + visibility_timeout_seconds, []
        while time.monotonic() < deadline:
            index = healthy_indexes[len(replies) % 2]
            replies.append(reply := send_batch(cluster, index, "during-the-fault"))
            if reply[0] == 200:
                replies[-1] = cluster.query(
                    "ads", {"type": "count", "min_snapshot": reply[1]["sequence"], "timeout": "10s"}, index=index
                )
                if replies[-1][0] == 200:
                    return
            time.sleep(0.5)
        states = [
            (node["state"], "leader" if node["leader"] else "follower")
            for node in list_nodes(cluster, healthy_indexes[0])
        ]
        leader_reply = send_batch(cluster, cut_index, "at-the-leader")
        query_reply = cluster.query(
            "ads",
            {"type": "count", "min_snapshot": leader_reply[1].get("sequence", 0), "timeout": "5s"},
            index=cut_index,
        )
        pytest.fail(
            f"all {len(replies)} attempts in {visibility_timeout_seconds} s failed on the healthy nodes; the last: {replies[-1]}; "
            f"status: {states}; a batch at the leader: {leader_reply}; a query for it: {query_reply}"
        )


@pytest.mark.slow
@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="A node that has been cut off for five retentions returns a snapshot that has expired on the other nodes",
)
def test_isolated_node_returns_snapshot_that_other_nodes_can_read():
    """An isolated node returns a snapshot that other nodes can read.

    Steps, with `--snapshot-retention 2s`: pause node 2, and commit a batch every second for 25 s. Pause the other
    nodes, resume node 2 and query it. Resume the others, and ask node 0 for that snapshot.
    """
    # The query races with the catalog updates that node 2 reads when it resumes.
    for _ in range(5):
        with ManualCluster(3, node_options=["--snapshot-retention", "2s"]) as cluster:
            cluster.start_first_nodes(3)
            cluster.create_dataset("ads")
            query = {"type": "count", "min_snapshot": cluster.send_rows("ads", [("ana", 1790000000, "click")])}
            assert cluster.query("ads", query, index=2)[0] == 200
            cluster.signal_node(2, signal.SIGSTOP)
            # Requests that were sent to node 2 before it was declared down contain no later commit.
            time.sleep(6)
            for number in range(25):
                cluster.send_rows("ads", [(f"u{number}", 1790000000, "click")])
                time.sleep(1)
            for index in (0, 1):
                cluster.signal_node(index, signal.SIGSTOP)
            cluster.signal_node(2, signal.SIGCONT)
            status, answer = cluster.query("ads", {"type": "count"}, index=2)
            for index in (0, 1):
                cluster.signal_node(index, signal.SIGCONT)
            assert status == 200, answer
            status, reply = cluster.query("ads", {"type": "count", "snapshot": answer["snapshot"]})
            if status == 410:
                pytest.fail(f"node 2 returned snapshot {answer['snapshot']}, and node 0 answers {reply}")
