"""Process control and clients for the tests."""

import json
import os
import random
import signal
import socket
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).parents[3]
RELEASE_COMMITS = dict(map(str.split, (Path(__file__).parents[1] / "releases.txt").read_text().splitlines()))
PORT_RESERVATIONS = ExitStack()
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def get_binary_path(release=None):
    """Return the executable of `release`, a key of RELEASE_COMMITS, or else the executable under test."""
    if release is None:
        return os.path.abspath(os.environ.get("USERSEQ_BIN", REPOSITORY_DIRECTORY / "target/debug/userseq"))
    releases_directory = os.environ.get("USERSEQ_RELEASES", REPOSITORY_DIRECTORY / "target/releases")
    return os.path.abspath(Path(releases_directory, RELEASE_COMMITS[release], "userseq"))


def wait_until(predicate, timeout, description):
    deadline = time.monotonic() + timeout
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout} s waiting for {description}")
        time.sleep(0.1)
    return value


def reserve_ports(port_count):
    """Return the first of `port_count` consecutive free ports in PORT_RANGE, and a reservation to close after use.

    It has UDP sockets with the numbers of the TCP ports, which keep other tests off a port while its node is down.
    """
    lowest_port, highest_port = map(int, os.environ.get("PORT_RANGE", "20000-32000").split("-"))
    for _ in range(1000):
        first_port = random.SystemRandom().randrange(lowest_port, highest_port - port_count)
        with suppress(OSError), ExitStack() as reservation:
            for port in range(first_port, first_port + port_count):
                reservation.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
                socket.create_server(("127.0.0.1", port)).close()
            return first_port, reservation.pop_all()
    raise OSError(f"no {port_count} consecutive free ports in {lowest_port}-{highest_port}")


def find_free_ports(port_count):
    """Return the first of `port_count` consecutive ports that are reserved until the test ends."""
    first_port, reservation = reserve_ports(port_count)
    PORT_RESERVATIONS.push(reservation)
    return first_port


def send_request(method, url, body=None, headers=None, timeout=30):
    """Return (status, body). The body is parsed if it is JSON. Status 0 is a connection error or a timeout."""
    if isinstance(body, (dict, list)):
        body = json.dumps(body)
    if isinstance(body, str):
        body = body.encode()
    try:
        with HTTP_OPENER.open(
            urllib.request.Request(url, body, headers or {}, method=method), timeout=timeout
        ) as response:
            status, content = response.status, response.read()
    except urllib.error.HTTPError as error:
        status, content = error.code, error.read()
    except Exception as error:
        return 0, repr(error)
    try:
        return status, json.loads(content)
    except ValueError:
        return status, content


def has_exited(pid):
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        return state in "ZX" and len(os.listdir(f"/proc/{pid}/task")) <= 1
    except (FileNotFoundError, ProcessLookupError):
        return True


class Cluster:
    """Context manager for `userseq cluster start` in a temporary directory. It signals only its own processes."""

    def __init__(self, node_count=3, node_options=(), start_options=(), thread_count=2, binary_path=None):
        self.node_count, self.thread_count = node_count, thread_count
        self.node_options, self.start_options = list(node_options), list(start_options)
        self.binary_path = binary_path or get_binary_path()
        self.processes, self.pids = [], {}

    def __enter__(self):
        self.temporary_directory = tempfile.TemporaryDirectory(prefix="userseq-test-")
        self.directory = Path(self.temporary_directory.name).resolve()
        self.first_port, self.port_reservation = reserve_ports(self.node_count + 9)
        try:
            self.start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.stop()
        self.port_reservation.close()
        self.temporary_directory.cleanup()

    def start(self):
        """Start or reopen the cluster with the current `binary_path` and `node_count`."""
        manifest_path = self.directory / "cluster" / "cluster.json"
        manifest_path.unlink(missing_ok=True)
        self.spawn_process(
            [
                self.binary_path,
                "cluster",
                "start",
                "--nodes",
                str(self.node_count),
                "--data-dir",
                str(self.directory / "cluster"),
                "--threads",
                str(self.thread_count),
                "--port",
                str(self.first_port),
                *self.start_options,
                *(["--", *self.node_options] if self.node_options else []),
            ]
        )
        wait_until(manifest_path.exists, 120, "cluster.json")
        self.nodes = json.loads(manifest_path.read_text())["nodes"]
        self.pids = {index: node["pid"] for index, node in enumerate(self.nodes)}
        self.urls = [node["url"].rstrip("/") for node in self.nodes]

    def stop(self):
        self.kill_nodes(*self.pids)
        for process in self.processes:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()

    def spawn_process(self, argv, **options):
        """Start a process that ends with the cluster. Its output goes to `processes.log`."""
        with open(self.directory / "processes.log", "ab") as log_file:
            self.processes.append(
                subprocess.Popen(
                    list(map(str, argv)),
                    stdin=subprocess.DEVNULL,
                    stdout=log_file,
                    stderr=log_file,
                    start_new_session=True,
                    **options,
                )
            )
        return self.processes[-1]

    def signal_node(self, index, signal_number):
        if not has_exited(self.pids[index]):
            os.kill(self.pids[index], signal_number)

    def kill_nodes(self, *indexes):
        for index in indexes:
            self.signal_node(index, signal.SIGKILL)
        pids = [self.pids.pop(index) for index in indexes]
        wait_until(lambda: all(map(has_exited, pids)), 30, f"pids {pids} to exit")

    def restart_nodes(self, *indexes):
        for index in indexes:
            self.pids[index] = self.spawn_process(self.nodes[index]["argv"]).pid

    def write_file(self, name, content):
        path = self.directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        return path

    def run_command(self, *arguments, timeout=120, environment=None, **options):
        """Run the CLI against every node, and return the CompletedProcess."""
        return subprocess.run(
            [self.binary_path, *map(str, arguments)],
            capture_output=True,
            text=True,
            timeout=timeout,
            env={**os.environ, "USERSEQ_URL": ",".join(self.urls), **(environment or {})},
            **options,
        )

    def run_checked_command(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        assert result.returncode == 0, f"{arguments}: {result.stderr}"
        return result

    def request(self, method, path, body=None, headers=None, index=0, timeout=30):
        return send_request(method, self.urls[index] + path, body, headers, timeout)

    def declare_append(self, dataset_name, index=0):
        """Let every row without an id count, so that loads and feeds may overlap."""
        status, reply = self.request("PUT", f"/v1/datasets/{dataset_name}/identity", {"append": True}, index=index)
        assert status == 200, reply

    def query(self, dataset_name, query, index=0, timeout=30):
        return self.request("POST", f"/v1/datasets/{dataset_name}/query", query, index=index, timeout=timeout)
