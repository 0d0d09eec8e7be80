"""Starts a command, and waits until it has begun to write."""

import subprocess
from pathlib import Path

from support.harness import Cluster, wait_until


def start_ingest(cluster: Cluster, path: Path) -> subprocess.Popen[bytes]:
    """Start `userseq ingest ads PATH`, and return the process once it has begun its load or committed a live batch."""
    process = cluster.spawn_process([cluster.binary_path, "ingest", "ads", path, "--url", cluster.urls[0]])

    def has_begun() -> bool:
        loads = cluster.request("GET", "/v1/datasets/ads/loads")[1]["loads"]
        metrics = cluster.request("GET", "/metrics")[1].decode().splitlines()
        has_live_batch = any('/events"' in line and '"200"' in line for line in metrics)
        return has_live_batch or any(load["state"] == "open" for load in loads)

    wait_until(has_begun, 120, "the first write of ingest")
    return process
