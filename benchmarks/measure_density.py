"""Run the density test: three nodes, one in each zone, share a few cores at 125 million events per core.

The phases run in the order given and print one summary each. The data directory is reused by later runs. Every run of
`userseq bench` leaves its evidence, for `userseq bench-verify`, in `evidence/`.
"""

import argparse
import json
import math
import os
import subprocess
import threading
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import dataclass, replace
from pathlib import Path

from local_cluster import (
    DATASET,
    Cluster,
    Record,
    create_parser,
    format_cores,
    parse_cores,
    run_cluster,
    sample_in_background,
)
from reports import is_rate_held, run_bench

NODE_COUNT = 3
EVENTS_PER_CORE = 125e6
# Production takes 1.5 million live events a second on a history of 1.2 trillion.
HISTORY_TO_LIVE_RATE_RATIO = 800_000
FAULT_RATE_SHARE = 0.6
KILL_DELAY_SECONDS = 3
CALIBRATION_QUERY_COUNT = 300
HUGE_QUERY = {
    "type": "count",
    "breakdown": ["campaign", "page", "device"],
    "interval": "day",
    "limit": 100,
    "timeout": "1h",
}


@dataclass
class DensityTest:
    arguments: argparse.Namespace
    rate: float

    def start_cluster(self, cores: range) -> AbstractContextManager[Cluster]:
        arguments, thread_count = self.arguments, math.ceil(len(cores) / NODE_COUNT)
        return run_cluster(arguments.binary, arguments.directory / "cluster", arguments.port, thread_count, cores=cores)

    def run_bench(self, cluster: Cluster, title: str, *options: object, has_shapes: bool = False) -> Record:
        return run_bench(cluster, self.arguments.directory / "evidence", title, *options, has_shapes=has_shapes)

    def run_mix(self, cluster: Cluster, title: str, rate: float, query_count: int, has_shapes: bool = False) -> Record:
        options = [f"--rate={rate}", f"--queries={query_count}"]
        return self.run_bench(cluster, f"{title} at {rate:.2f}/s", "mix", *options, has_shapes=has_shapes)

    def load_history(self) -> None:
        """Load on every core of the machine, since this is not what the test measures."""
        event_count = int(self.arguments.events or EVENTS_PER_CORE * len(self.arguments.node_cores))
        options = [f"--events={event_count}", f"--live-rate={math.ceil(event_count / HISTORY_TO_LIVE_RATE_RATIO)}"]
        with self.start_cluster(self.arguments.all_cores) as cluster:
            output = cluster.run_command(
                "bench", "load", f"--dataset={DATASET}", *options, cores=self.arguments.all_cores
            )
            if load := output["history_load"]:
                seconds = load["staging_seconds"] + load["commit_seconds"]
                print(
                    f"load of {load['event_count']} events: {seconds:.0f} s, node CPU {cluster.read_cpu_seconds():.0f} s"
                )

    def warm_up(self, cluster: Cluster) -> None:
        """Map the files and verify their checksums, which a node does on first use."""
        self.run_bench(cluster, "warm-up", "dashboard", "--queries=20", "--distinct-queries=20")

    def search_rate(self, cluster: Cluster) -> None:
        """Estimate the capacity from the CPU time of a short run, then sustain 80% of it, and then 90% or 70%."""
        first_run = self.run_mix(cluster, "calibration", self.rate, CALIBRATION_QUERY_COUNT)
        capacity = len(self.arguments.node_cores) * CALIBRATION_QUERY_COUNT / first_run["node_cpu_seconds"]

        def is_share_held(share: float) -> bool:
            return is_rate_held(self.sustain_rate(cluster, share * capacity))

        if is_share_held(0.8):
            self.rate = capacity * (0.9 if is_share_held(0.9) else 0.8)
        else:
            self.rate = capacity * (0.7 if is_share_held(0.7) else 0.6)
        print(f"the following phases assume {self.rate:.2f}/s")

    def sustain_rate(self, cluster: Cluster, rate: float | None = None) -> Record:
        return self.run_mix(cluster, "mix", rate or self.rate, self.arguments.queries, has_shapes=True)

    def send_dashboards(self, cluster: Cluster) -> None:
        for _ in range(3):
            self.run_bench(cluster, "dashboard", "dashboard")

    def overload_cluster(self, cluster: Cluster) -> None:
        self.run_mix(cluster, "overload", 2 * self.rate, self.arguments.fault_queries)
        self.run_mix(cluster, "recovery", FAULT_RATE_SHARE * self.rate, self.arguments.fault_queries)

    def send_huge_queries(self, cluster: Cluster) -> None:
        """Run a query that groups every event into about a million rows: once alone, then repeatedly beside the mix."""

        def measure_huge_query() -> float:
            with cluster.open_connection() as connection:
                answer = cluster.send_request(
                    connection, f"/v1/datasets/{DATASET}/query", json.dumps(HUGE_QUERY).encode()
                )
            return float(json.loads(answer)["stats"]["elapsed_seconds"])

        with sample_in_background(measure_huge_query, 0) as durations:
            self.run_mix(cluster, "beside huge queries", FAULT_RATE_SHARE * self.rate, self.arguments.fault_queries)
        print(f"  {len(durations)} huge queries: {durations[0]:.1f} s alone, slowest {max(durations):.1f} s")

    def load_nightly_file(self, cluster: Cluster) -> None:
        """Repeat the load and its swap until enough queries have run beside them."""
        rate, query_count = FAULT_RATE_SHARE * self.rate, 0
        while query_count < self.arguments.fault_queries:
            run = self.run_bench(cluster, f"nightly load at {rate:.2f}/s", "nightly", f"--rate={rate}")
            query_count += run["queries"][-1]["query_count"]

    def kill_zone(self, cluster: Cluster) -> None:
        """Kill the last node early in a run, and take its share of the cores from the others."""
        *survivors, victim = cluster.nodes
        cores = self.arguments.node_cores
        remaining_cores = format_cores(cores[: len(cores) * len(survivors) // NODE_COUNT])

        def kill_node() -> None:
            victim.process.kill()
            for node in survivors:
                command = ["taskset", "--all-tasks", "--cpu-list", "--pid", remaining_cores, str(node.process.pid)]
                subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

        threading.Timer(KILL_DELAY_SECONDS, kill_node).start()
        rate = FAULT_RATE_SHARE * self.rate
        self.run_mix(replace(cluster, nodes=survivors), "zone down", rate, self.arguments.fault_queries)


PINNED_PHASES: dict[str, Callable[[DensityTest, Cluster], object]] = {
    "search": DensityTest.search_rate,
    "sustain": DensityTest.sustain_rate,
    "dashboard": DensityTest.send_dashboards,
    "overload": DensityTest.overload_cluster,
    "huge": DensityTest.send_huge_queries,
    "nightly": DensityTest.load_nightly_file,
    "zone-down": DensityTest.kill_zone,
}


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("directory", type=Path, help="for the cluster's data, the reports and the evidence")
    parser.add_argument("phases", nargs="+", choices=["load", *PINNED_PHASES], metavar="phase")
    parser.add_argument("--node-cores", type=parse_cores, default="0-7")
    parser.add_argument("--driver-cores", type=parse_cores, default="8-15")
    parser.add_argument("--all-cores", type=parse_cores, default=range(os.cpu_count() or 1), help="for load")
    parser.add_argument("--events", type=float, help="the size of the history (default: 125e6 for each node core)")
    parser.add_argument("--rate", type=float, default=4, help="the queries a second that hold; search replaces it")
    parser.add_argument("--queries", type=int, default=3000, help="the length of a run of search or sustain")
    parser.add_argument("--fault-queries", type=int, default=600, help="that of the phases with a disturbance")
    arguments = parser.parse_args()
    if "zone-down" in arguments.phases[:-1]:
        parser.error("zone-down leaves a node dead, so it must be the last phase")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    test = DensityTest(arguments, arguments.rate)
    print("Durations are p50/p99/max; KB is the largest reply of one node to one query.")
    if "load" in arguments.phases:
        test.load_history()
    if phases := [PINNED_PHASES[name] for name in arguments.phases if name in PINNED_PHASES]:
        os.sched_setaffinity(0, arguments.driver_cores)
        with test.start_cluster(arguments.node_cores) as cluster:
            test.warm_up(cluster)
            for run_phase in phases:
                run_phase(test, cluster)


if __name__ == "__main__":
    main()
