"""Erasures from the dataset `ads` through the command line, and the status of their purges."""

import json
import time
from pathlib import Path
from typing import Any

from support.harness import Cluster, wait_until

OBSERVATION_SECONDS = 30


def read_files(directory: Path) -> bytes:
    return b"".join(path.read_bytes() for path in directory.rglob("*") if path.is_file())


def run_json_command(cluster: Cluster, *arguments: object) -> Any:
    result = cluster.run_command(*arguments, "--format", "json")
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def force_catalog_checkpoint(cluster: Cluster) -> None:
    """Erase an absent user and wait for the purge, which makes every voter write a checkpoint."""
    sequence = run_json_command(cluster, "erase", "ads", "absent-user", "--yes")["sequence"]
    wait_until(lambda: run_json_command(cluster, "purge-status", sequence)["is_complete"], 120, "the purge")


def check_purge_stays_pending(cluster: Cluster, user_id: str, down_index: int) -> None:
    """Erase `user_id`, which is on the disk of the node `down_index`, and check that the purge stays incomplete."""
    sequence = run_json_command(cluster, "erase", "ads", user_id, "--yes")["sequence"]
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        status = run_json_command(cluster, "purge-status", sequence)
        assert not status["is_complete"], f"purge-status gave {status}, but the disk of node {down_index} has {user_id}"
        time.sleep(1)
