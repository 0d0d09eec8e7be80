"""A cluster of userseq processes in private network and mount namespaces, with fault injection.

Each node has its own group id, so that nftables can match its connections, and its own /dev/shm.
Requires root, `unshare`, `setpriv`, `ip` and `nft`.
"""

import http.client
import json
import shutil
import signal
import subprocess
import time
from pathlib import Path

from support.harness import get_binary_path
from support.namespaces import has_private_network

FIRST_PORT = 12000
FIRST_GROUP_ID = 50000


class Node:
    def __init__(self, cluster, index):
        self.index, self.zone = index, "abc"[index % cluster.zone_count]
        self.host, self.port = f"127.0.1.{index + 1}", FIRST_PORT + index
        self.address = f"{self.host}:{self.port}"
        self.directory = cluster.data_directory / f"node-{index}"
        self.volatile_directory = Path(f"/dev/shm/node-{index}")
        self.process, self.is_member = None, True

    def send_request(self, method, path, body=None, headers=None, timeout=15, is_raw=False):
        """Return (status, body, headers). Status 0 is a connection error or a timeout."""
        if isinstance(body, (dict, list)):
            body = json.dumps(body)
        connection = http.client.HTTPConnection(self.host, self.port, timeout=timeout)
        try:
            connection.request(method, path, body, headers or {})
            response = connection.getresponse()
            content = response.read()
            if not is_raw or response.status != 200:
                content = json.loads(content)
            return response.status, content, response.headers
        except (OSError, http.client.HTTPException, ValueError) as error:
            return 0, repr(error), {}
        finally:
            connection.close()


class NamespaceCluster:
    def __init__(self, directory, node_count, node_options=(), thread_count=2, is_in_memory=False, zone_count=3):
        self.zone_count = zone_count
        self.directory, self.node_options, self.thread_count = Path(directory), list(node_options), thread_count
        self.binary_path = get_binary_path()
        self.directory.mkdir(parents=True, exist_ok=True)
        self.data_directory = self.directory / "data"
        self.data_directory.mkdir(exist_ok=True)
        if is_in_memory:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", self.data_directory], check=True)
        self.nodes = [Node(self, index) for index in range(node_count)]

    def __enter__(self):
        try:
            for node in self.nodes:
                self.start_node(node)
            for _ in range(100):
                if self.nodes[0].send_request("POST", "/v1/cluster/init", {"node_count": len(self.nodes)})[0] == 200:
                    break
                time.sleep(0.2)
            if not self.wait_until_healthy(60):
                raise TimeoutError("the cluster is not healthy 60 s after its start")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            self.kill_node(node)

    def list_members(self):
        return [node for node in self.nodes if node.is_member]

    def start_node(self, node):
        node.volatile_directory.mkdir(exist_ok=True)
        join_list = ",".join(member.address for member in self.list_members())
        argv = [
            "unshare",
            "--mount",
            "sh",
            "-c",
            'mount --bind "$0" /dev/shm && exec "$@"',
            node.volatile_directory,
            "setpriv",
            "--regid",
            FIRST_GROUP_ID + node.index,
            "--clear-groups",
            self.binary_path,
            "node",
            "--data-dir",
            node.directory,
            "--listen",
            node.address,
            "--zone",
            node.zone,
            "--join",
            join_list,
            "--threads",
            self.thread_count,
            *self.node_options,
        ]
        with open(self.directory / f"node-{node.index}.log", "ab") as log_file:
            node.process = subprocess.Popen(
                list(map(str, argv)), stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file
            )

    def add_node(self, zone=None):
        node = Node(self, len(self.nodes))
        node.zone = zone or node.zone
        self.nodes.append(node)
        self.start_node(node)
        return node

    def kill_node(self, node):
        process, node.process = node.process, None
        if process:
            process.kill()
            process.wait()

    def signal_node(self, node, signal_number):
        if node.process:
            node.process.send_signal(signal_number)

    def clear_volatile_record(self, node):
        shutil.rmtree(node.volatile_directory, ignore_errors=True)

    def copy_disk(self, node):
        """Copy the data directory of the paused `node`, and return the path of the copy."""
        path = self.data_directory / f"copy-{node.index}"
        shutil.rmtree(path, ignore_errors=True)
        self.signal_node(node, signal.SIGSTOP)
        time.sleep(0.1)
        subprocess.run(["cp", "-a", node.directory, path], check=True)
        self.signal_node(node, signal.SIGCONT)
        return path

    def set_rules(self, rules):
        """Replace the output rules of this network namespace."""
        assert has_private_network(), "`flush ruleset` requires a private network namespace"
        text = "flush ruleset\ntable inet faults {\nchain output {\ntype filter hook output priority 0;\n"
        text += "".join(rule + "\n" for rule in rules) + "}\n}\n"
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    @staticmethod
    def build_cut_rules(sources, targets, verdict="drop"):
        """Return rules that apply `verdict` to the connections that `sources` open to `targets`."""
        return [
            f"meta skgid {FIRST_GROUP_ID + source.index} tcp dport {target.port} {verdict}"
            for source in sources
            for target in targets
            if source is not target
        ]

    def get_status(self):
        for node in self.list_members():
            if node.process:
                status, body, _ = node.send_request("GET", "/v1/cluster", timeout=6)
                if status == 200:
                    return body

    def find_nodes(self, field):
        """Return the nodes whose status has `field` (`leader` or `voter`) set."""
        urls = [entry["url"] for entry in (self.get_status() or {"nodes": []})["nodes"] if entry[field]]
        return [node for node in self.nodes if any(url.rstrip("/").endswith(node.address) for url in urls)]

    def wait_until_healthy(self, timeout):
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline:
            status = self.get_status()
            if (
                status
                and status["under_replicated_partitions"] == 0
                and status["partition_count"] > 0
                and status["lag_seconds"] < 4
                and all(entry["state"] == "up" for entry in status["nodes"])
                and all(node.send_request("GET", "/v1/ready", timeout=2)[0] == 200 for node in self.list_members())
            ):
                return True
            time.sleep(0.5)
        return False
