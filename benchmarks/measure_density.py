"""Run the density test: three nodes, one in each zone, share a few cores at 125 million events per core.

The phases run in the order given and print one summary each. The data directory is reused by later runs. Every run of
`userseq bench` leaves its report in `reports/` and its evidence, for `userseq bench-verify`, in `evidence/`.
"""

import argparse
import json
import math
import os
import signal
import subprocess
import threading
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import dataclass
from pathlib import Path

from local_cluster import DATASET, Cluster, Record, format_cores, parse_cores, run_cluster

NODE_COUNT = 3
EVENTS_PER_CORE = 125e6
# Production takes 1.5 million live events a second on a history of 1.2 trillion.
HISTORY_TO_LIVE_RATE_RATIO = 800_000
P99_LIMIT_SECONDS = 5
MAX_LIMIT_SECONDS = 10
FAULT_RATE_SHARE = 0.6


def format_percentiles(percentiles: Record) -> str:
    return "/".join("miss" if percentiles[key] is None else f"{percentiles[key]:.2f}" for key in ("p50", "p99", "max"))


def print_queries(report: Record) -> None:
    print(
        f"  {report['shape']}: {report['query_count']} sent, {report['error_count']} failed,"
        f" {format_percentiles(report['latency_seconds'])} s, {report['mean_cpu_seconds']:.2f} s CPU,"
        f" {report['max_reply_bytes'] / 1e3:.0f} KB"
    )


def print_run(title: str, run: Record, has_shapes: bool) -> None:
    print(f"{title}: {run['elapsed_seconds']:.1f} s, node CPU {run['node_cpu_seconds']:.0f} s,", end=" ")
    print(f"driver CPU {run['driver_cpu_seconds']:.0f} s")
    for report in run["queries"] if has_shapes else run["queries"][-1:]:
        print_queries(report)
    for message, error_count in list(run["query_errors"].items())[:3]:
        print(f"  {error_count} times: {message[:120]}")
    for feed in run["feeds"]:
        print(
            f"  {feed['format']}: {feed['events_per_second']:.0f} events/s,"
            f" acknowledged {format_percentiles(feed['acknowledgement_seconds'])} s,"
            f" visible {format_percentiles(feed['visibility_seconds'])} s"
        )
    if run["nightly_load"]:
        print(f"  {run['nightly_load']}")


def is_rate_held(run: Record) -> bool:
    latency = run["queries"][-1]["latency_seconds"]
    return latency["max"] is not None and latency["max"] <= MAX_LIMIT_SECONDS and latency["p99"] <= P99_LIMIT_SECONDS


@dataclass
class DensityTest:
    arguments: argparse.Namespace
    rate: float

    def start_cluster(self, cores: range) -> AbstractContextManager[Cluster]:
        arguments, thread_count = self.arguments, math.ceil(len(cores) / NODE_COUNT)
        return run_cluster(arguments.binary, arguments.directory / "cluster", arguments.port, thread_count, cores=cores)

    def run_bench(self, cluster: Cluster, title: str, *options: object, has_shapes: bool = False) -> Record:
        directory: Path = self.arguments.directory
        file_name = f"{len(list((directory / 'reports').iterdir())):03}.json"
        start_cpu = cluster.read_cpu_seconds()
        evidence_option = f"--evidence={directory / 'evidence' / file_name}"
        output = cluster.run_command("bench", *options, f"--dataset={DATASET}", evidence_option)
        run: Record = output["run"] | {"node_cpu_seconds": cluster.read_cpu_seconds() - start_cpu}
        (directory / "reports" / file_name).write_text(json.dumps(output | {"title": title, "run": run}))
        print_run(title, run, has_shapes)
        return run

    def run_mix(self, cluster: Cluster, title: str, rate: float, duration_share: float = 1) -> Record:
        query_count = math.ceil(rate * self.arguments.seconds * duration_share)
        return self.run_bench(cluster, f"{title} at {rate:.2f}/s", "mix", f"--rate={rate}", f"--queries={query_count}")

    def load_history(self) -> None:
        """Load on every core of the machine, since this is not what the test measures."""
        event_count = int(self.arguments.events or EVENTS_PER_CORE * len(self.arguments.node_cores))
        options = [f"--events={event_count}", f"--live-rate={math.ceil(event_count / HISTORY_TO_LIVE_RATE_RATIO)}"]
        with self.start_cluster(self.arguments.all_cores) as cluster:
            output = cluster.run_command(
                "bench", "load", f"--dataset={DATASET}", *options, cores=self.arguments.all_cores
            )
            if output["history_load"]:
                print(f"load: {output['history_load']}, node CPU {cluster.read_cpu_seconds():.0f} s,", end=" ")
                print(f"{cluster.count_stored_bytes() / 1e9:.1f} GB on all nodes")

    def warm_up(self, cluster: Cluster) -> None:
        """Map the files and verify their checksums, which a node does on first use."""
        self.run_bench(cluster, "warm-up", "dashboard", "--queries=20", "--distinct-queries=20")

    def search_rate(self, cluster: Cluster) -> None:
        """Estimate the capacity from the CPU time of a first run, then try 80% of it and 90% or 70%."""
        first_run = self.run_mix(cluster, "mix", self.rate, 0.5)
        query_cpu_seconds = first_run["node_cpu_seconds"] / first_run["queries"][-1]["query_count"]
        capacity = len(self.arguments.node_cores) / query_cpu_seconds
        if is_rate_held(self.run_mix(cluster, "mix", 0.8 * capacity)):
            self.rate = capacity * (0.9 if is_rate_held(self.run_mix(cluster, "mix", 0.9 * capacity)) else 0.8)
        elif is_rate_held(self.run_mix(cluster, "mix", 0.7 * capacity)):
            self.rate = 0.7 * capacity
        else:
            self.rate = 0.5 * capacity
        print(f"the following phases assume {self.rate:.2f}/s")

    def sustain_rate(self, cluster: Cluster) -> None:
        options = [f"--rate={self.rate}", f"--queries={self.arguments.queries}"]
        self.run_bench(cluster, f"mix at {self.rate:.2f}/s", "mix", *options, has_shapes=True)

    def send_dashboards(self, cluster: Cluster) -> None:
        for _ in range(3):
            self.run_bench(cluster, "dashboard", "dashboard")

    def overload_cluster(self, cluster: Cluster) -> None:
        self.run_mix(cluster, "overload", 2 * self.rate, 0.5)
        self.run_mix(cluster, "recovery", FAULT_RATE_SHARE * self.rate, 0.5)

    def load_nightly_file(self, cluster: Cluster) -> None:
        rate = FAULT_RATE_SHARE * self.rate
        self.run_bench(cluster, f"nightly load at {rate:.2f}/s", "nightly", f"--rate={rate}")

    def kill_zone(self, cluster: Cluster) -> None:
        """Kill the last node early in a run, and take its share of the cores from the others."""
        *survivors, victim = cluster.nodes
        cores = self.arguments.node_cores
        remaining_cores = format_cores(cores[: len(cores) * len(survivors) // NODE_COUNT])

        def kill_node() -> None:
            os.kill(victim["pid"], signal.SIGKILL)
            for node in survivors:
                command = ["taskset", "--all-tasks", "--cpu-list", "--pid", remaining_cores, str(node["pid"])]
                subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

        threading.Timer(self.arguments.seconds / 20, kill_node).start()
        self.run_mix(Cluster(cluster.binary, survivors), "zone down", FAULT_RATE_SHARE * self.rate)

    def ingest_formats(self) -> None:
        """Ingest in each format, then in small batches. The nodes and the driver share every core."""
        os.sched_setaffinity(0, self.arguments.all_cores)
        event_count = int(self.arguments.ingest_events)
        with self.start_cluster(self.arguments.all_cores) as cluster:
            self.warm_up(cluster)
            for name in ("arrow", "ndjson", "csv", "parquet"):
                options = [f"--feed-formats={name}", f"--ingest-events={event_count}", "--rate=2"]
                self.run_bench(cluster, "ingest with 2 queries/s", "ingest", *options)
            options = ["--dataset=small_batches", "--live-batch-size=10", f"--ingest-events={event_count // 100}"]
            output = cluster.run_command("bench", "ingest", *options, "--feed-formats=ndjson", "--no-verify")
            feed = output["run"]["feeds"][0]
            print(f"batches of 10 events: {feed['events_per_second'] / 10:.0f} batches/s,", end=" ")
            print(f"acknowledged {format_percentiles(feed['acknowledgement_seconds'])} s")


PINNED_PHASES: dict[str, Callable[[DensityTest, Cluster], None]] = {
    "search": DensityTest.search_rate,
    "sustain": DensityTest.sustain_rate,
    "dashboard": DensityTest.send_dashboards,
    "overload": DensityTest.overload_cluster,
    "nightly": DensityTest.load_nightly_file,
    "zone-down": DensityTest.kill_zone,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="for the cluster's data, the reports and the evidence")
    parser.add_argument("phases", nargs="+", choices=["load", *PINNED_PHASES, "ingest"], metavar="phase")
    parser.add_argument("--binary", default="target/release/userseq")
    parser.add_argument("--port", type=int, default=7700, help="the first of three ports")
    parser.add_argument("--node-cores", type=parse_cores, default="0-7")
    parser.add_argument("--driver-cores", type=parse_cores, default="8-15")
    parser.add_argument("--all-cores", type=parse_cores, default=range(os.cpu_count() or 1), help="for load and ingest")
    parser.add_argument("--events", type=float, help="the size of the history (default: 125e6 for each node core)")
    parser.add_argument("--rate", type=float, default=4, help="the queries a second that hold; search replaces it")
    parser.add_argument("--seconds", type=float, default=60, help="the length of a run of search or zone-down")
    parser.add_argument("--queries", type=int, default=3000, help="the length of a run of sustain")
    parser.add_argument("--ingest-events", type=float, default=30e6, help="for each format")
    arguments = parser.parse_args()
    if "zone-down" in [phase for phase in arguments.phases if phase in PINNED_PHASES][:-1]:
        parser.error("zone-down leaves a node dead, so only ingest can follow it")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    for name in ("reports", "evidence"):
        (arguments.directory / name).mkdir(parents=True, exist_ok=True)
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
    if "ingest" in arguments.phases:
        test.ingest_formats()


if __name__ == "__main__":
    main()
