"""Two healthy voters replace a leader whose network is too slow for it to commit."""

import os
import queue
import socket
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from support.manual_cluster import ManualCluster
from support.tcp_proxy import CHUNK_BYTES, TcpProxy

TIMESTAMP = 1_793_498_400
WRITE_TIMEOUT_SECONDS = 60
ROUND_TRIP_SECONDS = 1.1


def find_client_index(cluster, client):
    """Return the index of the node that has opened the connection `client`, or None."""
    ports = [f"{client.getpeername()[1]:04X}", f"{client.getsockname()[1]:04X}"]
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
    links = {f"socket:[{row[9]}]" for row in rows if [row[1][-4:], row[2][-4:]] == ports}
    for index, pid in list(cluster.pids.items()):
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                if os.readlink(path) in links:
                    return index
    return None


def copy_with_delay(source, destination, get_delay_seconds):
    chunks = queue.SimpleQueue()

    def send_chunks():
        with suppress(OSError):
            while True:
                send_time, chunk = chunks.get()
                time.sleep(max(0, send_time - time.monotonic()))
                if not chunk:
                    destination.shutdown(socket.SHUT_RDWR)
                    return
                destination.sendall(chunk)

    sender = threading.Thread(target=send_chunks, daemon=True)
    sender.start()
    with suppress(OSError):
        while chunk := source.recv(CHUNK_BYTES):
            chunks.put((time.monotonic() + get_delay_seconds(), chunk))
    chunks.put((0, b""))
    sender.join()


class LatencyProxy(TcpProxy):
    """Delays both directions of the connections to node `index` that have `cluster.slow_index` at either end."""

    def __init__(self, cluster, index):
        super().__init__(cluster.urls[index])
        self.cluster, self.index = cluster, index

    def serve_connection(self, client):
        with client, socket.socket() as node, suppress(OSError):
            indexes = {self.index, find_client_index(self.cluster, client)}
            node.connect(("127.0.0.1", self.node_port))
            for connection in (client, node):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

            def get_delay_seconds():
                return ROUND_TRIP_SECONDS / 2 if self.cluster.slow_index in indexes and len(indexes) == 2 else 0

            thread = threading.Thread(target=copy_with_delay, args=[node, client, get_delay_seconds], daemon=True)
            thread.start()
            copy_with_delay(client, node, get_delay_seconds)
            thread.join()


@pytest.mark.extended
@pytest.mark.parametrize("has_trigger", [True, False])
def test_writes_continue_beside_one_node_with_slow_network(has_trigger):
    """Steps: every round trip between one of three nodes and the others takes 1.1 s. With the trigger that node is the
    catalog's leader, and otherwise a follower. Send batches to another node.
    """
    with ManualCluster(3, thread_count=1) as cluster, ExitStack() as stack:
        cluster.slow_index = -1
        proxy_urls = [stack.enter_context(LatencyProxy(cluster, index)).url for index in range(3)]
        for index, url in enumerate(proxy_urls):
            cluster.node_options = ["--advertise", url.removeprefix("http://")]
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [(0, TIMESTAMP, "click")])
        nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
        leader_index = next(proxy_urls.index(node["url"].rstrip("/")) for node in nodes if node["leader"])
        cluster.slow_index = leader_index if has_trigger else (leader_index + 1) % 3
        time.sleep(3)
        for user_id in range(1, 4):
            try:
                cluster.send_rows("ads", [(user_id, TIMESTAMP, "click")], (leader_index + 2) % 3, WRITE_TIMEOUT_SECONDS)
            except TimeoutError:
                pytest.fail(
                    f"expected an acknowledgement of batch {user_id} within {WRITE_TIMEOUT_SECONDS} s, got none"
                )
