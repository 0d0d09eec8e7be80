"""The secured cluster of the feature-pair check, and its faults."""

import contextlib
import http.client
import json
import random
import shutil
import signal
import time

from support.harness import get_binary_path, wait_until
from support.secured_cluster import SecuredCluster

RETRIED_STATUSES = (0, 429, 503, 504)
TIMEOUT_SECONDS = 300


class FaultyCluster(SecuredCluster):
    """Each `inject_*` method is a context manager: the fault lasts while its body runs."""

    def start(self):
        super().start()
        self.admin_token = self.create_token("operator", "admin")
        self.members, self.affected_indexes = list(range(self.node_count)), set()

    def send(self, index, token, method, path, body=None, headers=None):
        """Return (status, body, headers). Status 0 is a connection error or a timeout."""
        connection = http.client.HTTPSConnection(
            "127.0.0.1", self.first_port + index, context=self.tls_context, timeout=70
        )
        content = json.dumps(body) if isinstance(body, dict) else body
        try:
            connection.request(method, path, content, {"Authorization": f"Bearer {token}", **(headers or {})})
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error), {}
        finally:
            connection.close()
        is_json = response.headers.get("Content-Type", "").startswith("application/json")
        return response.status, json.loads(content) if is_json else content, response.headers

    def list_healthy_indexes(self):
        return [index for index in self.members if index not in self.affected_indexes] or self.members

    def send_until_done(self, rng, method, path, body=None, headers=None, token=None):
        # A retry draws nothing from `rng`, so that a seed has the same writes on a slow machine.
        deadline, node_rng = time.monotonic() + TIMEOUT_SECONDS, random.Random(rng.random())
        while True:
            index = node_rng.choice(self.list_healthy_indexes())
            status, reply, _ = self.send(index, token or self.admin_token, method, path, body, headers)
            if status not in RETRIED_STATUSES or time.monotonic() > deadline:
                assert status == 200, (method, path, status, reply)
                return reply
            time.sleep(0.3)

    def run_until_done(self, *arguments, on_failure=lambda message: None):
        """Repeat a command that may be repeated until it succeeds, and return its JSON output."""
        for _ in range(6):
            urls = ",".join(self.urls[index] for index in self.list_healthy_indexes())
            environment = {"USERSEQ_TOKEN": self.admin_token, "USERSEQ_URL": urls}
            result = self.run_command(*arguments, "--format", "json", environment=environment, timeout=TIMEOUT_SECONDS)
            if result.returncode == 0:
                return json.loads(result.stdout or "null")
            on_failure(f"{arguments[0]}: {result.stderr}")
            time.sleep(2)
        raise AssertionError(f"{arguments}: {result.stdout} {result.stderr}")

    def wait_until_healthy(self):
        def is_healthy(index):
            status, reply, _ = self.send(index, self.admin_token, "GET", "/v1/cluster")
            if status != 200 or reply["under_replicated_partitions"] or reply["unavailable_partitions"]:
                return False
            is_ready = self.send(index, self.admin_token, "GET", "/v1/ready")[0] == 200
            return is_ready and [node["state"] for node in reply["nodes"]] == ["up"] * len(self.members)

        wait_until(lambda: all(map(is_healthy, self.members)), TIMEOUT_SECONDS, "a healthy cluster")
        self.affected_indexes = set()

    def list_zone(self, rng):
        zone = self.nodes[rng.choice(self.members)]["zone"]
        return [index for index in self.members if self.nodes[index]["zone"] == zone]

    @contextlib.contextmanager
    def stop_nodes(self, indexes, affected_indexes=None):
        self.affected_indexes = set(affected_indexes or indexes)
        self.kill_nodes(*indexes)
        yield
        self.restart_nodes(*indexes)

    def upgrade_nodes(self, node_options):
        with self.stop_nodes(self.members):
            self.binary_path = get_binary_path()
            for node in self.nodes:
                node["argv"] = [self.binary_path, *node["argv"][1:], *node_options]
        self.wait_until_healthy()

    def add_node(self, model_index):
        """Start an empty node in the zone of the node `model_index`."""
        index, argv = len(self.nodes), list(self.nodes[model_index]["argv"])
        address, data_directory = f"127.0.0.1:{self.first_port + index}", str(self.directory / f"cluster/node-{index}")
        join = ",".join(f"127.0.0.1:{self.first_port + member}" for member in self.members)
        values = {"--listen": address, "--advertise": address, "--data-dir": data_directory, "--join": join}
        for option, value in values.items():
            argv[argv.index(option) + 1] = value
        self.nodes.append({"argv": argv, "zone": self.nodes[model_index]["zone"], "data_dir": data_directory})
        self.urls.append(f"https://{address}")
        self.affected_indexes.add(index)
        self.restart_nodes(index)
        wait_until(lambda: self.send(index, "", "GET", "/v1/ready")[0] == 200, TIMEOUT_SECONDS, f"node {index} to join")
        self.members = [*self.members, index]

    def inject_kill_node(self, rng):
        return self.stop_nodes([rng.choice(self.members)])

    def inject_kill_zone(self, rng):
        return self.stop_nodes(self.list_zone(rng))

    @contextlib.contextmanager
    def inject_kill_partition(self, rng):
        """Kill every replica of one partition. Any request may fail, but no answer may be partial."""
        partition = rng.choice(self.send_until_done(rng, "GET", "/v1/cluster/partitions")["partitions"])
        indexes = [int(url.rstrip("/").rpartition(":")[2]) - self.first_port for url in partition["replicas"]]
        with self.stop_nodes(indexes, self.members):
            yield

    @contextlib.contextmanager
    def inject_restart_all(self, _):
        with self.stop_nodes(self.members):
            pass
        yield

    @contextlib.contextmanager
    def inject_pause_zone(self, rng):
        self.affected_indexes = set(self.list_zone(rng))
        for index in self.affected_indexes:
            self.signal_node(index, signal.SIGSTOP)
        yield
        for index in self.affected_indexes:
            self.signal_node(index, signal.SIGCONT)

    @contextlib.contextmanager
    def inject_empty_disk(self, rng):
        index = rng.choice(self.members)
        with self.stop_nodes([index]):
            shutil.rmtree(self.nodes[index]["data_dir"])
        yield

    @contextlib.contextmanager
    def inject_old_disk(self, rng):
        index = rng.choice(self.members)
        data_directory, copy_directory = self.nodes[index]["data_dir"], self.directory / "old-disk"
        with self.stop_nodes([index]):
            shutil.copytree(data_directory, copy_directory)
        yield
        with self.stop_nodes([index]):
            shutil.rmtree(data_directory)
            copy_directory.rename(data_directory)

    @contextlib.contextmanager
    def inject_replace_node(self, rng):
        """Kill a node for good, add one in its zone, and remove the dead one."""
        index = rng.choice(self.members)
        self.affected_indexes = {index}
        self.kill_nodes(index)
        self.members = [member for member in self.members if member != index]
        self.add_node(index)
        yield
        self.run_until_done("cluster", "remove-node", self.urls[index])
        shutil.rmtree(self.nodes[index]["data_dir"])

    @contextlib.contextmanager
    def inject_add_nodes(self, _):
        """Add a node to each zone."""
        for index in {self.nodes[index]["zone"]: index for index in self.members}.values():
            self.add_node(index)
        yield
