"""Fixtures, and the division of PORT_RANGE among the workers of pytest-xdist."""

import copy
import os
import tempfile
from pathlib import Path
from unittest import mock

import pytest

pytest.register_assert_rewrite("support")

from support.harness import Cluster, get_port_range
from support.namespaces import enter_private_namespaces


def pytest_configure(config):
    if worker := getattr(config, "workerinput", None):
        lowest_port, highest_port = get_port_range()
        port_count = (highest_port - lowest_port) // worker["workercount"]
        first_port = lowest_port + port_count * int(worker["workerid"].removeprefix("gw"))
        os.environ["PORT_RANGE"] = f"{first_port}-{first_port + port_count - 1}"


@pytest.fixture(autouse=True)
def restore_process_state():
    """Undo changes to the environment and the CPU affinity, which tests make for the processes that they start."""
    cores = os.sched_getaffinity(0)
    with mock.patch.dict(os.environ):
        yield
    os.sched_setaffinity(0, cores)


@pytest.fixture
def private_namespaces():
    with enter_private_namespaces():
        yield


@pytest.fixture(scope="session")
def shared_cluster():
    with Cluster(1) as cluster:
        yield cluster


@pytest.fixture
def cluster(shared_cluster):
    """A shared cluster of one node without datasets. Tests that inject faults or reuse keys start their own."""
    with tempfile.TemporaryDirectory() as directory:
        client = copy.copy(shared_cluster)
        client.directory, client.processes, client.pids = Path(directory).resolve(), [], {}
        yield client
        client.stop()
    for dataset in shared_cluster.request("GET", "/v1/datasets")[1]["datasets"]:
        status, reply = shared_cluster.request("DELETE", f"/v1/datasets/{dataset['name']}")
        assert status == 200, reply
