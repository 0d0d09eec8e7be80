"""With one node cut off one-way, a new batch commits and is visible within two minutes.

Steps, on three nodes with default settings, each behind a TCP proxy that is its --advertise address:
  1. Close the proxy of the catalog's leader, as a firewall rule or a failed load balancer in front of its port would.
     No node can connect to the leader. The connections that the leader opens still work.
  2. For two minutes, send a keyed batch to the two other nodes in turn, and query them with its min_snapshot.
With --control, the proxy of a follower is closed instead.

Got: the unreachable node stays leader for as long as the fault lasts. Every write on the two healthy nodes fails with 503
no_quorum. A batch that is sent to the leader itself is acknowledged, but becomes visible nowhere. The status shows three
nodes that are up.
Expected: the two healthy nodes, which are a majority and have every partition, elect a leader and go on committing.

Cause: Raft's appends and the failure detector's probes use the leader's outgoing connections, so its followers never
campaign and nobody is declared down (catalog/src/raft/voter.rs, create_raft_config; leader/failure_detector.rs,
probe_node). Proposals (catalog/src/client.rs, submit_to_voters) and progress reports (catalog/src/tree/reports.rs,
send_findings) need a connection to the leader. Nothing makes a leader step down when no voter's heartbeat reaches it.
"""

import socket
import threading
import time

from harness import IS_CONTROL, Cluster, check, find_free_ports, run_case, wait_until

VISIBILITY_TIMEOUT_SECONDS = 120
BATCH = "user_id,timestamp,event_type\nana,2026-06-01T00:00:00Z,click\n"


class Proxy:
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
    proxy, argv = Proxy(int(cluster.urls[index].rpartition(":")[2])), cluster.nodes[index]["argv"]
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


def case():
    with Cluster(node_count=3) as cluster:
        cluster.request("PUT", "/v1/datasets/ads", {})
        proxies = [advertise_proxy(cluster, index) for index in range(3)]
        leader_url = next(node["url"] for node in list_nodes(cluster) if node["leader"])
        cut_index = next(index for index in range(3) if (proxies[index].address in leader_url) != IS_CONTROL)
        healthy_indexes = [index for index in range(3) if index != cut_index]

        proxies[cut_index].close()
        deadline, replies = time.monotonic() + VISIBILITY_TIMEOUT_SECONDS, []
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
        check(
            False,
            f"all {len(replies)} attempts in {VISIBILITY_TIMEOUT_SECONDS} s failed on the healthy nodes; the last: {replies[-1]}; "
            f"status: {states}; a batch at the leader: {leader_reply}; a query for it: {query_reply}",
        )


run_case(case)
