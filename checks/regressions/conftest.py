"""Fixtures of the regression tests."""

import copy
import os
import tempfile
from pathlib import Path
from unittest import mock

import pytest

pytest.register_assert_rewrite("support")

from support.harness import PORT_RESERVATIONS, Cluster
from support.namespaces import enter_private_namespaces


@pytest.fixture(autouse=True)
def restore_process_state():
    """Release the ports of a test, and undo its changes to the environment and the CPU affinity."""
    cores = os.sched_getaffinity(0)
    with mock.patch.dict(os.environ), PORT_RESERVATIONS:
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
