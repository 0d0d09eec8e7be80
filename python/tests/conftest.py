"""Starts a real node from the binary that USERSEQ_BIN names; by default the workspace's debug build."""

import os
import socket
import subprocess
import time
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest

from userseq import Client

BINARY = os.environ.get("USERSEQ_BIN", str(Path(__file__).parents[2] / "target/debug/userseq"))
START_TIMEOUT_SECONDS = 120


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


@pytest.fixture(scope="session")
def node_url(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    directory, port = tmp_path_factory.mktemp("cluster"), find_free_port()
    arguments = ["--nodes", "1", "--threads", "2", "--data-dir", str(directory), "--port", str(port)]
    with subprocess.Popen([BINARY, "cluster", "start", *arguments]) as process:
        try:
            deadline = time.monotonic() + START_TIMEOUT_SECONDS
            while not (directory / "cluster.json").exists():
                assert process.poll() is None, "the cluster exited"
                assert time.monotonic() < deadline, "the cluster did not start"
                time.sleep(0.05)
            yield f"http://127.0.0.1:{port}"
        finally:
            process.terminate()


@pytest.fixture
def client(node_url: str) -> Iterator[Client]:
    with Client(node_url) as client:
        yield client


@pytest.fixture
def dataset() -> str:
    """A name that no other test uses."""
    return uuid.uuid4().hex
