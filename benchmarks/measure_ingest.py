"""Measure live ingest on three nodes that share the machine with the driver, while queries run.

Each scenario starts a new cluster, deletes its data afterwards and leaves `evidence/` for `userseq bench-verify`.
"""

import argparse
import json
import math
import os
import shutil
import statistics
import threading
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

from local_cluster import DATASET, Cluster, Record, create_parser, run_cluster, sample_in_background, wait_until
from reports import format_percentiles, run_bench

# A day of the live feed at its peak rate, relative to the history.
DELTA_SHARE = 0.108
SECONDS_PER_DAY = 86_400
NODE_COUNT = 3
# The disk counts as freed once the files exceed the size of the events in a base by less than this factor.
FREED_SIZE_RATIO = 1.05
KILL_DELAY_SECONDS = 5


@dataclass
class IngestTest:
    arguments: argparse.Namespace
    cluster: Cluster
    base_event_bytes: float = 0

    def run_bench(self, title: str, *options: object) -> Record:
        evidence_directory = self.arguments.directory / "evidence"
        return run_bench(self.cluster, evidence_directory, title, *options, f"--rate={self.arguments.rate}")

    def load_history(self, live_rate: float) -> None:
        event_count = int(self.arguments.events)
        options = [f"--events={event_count}", f"--events-per-user={math.ceil(event_count / self.arguments.users)}"]
        self.cluster.run_command("bench", "load", f"--dataset={DATASET}", f"--live-rate={live_rate:.0f}", *options)
        wait_until(lambda: self.cluster.read_gauge("stored_events") >= event_count, "the history is applied")
        self.base_event_bytes = self.cluster.read_gauge("stored_bytes") / event_count
        self.wait_until_freed()

    def count_base_bytes(self) -> float:
        """Return the size of all replicas if each were one base."""
        return self.cluster.read_gauge("stored_events") * self.base_event_bytes * NODE_COUNT

    def wait_until_freed(self) -> float:
        return wait_until(
            lambda: self.cluster.count_file_bytes() < FREED_SIZE_RATIO * self.count_base_bytes(), "the disk is freed"
        )

    def ingest_events(self, event_count: int) -> None:
        """Ingest at full speed, and print the bytes written until every event is flushed."""
        cluster = self.cluster
        start_written_bytes, start_base_bytes = cluster.read_written_bytes(), self.count_base_bytes()
        with (
            sample_in_background(lambda: cluster.read_gauge("max_store_layers"), 1) as layer_counts,
            sample_in_background(lambda: cluster.nodes[0].read_process_bytes("status", "RssAnon"), 1) as heap_sizes,
        ):
            options = [f"--ingest-events={event_count}", f"--concurrency={self.arguments.concurrency}"]
            self.run_bench(f"{event_count} live events", "ingest", "--feed-formats=arrow", *options)
        wait_until(lambda: cluster.read_gauge("log_segments") == 0, "the log is flushed")
        written_bytes = cluster.read_written_bytes() - start_written_bytes
        print(
            f"  written per event and replica {written_bytes / NODE_COUNT / event_count:.1f} bytes,"
            f" amplification {written_bytes / (self.count_base_bytes() - start_base_bytes):.2f};"
            f" layers: mean {statistics.mean(layer_counts):.1f}, max {max(layer_counts):.0f};"
            f" peak heap {max(heap_sizes) / 1e9:.1f} GB"
        )

    def sustain_ingest(self) -> None:
        self.load_history(live_rate=1.5e6)
        self.ingest_events(int(self.arguments.ingest_events or 900e6))

    def ingest_formats(self) -> None:
        """Ingest in each format, then in small batches."""
        self.load_history(live_rate=1.5e6)
        event_count = int(self.arguments.ingest_events or 30e6)
        for name in ("arrow", "ndjson", "csv", "parquet"):
            options = [f"--ingest-events={event_count}", f"--concurrency={self.arguments.concurrency}"]
            self.run_bench("ingest", "ingest", f"--feed-formats={name}", *options)
        options = ["--dataset=small_batches", "--live-batch-size=10", f"--ingest-events={event_count // 100}"]
        output = self.cluster.run_command("bench", "ingest", *options, "--feed-formats=ndjson", "--no-verify")
        feed = output["run"]["feeds"][0]
        print(f"batches of 10 events: {feed['events_per_second'] / 10:.0f} batches/s,", end=" ")
        print(f"acknowledged {format_percentiles(feed['acknowledgement_seconds'])} s")

    def replay_day(self) -> None:
        """Ingest a day of the peak feed, load the same day as the nightly file, and wait for the old files to go."""
        event_count = int(self.arguments.events * DELTA_SHARE)
        self.load_history(live_rate=math.ceil(event_count / SECONDS_PER_DAY))
        self.print_sizes("history")
        self.ingest_events(event_count)
        self.print_sizes("end of the day")
        with sample_in_background(self.cluster.count_file_bytes, 1) as disk_sizes:
            self.run_bench("nightly load", "nightly", f"--nightly-events={event_count}", "--feed-rate=0")
            delay_seconds = self.wait_until_freed()
        self.print_sizes(f"{delay_seconds:.0f} s after the swap, whose peak was {max(disk_sizes) / 1e9:.2f} GB")

    def kill_leader(self) -> None:
        """Kill the catalog's leader during a feed of 100 batches a second, whose longest gap is then the outage."""
        self.cluster.run_command("bench", "load", f"--dataset={DATASET}", "--events=10e6", "--live-rate=100e3")
        with self.cluster.open_connection() as connection:
            members = json.loads(self.cluster.send_request(connection, "/v1/cluster"))["nodes"]
        url = next(member["url"] for member in members if member["leader"])
        leader = next(node for node in self.cluster.nodes if f":{node.port}" in url)
        survivors = replace(self.cluster, nodes=[node for node in self.cluster.nodes if node is not leader])
        threading.Timer(KILL_DELAY_SECONDS, leader.process.kill).start()
        replace(self, cluster=survivors).run_bench("leader killed", "mix", f"--duration={3 * KILL_DELAY_SECONDS}s")

    def print_sizes(self, title: str) -> None:
        event_count, delta_count = (self.cluster.read_gauge(name) for name in ("stored_events", "delta_events"))
        print(
            f"{title}: {event_count:.0f} events, {delta_count:.0f} in the delta,"
            f" {self.cluster.read_gauge('max_store_layers'):.0f} layers,"
            f" {self.cluster.count_file_bytes() / 1e9:.2f} GB of files on all nodes"
        )


SCENARIOS: dict[str, Callable[[IngestTest], None]] = {
    "sustain": IngestTest.sustain_ingest,
    "formats": IngestTest.ingest_formats,
    "day": IngestTest.replay_day,
    "failover": IngestTest.kill_leader,
}


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("directory", type=Path, help="a new directory on the disk to measure")
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--events", type=float, default=300e6, help="the size of the history")
    parser.add_argument("--users", type=float, default=450e3)
    parser.add_argument("--ingest-events", type=float, help="default: 900e6 for sustain, 30e6 for each format")
    parser.add_argument("--concurrency", type=int, default=512, help="the batches in flight")
    parser.add_argument("--rate", type=float, default=2, help="queries a second")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    arguments.directory.mkdir(parents=True)
    directory, thread_count = arguments.directory / "cluster", math.ceil(len(os.sched_getaffinity(0)) / NODE_COUNT)
    with run_cluster(arguments.binary, directory, arguments.port, thread_count) as cluster:
        SCENARIOS[arguments.scenario](IngestTest(arguments, cluster))
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
