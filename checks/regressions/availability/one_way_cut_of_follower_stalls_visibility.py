"""With one node cut off one-way, a new batch is visible everywhere within two minutes.

Steps, on nine nodes with default settings (so in one zone), each behind a TCP proxy that is its --advertise address:
  1. The leader's proxy refuses the connections of one other voter. Every other connection works, also from the leader
     to that voter. The script tries each of the two followers, since the outcome depends on the random node ids.
  2. Send a batch to the leader, and query with its min_snapshot for two minutes.
With --control, the proxy refuses the connections of a node that is no voter.

Got: the batch is acknowledged, but no node publishes it or any later commit while the fault lasts. All nodes are `up`.
Expected: it becomes visible. Eight nodes are healthy, and all replicas have applied the batch.

Cause: progress reports travel up the catalog's tree. The voter accepts the heartbeats of its children, but cannot pass
them on, and "a voter has no fallback" (send_findings in catalog/src/tree/reports.rs). The children get no error, so they
keep this parent. The leader's probes succeed, so the voter is not replaced. If two replicas of one partition are among
the voter and its children, find_publishable_sequence (catalog/src/leader/progress.rs) never sees a majority. That needs
a cluster in which the voters' children are not divided by zone: one zone (the default), or more zones than voters.
"""

import os
import shutil
import socket
import threading
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, find_free_ports, run_case, wait_until

NODE_COUNT, CLUSTER_ATTEMPT_COUNT, VISIBILITY_TIMEOUT_SECONDS = 9, 2, 120
BATCH = "user_id,timestamp,event_type\nana,2026-06-01T00:00:00Z,click\n"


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
        cut_indexes = [
            index for index in range(NODE_COUNT) if index != leader_index and (index in voter_indexes) != IS_CONTROL
        ]
        for cut_index in cut_indexes[:2]:
            proxies[leader_index].refuse_process(cluster.pids[cut_index])
            time.sleep(2)
            commit = wait_until(lambda: try_commit_batch(cluster, leader_index), 60, "a commit")
            query = {"type": "count", "min_snapshot": commit["sequence"], "timeout": f"{VISIBILITY_TIMEOUT_SECONDS}s"}
            status, answer = cluster.query("ads", query, index=leader_index, timeout=VISIBILITY_TIMEOUT_SECONDS + 10)
            report = cluster.request("GET", "/v1/cluster", index=leader_index)[1]
            check(
                status == 200,
                f"commit {commit['sequence']} is not visible: {answer}; lag_seconds {report['lag_seconds']}, under_replicated_partitions "
                f"{report['under_replicated_partitions']}, states {[node['state'] for node in report['nodes']]}",
            )
            proxies[leader_index].refuse_process(None)
            time.sleep(2)


def case():
    for _ in range(CLUSTER_ATTEMPT_COUNT):
        check_cluster()


run_case(case)
