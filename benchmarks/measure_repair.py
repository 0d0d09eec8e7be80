"""Measure what a placement costs, and how it repairs a lost voter, on many small local nodes under the analyst mix.

`--repair-rate` stands in for each node's link. With `--first-binary`, an earlier release loads the data, and the benchmark
times the conversion of its placement.
"""

import argparse
import json
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from local_cluster import DATASET, Cluster, Record, create_parser, run_cluster, wait_until
from reports import print_run

# The placement counts as settled once it has not changed for this long.
SETTLED_SECONDS = 15


def read_json(cluster: Cluster, path: str) -> Any:
    with cluster.open_connection() as connection:
        return json.loads(cluster.send_request(connection, path))


def wait_until_settled(cluster: Cluster) -> float:
    """Return the seconds until the last change of the partitions."""
    start_time = change_time = time.monotonic()
    partitions = None
    while time.monotonic() < change_time + SETTLED_SECONDS:
        previous, partitions = partitions, read_json(cluster, "/v1/cluster/partitions")["partitions"]
        if partitions != previous or any(partition["incoming"] for partition in partitions):
            change_time = time.monotonic()
        time.sleep(0.5)
    return change_time - start_time


def print_placement(cluster: Cluster) -> None:
    nodes = [node for node in read_json(cluster, "/v1/cluster")["nodes"] if node["state"] == "up"]
    groups = [set(partition["replicas"]) for partition in read_json(cluster, "/v1/cluster/partitions")["partitions"]]
    peer_counts = [len(set().union(*(group for group in groups if node["url"] in group))) - 1 for node in nodes]
    event_counts = [node["event_count"] for node in nodes]
    resident_bytes = [node.read_process_bytes("status", "RssAnon") for node in cluster.nodes]
    print(
        f"  {len(groups)} partitions, {statistics.mean(peer_counts):.1f} peers, fullest node"
        f" {max(event_counts) / statistics.mean(event_counts):.3f} of the mean, {statistics.mean(resident_bytes) / 1e6:.0f} MB"
    )


def run_mix(cluster: Cluster, arguments: argparse.Namespace, title: str, rate: float) -> None:
    """Print the latencies, and the CPU of the nodes that survive the run. The driver checks its answers."""
    start_seconds = {node.port: node.read_cpu_seconds() for node in cluster.nodes}
    options = [f"--rate={rate}", f"--duration={arguments.seconds}s", f"--feed-rate={arguments.feed_rate}"]
    output = cluster.run_command("bench", "mix", f"--dataset={DATASET}", "--no-cache", "--query-seed=1", *options)
    print_run(title, output["run"], has_shapes=False)
    cpu_seconds = statistics.mean(node.read_cpu_seconds() - start_seconds[node.port] for node in cluster.nodes)
    print(f"  {cpu_seconds:.2f} s of CPU per node")


def repair_voter(cluster: Cluster, repair_rate: float) -> None:
    """Kill and remove a voter other than the first node, and time the repair."""
    statuses: list[Record] = read_json(cluster, "/v1/cluster")["nodes"]
    voters = {int(status["url"].rstrip("/").rpartition(":")[2]): status for status in statuses if status["voter"]}
    node = next(node for node in cluster.nodes[1:] if node.port in voters)
    cluster.nodes.remove(node)
    node.process.kill()
    node.process.wait()
    wait_until(lambda: any(it["state"] == "down" for it in read_json(cluster, "/v1/cluster")["nodes"]), "it is down")
    seconds = time.monotonic()
    with ThreadPoolExecutor(1) as executor:
        executor.submit(cluster.run_command, "cluster", "remove-node", voters[node.port]["url"])
        wait_until(lambda: read_json(cluster, "/v1/cluster")["under_replicated_partitions"] == 0, "the repair ends")
        seconds = time.monotonic() - seconds
    link_seconds = voters[node.port]["disk_bytes"] / repair_rate
    print(f"repair: {seconds:.1f} s, {seconds / link_seconds:.2f} of the {link_seconds:.0f} s over one link")


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("directory", type=Path, help="an empty directory for the nodes")
    parser.add_argument("--first-binary", help="the executable that founds the cluster and loads the data")
    parser.add_argument("--nodes", type=int, default=30)
    parser.add_argument("--events", type=float, default=120e6)
    parser.add_argument("--rate", type=float, default=5, help="queries a second")
    parser.add_argument("--feed-rate", type=int, default=4700, help="live events a second")
    parser.add_argument("--seconds", type=int, default=60, help="the duration of each phase")
    parser.add_argument("--repair-rate", type=int, default=2_000_000, help="bytes a second")
    arguments = parser.parse_args()
    options = [f"--repair-rate={arguments.repair_rate}", "--memory-limit=1GB"]

    def start_cluster(binary: str) -> Any:
        return run_cluster(binary, arguments.directory, arguments.port, 1, arguments.nodes, node_options=options)

    with start_cluster(arguments.first_binary or arguments.binary) as cluster:
        cluster.run_command("bench", "load", f"--dataset={DATASET}", f"--events={arguments.events:.0f}")
        print(f"load: {cluster.read_cpu_seconds():.0f} s of CPU")
        # The log is truncated meanwhile, so that later moves copy stores.
        run_mix(cluster, arguments, "after the load", arguments.rate)
    with start_cluster(arguments.binary) as cluster, ThreadPoolExecutor(1) as executor:
        settling = executor.submit(wait_until_settled, cluster)
        run_mix(cluster, arguments, "after the restart", arguments.rate)
        print(f"  settled after {settling.result():.0f} s")
        run_mix(cluster, arguments, "feed alone", 0)
        run_mix(cluster, arguments, "steady", arguments.rate)
        print_placement(cluster)
        mix = executor.submit(run_mix, cluster, arguments, "loss and repair", arguments.rate)
        time.sleep(10)
        repair_voter(cluster, arguments.repair_rate)
        print(f"  settled after another {wait_until_settled(cluster):.0f} s")
        mix.result()
        print_placement(cluster)


if __name__ == "__main__":
    main()
