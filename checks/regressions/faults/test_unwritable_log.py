"""A node whose log cannot be written keeps running, and recovers from a full disk by itself."""

import errno
import os
import signal
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from support.harness import Cluster, has_exited, wait_until
from support.manual_cluster import ManualCluster

RECOVERY_TIMEOUT_SECONDS = 60
PAGE_BYTES = 4096


@contextmanager
def mount_tmpfs(path, size):
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path], check=True)
    try:
        yield path
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)


def fill_file_system(directory, log_paths):
    """Append to `log_paths`, and to a new file in `directory`, until ENOSPC. Return the path of the new file."""
    filler_path = directory / "filler"
    for path, chunk in [(filler_path, bytes(PAGE_BYTES)), *((path, b"\n") for path in log_paths)]:
        with open(path, "ab", buffering=0) as file, pytest.raises(OSError) as error:
            while True:
                file.write(chunk)
        assert error.value.errno == errno.ENOSPC
    return filler_path


def send_event(cluster, user_id):
    body = f"user_id,timestamp,event_type,event_id\n{user_id},2026-11-01,click,1\n"
    return cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"}, timeout=10)[0]


def can_commit(cluster):
    with suppress(TimeoutError):
        return wait_until(lambda: send_event(cluster, "later") == 200, RECOVERY_TIMEOUT_SECONDS, "a commit")
    return False


class FullDiskCluster(Cluster):
    """`cluster start` on a tmpfs. Without `has_logs_on_disk`, the nodes' logs are links to another file system."""

    def __init__(self, has_logs_on_disk):
        super().__init__(3)
        self.has_logs_on_disk = has_logs_on_disk

    def start(self):
        self.mount = mount_tmpfs(self.directory / "cluster", "400m")
        self.disk = self.mount.__enter__()
        log_paths = [self.disk / f"node-{index}.log" for index in range(self.node_count)]
        self.disk_log_paths = log_paths if self.has_logs_on_disk else []
        for path in set(log_paths) - set(self.disk_log_paths):
            path.symlink_to(self.directory / path.name)
        super().start()

    def stop(self):
        super().stop()
        self.mount.__exit__(None, None, None)


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize("has_trigger", [True, False])
def test_local_cluster_recovers_from_full_disk(has_trigger):
    """Steps: fill the disk of `cluster start` for 30 s, and free it. With the trigger the logs are in their default
    location, on that disk.
    """
    with FullDiskCluster(has_trigger) as cluster:
        cluster.run_checked_command("dataset", "put", "ads")
        assert send_event(cluster, "earlier") == 200
        filler_path = fill_file_system(cluster.disk, cluster.disk_log_paths)
        time.sleep(30)
        filler_path.unlink()
        if not can_commit(cluster):
            running_count = sum(not has_exited(pid) for pid in cluster.pids.values())
            output_lines = (cluster.directory / "processes.log").read_text().splitlines()
            pytest.fail(f"expected a commit after the disk was freed; {running_count} of 3 nodes run: {output_lines}")


@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize("has_trigger", [True, False])
def test_node_survives_full_log_disk(has_trigger):
    """Steps: a node logs to another file system than that of its data. With the trigger that one fills. Create a
    dataset, which writes an audit record.
    """
    with ManualCluster(1) as cluster, mount_tmpfs(cluster.directory / "logs", "1m") as log_directory:
        log_path = log_directory / "node.log"
        argv = [cluster.binary_path, "node", "--data-dir", cluster.directory / "data", "--listen", cluster.addresses[0]]
        with open(log_path, "ab") as log_file:
            node = subprocess.Popen(argv, stderr=log_file, start_new_session=True)
        cluster.processes.append(node)
        cluster.initialize(1)
        cluster.wait_until_healthy([0])
        if has_trigger:
            fill_file_system(log_directory, [log_path])
        status, _ = cluster.request("PUT", "/v1/datasets/ads", {})
        time.sleep(1)
        if node.poll() is not None:
            pytest.fail(f"expected a running node, actual exit code {node.returncode} and HTTP status {status}")


def list_child_pids(pid):
    return [int(text) for path in Path(f"/proc/{pid}/task").glob("*/children") for text in path.read_text().split()]


@pytest.mark.parametrize("has_trigger", [True, False])
def test_launch_restarts_node_without_reader_of_its_output(has_trigger):
    """Steps: `cluster launch` runs three nodes, and writes to a pipe. With the trigger the reader of that pipe ends, as
    does an SSH session without a terminal. Kill one node.
    """
    with ManualCluster(3) as cluster:
        argv = [cluster.binary_path, "cluster", "launch", "--hosts", cluster.write_file("hosts", "127.0.0.1\n")]
        argv += ["--host", "127.0.0.1", "--nodes-per-host", "3", "--port", str(cluster.first_port), "--threads", "1"]
        argv += ["--data-dir", cluster.directory / "data"]
        launcher = subprocess.Popen(argv, stderr=subprocess.PIPE, start_new_session=True)
        cluster.processes.append(launcher)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        if has_trigger:
            launcher.stderr.close()
        os.kill(list_child_pids(launcher.pid)[-1], signal.SIGKILL)
        time.sleep(10)
        running_count = sum(cluster.request("GET", "/v1/health", index=index)[0] == 200 for index in range(3))
        if running_count != 3:
            pytest.fail(f"expected 3 running nodes, actual {running_count}; launch has exit code {launcher.poll()}")
