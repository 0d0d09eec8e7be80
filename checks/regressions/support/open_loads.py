"""Starts a command, and waits until its load is open."""

import subprocess
from pathlib import Path

from support.harness import Cluster, wait_until


def start_ingest(cluster: Cluster, path: Path) -> subprocess.Popen[bytes]:
    """Start `userseq ingest ads PATH`, and return the process once it has begun its load."""
    process = cluster.spawn_process([cluster.binary_path, "ingest", "ads", path, "--url", cluster.urls[0]])

    def has_open_load() -> bool:
        return any(load["state"] == "open" for load in cluster.request("GET", "/v1/datasets/ads/loads")[1]["loads"])

    wait_until(has_open_load, 120, "the load of ingest")
    return process
