"""Copies and searches of the nodes' data directories."""

import shutil

from support.harness import wait_until


def copy_data_directory(cluster, index):
    cluster.kill_nodes(index)
    shutil.copytree(cluster.nodes[index]["data_dir"], cluster.directory / "copy")
    cluster.restart_nodes(index)
    wait_until(lambda: cluster.request("GET", "/v1/ready", index=index)[0] == 200, 30, "readiness")


def wait_for_truncation(cluster, index, sequence):
    assert cluster.query("ads", {"type": "count", "min_snapshot": sequence}, index=index)[0] == 200
    wait_until(
        lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics", index=index)[1], 60, "the truncation"
    )


def find_files(cluster, text):
    paths = []
    for path in (cluster.directory / "cluster").glob("node-*/**/*"):
        try:
            if path.is_file() and text.encode() in path.read_bytes():
                paths.append(str(path.relative_to(cluster.directory / "cluster")))
        except FileNotFoundError:
            pass
    return sorted(paths)
