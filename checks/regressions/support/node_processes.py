"""The memory and the exits of node processes."""

import re
import subprocess
import sys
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


def measure_peak_bytes(argv, **options):
    """Run `argv`, which must succeed, and return its peak resident memory."""
    # A child's `ru_maxrss` starts at that of its parent, so the parent must be a small process.
    program = (
        "import resource, subprocess, sys; subprocess.run(sys.argv[1:], stdout=sys.stderr, check=True); "
        "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"
    )
    return int(subprocess.check_output([sys.executable, "-c", program, *map(str, argv)], **options)) << 10
