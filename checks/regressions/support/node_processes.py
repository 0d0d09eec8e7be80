"""The memory and the exits of node processes."""

import re
import time
from pathlib import Path

from support.harness import has_exited


def get_anonymous_bytes(pid):
    try:
        return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text()).group(1)) * 1024
    except (OSError, AttributeError):
        return 0


def list_exited_nodes(cluster):
    return [index for index, pid in cluster.pids.items() if has_exited(pid)]


def wait_for_exits(cluster, timeout):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline and len(list_exited_nodes(cluster)) < cluster.node_count:
        time.sleep(0.2)
    return list_exited_nodes(cluster)
