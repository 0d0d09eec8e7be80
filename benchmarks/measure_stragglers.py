"""Measure query latency on a local cluster whose cores are temporarily slow, beside a control run.

Every node has one scan thread and a cache that holds little more than its share. During a slow period, SIGSTOP and
SIGCONT suspend the nodes of one core for a fraction of every 20 ms, like steal time. All runs send the same queries:

  control  no slow periods
  long     slow periods of 40 to 60 s on one or two cores, as on 300 machines
  short    the same schedule, 5 times faster. Shares are refreshed every 150 ms times the node count, so 12 nodes adapt
           early in a long period. A short period ends about when they adapt, as a long one does on 300 nodes

The defaults need Linux, 14 cores, 25 GB of disk and under 10 minutes. "half / 90% / last" are the times from the first
scan of a query until that many nodes have finished its first round, takeovers and hedges included.
"""

import argparse
import contextlib
import io
import itertools
import os
import random
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

from extract_scans import Scan, iter_scans
from local_cluster import DATASET, Cluster, Node, Record, create_parser, parse_cores, pin_command, run_cluster
from machine_usage import read_cpu_ticks

LOG_FILTER = "warn,userseq=info,userseq_cluster::query::scanner=debug,userseq_cluster::replica::warm_up=debug"
DRIVER_CORE_COUNT = 2
# The memory limit of all nodes together during the load.
LOAD_MEMORY_MEGABYTES = 30_000
HISTORY_TO_LIVE_RATE_RATIO = 800_000
# The queries a second of the warm-up and the calibration, times the events per core. It uses about 40% of a core.
CALIBRATION_EVENT_RATE = 500e6
WARM_UP_SECONDS = 25
CALIBRATION_SECONDS = 20
SLOW_PERIOD_SECONDS = (40, 60)
# Two sequences of slow periods overlap. Each has gaps of this length, so one or two nodes are slow most of the time.
SLOW_SEQUENCE_COUNT = 2
GAP_SECONDS = (0, 25)
# By run: the duration in seconds, and the factor for SLOW_PERIOD_SECONDS and GAP_SECONDS.
RUNS = {"control": (60, None), "long": (120, 1.0), "short": (90, 0.2)}
SUSPENSION_INTERVAL_SECONDS = 0.02
# The driver needs this long to connect and to generate its first batches.
START_DELAY_SECONDS = 2
# A slow node counts as relieved once its share has fallen to this fraction of its value before the period.
RELIEVED_SHARE_FRACTION = 0.8


@dataclass(frozen=True)
class SlowPeriod:
    core_index: int
    start_seconds: float
    end_seconds: float


def create_schedule(seed: int, core_count: int, seconds: float, time_factor: float) -> list[SlowPeriod]:
    """Return slow periods that end within `seconds`. Each sequence cycles through its own subset of the cores."""
    generator, periods = random.Random(seed), []
    core_indexes = generator.sample(range(core_count), core_count)
    for sequence_index in range(SLOW_SEQUENCE_COUNT):
        end_seconds: float = START_DELAY_SECONDS
        for core_index in itertools.cycle(core_indexes[sequence_index::SLOW_SEQUENCE_COUNT]):
            start_seconds = end_seconds + time_factor * generator.uniform(*GAP_SECONDS)
            if start_seconds + time_factor * SLOW_PERIOD_SECONDS[0] > seconds:
                break
            end_seconds = min(start_seconds + time_factor * generator.uniform(*SLOW_PERIOD_SECONDS), seconds)
            periods.append(SlowPeriod(core_index, start_seconds, end_seconds))
    return periods


@contextlib.contextmanager
def inject_slow_periods(
    nodes_by_core: list[list[Node]], periods: list[SlowPeriod], start_time: float, fraction: float
) -> Iterator[None]:
    """Suspend the nodes of each period for `fraction` of the time. Periods count from the Unix time `start_time`."""
    stop_event = threading.Event()

    def throttle_core(period: SlowPeriod) -> None:
        stop_event.wait(start_time + period.start_seconds - time.time())
        while not stop_event.is_set() and time.time() < start_time + period.end_seconds:
            for signal_number, time_share in ((signal.SIGSTOP, fraction), (signal.SIGCONT, 1 - fraction)):
                for node in nodes_by_core[period.core_index]:
                    node.process.send_signal(signal_number)
                time.sleep(SUSPENSION_INTERVAL_SECONDS * time_share)

    threads = [threading.Thread(target=throttle_core, args=(period,)) for period in periods]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()


def read_scans(nodes: list[Node], start_time: float) -> list[Scan]:
    """Return the first-round scans, takeovers and hedges that ended after the Unix time `start_time`."""
    scans = (scan for node in nodes for scan in iter_scans(node.log_path, start_time) if scan.is_first_round)
    return sorted(scans, key=lambda scan: scan.end_time)


def compute_quantile(values: Sequence[float], fraction: float) -> float:
    return sorted(values)[min(int(fraction * len(values)), len(values) - 1)]


def summarize_scans(scans: list[Scan], node_count: int) -> dict[str, str]:
    """Summarize the queries that were divided among most of the nodes. `scans` are ordered by `end_time`."""
    scans_by_query = defaultdict(list)
    for scan in scans:
        scans_by_query[scan.query_id].append(scan)
    finishes, queue_seconds, divided_scans = [], [], []
    for query_scans in scans_by_query.values():
        start_time = min(scan.start_time for scan in query_scans)
        durations = sorted({scan.log_path: scan.end_time - start_time for scan in query_scans}.values())
        if len(durations) > node_count / 2:
            finishes.append((statistics.median(durations), compute_quantile(durations, 0.9), durations[-1]))
            queue_seconds.append(query_scans[-1].seconds_by_phase["queue"])
            divided_scans += query_scans
    halves, ninetieths, lasts = zip(*finishes, strict=True)
    moved_scans = [scan for scan in divided_scans if scan.is_moved]
    cpu_seconds = sum(scan.cpu_seconds for scan in divided_scans)
    disk_seconds = sum(scan.seconds_by_phase["disk"] for scan in divided_scans)
    moved_shares = (
        sum(scan.share for scan in moved_scans if scan.priority == priority) / len(finishes)
        for priority in ("Takeover", "Hedge", "FirstRound")
    )

    def format_finishes(fraction: float) -> str:
        return " / ".join(f"{compute_quantile(values, fraction):.2f}" for values in (halves, ninetieths, lasts))

    return {
        "half / 90% / last, p50 (s)": format_finishes(0.5),
        "half / 90% / last, p90 (s)": format_finishes(0.9),
        "half / 90% / last, p99 (s)": format_finishes(0.99),
        "mean of last / its queueing (s)": f"{statistics.mean(lasts):.2f} / {statistics.mean(queue_seconds):.2f}",
        "users taken over / hedged / rerouted": " / ".join(f"{share:.2%}" for share in moved_shares),
        "scan CPU for those users": f"{sum(scan.cpu_seconds for scan in moved_scans) / cpu_seconds:.1%}",
        "disk time against scan CPU": f"{disk_seconds / cpu_seconds:.1%}",
    }


def summarize_share_changes(
    nodes: list[Node], scans: list[Scan], periods: list[SlowPeriod], start_time: float
) -> dict[str, str]:
    """Summarize how the share of the first node on each slow core changed during its period."""
    delay_texts, share_ratios, queue_seconds = [], [], []
    for period in periods:
        period_start, period_end = start_time + period.start_seconds, start_time + period.end_seconds
        own_scans = [scan for scan in scans if scan.log_path == nodes[period.core_index].log_path and not scan.is_moved]
        slow_scans = [scan for scan in own_scans if period_start <= scan.start_time <= period_end]
        if not slow_scans:
            continue
        initial_share = statistics.median(scan.share for scan in slow_scans[:5])
        relieved_scans = [scan for scan in slow_scans if scan.share <= RELIEVED_SHARE_FRACTION * initial_share]
        delay_texts.append(f"{relieved_scans[0].start_time - period_start:.0f}" if relieved_scans else "never")
        share_ratios.append(min(scan.share for scan in slow_scans) / initial_share)
        queue_seconds.append(max(scan.seconds_by_phase["queue"] for scan in slow_scans))
    return {
        f"slow node: share {1 - RELIEVED_SHARE_FRACTION:.0%} lower after (s)": " ".join(delay_texts),
        "slow node: lowest / initial share": " ".join(f"{ratio:.2f}" for ratio in share_ratios),
        "slow node: longest queueing (s)": " ".join(f"{seconds:.2f}" for seconds in queue_seconds),
    }


def list_warm_up_step_counts(nodes: list[Node]) -> list[int]:
    """Return the latest `step_count` of each node: 0 if its share does not fit in its cache, 8 if all users do."""
    logs = (node.log_path.read_text(errors="replace") for node in nodes)
    return sorted(int(counts[-1]) for log in logs if (counts := re.findall(r"step_count=(\d+)", log)))


class Rehearsal:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments, self.directory = arguments, directory
        self.cores = parse_cores(arguments.cores)
        self.node_cores, self.driver_cores = self.cores[:-DRIVER_CORE_COUNT], self.cores[-DRIVER_CORE_COUNT:]
        self.node_count = len(self.node_cores) * arguments.nodes_per_core
        self.evidence_directory = directory / "evidence"
        self.evidence_directory.mkdir(parents=True, exist_ok=True)

    def start_cluster(self, memory_limit: str) -> contextlib.AbstractContextManager[Cluster]:
        return run_cluster(
            self.arguments.binary,
            self.directory / "cluster",
            self.arguments.port,
            thread_count=1,
            node_count=self.node_count,
            cores=list(self.node_cores) * self.arguments.nodes_per_core,
            node_options=[f"--memory-limit={memory_limit}"],
            has_core_per_node=True,
        )

    def run_bench(self, cluster: Cluster, *options: object, cores: range | None = None) -> Record:
        return cluster.run_command("bench", *options, f"--dataset={DATASET}", cores=cores)

    def load_history(self) -> None:
        event_count = int(self.arguments.events_per_core * len(self.node_cores))
        options = [f"--events={event_count}", f"--live-rate={event_count // HISTORY_TO_LIVE_RATE_RATIO}"]
        with self.start_cluster(f"{LOAD_MEMORY_MEGABYTES // self.node_count}MB") as cluster:
            self.run_bench(cluster, "load", *options, cores=self.cores)
            print(f"{event_count / 1e6:.0f} million events, {cluster.count_file_bytes() / 1e9:.1f} GB on disk")

    def run_mix(self, cluster: Cluster, rate: float, seconds: float, query_seed: int, *options: str) -> Record:
        """Return the summary of all queries."""
        evidence_path = self.evidence_directory / f"{len(list(self.evidence_directory.iterdir())):03}.evidence"
        options += (f"--rate={rate:.2f}", f"--duration={seconds:.0f}s", f"--query-seed={query_seed}", "--no-cache")
        summary: Record = self.run_bench(cluster, "mix", *options, f"--evidence={evidence_path}")["run"]["queries"][-1]
        return summary

    def measure_capacity(self, cluster: Cluster) -> float:
        """Return the queries a second at which the nodes' CPU time would fill their cores."""
        rate = CALIBRATION_EVENT_RATE / self.arguments.events_per_core
        self.run_mix(cluster, rate, WARM_UP_SECONDS, self.arguments.seed + 1)
        initial_cpu_seconds = cluster.read_cpu_seconds()
        query_count: int = self.run_mix(cluster, rate, CALIBRATION_SECONDS, self.arguments.seed)["query_count"]
        return len(self.node_cores) * query_count / (cluster.read_cpu_seconds() - initial_cpu_seconds)

    def measure_run(self, cluster: Cluster, run_name: str, rate: float) -> None:
        arguments, core_count, (seconds, time_factor) = self.arguments, len(self.node_cores), RUNS[run_name]
        periods = create_schedule(arguments.seed, core_count, seconds, time_factor) if time_factor else []
        nodes_by_core = [cluster.nodes[index::core_count] for index in range(core_count)]
        start_time = time.time() + START_DELAY_SECONDS
        start_option = f"--start-at={datetime.fromtimestamp(start_time, UTC).isoformat()}"
        initial_ticks = list(map(read_cpu_ticks, self.node_cores))
        with inject_slow_periods(nodes_by_core, periods, start_time, arguments.suspended_fraction):
            report = self.run_mix(cluster, rate, seconds, arguments.seed, start_option)
        ticks = [
            {state: count - initial[state] for state, count in read_cpu_ticks(core).items()}
            for core, initial in zip(self.node_cores, initial_ticks, strict=True)
        ]
        idle_share, steal_share = (
            statistics.median(row[state] / sum(row.values()) for row in ticks) for state in ("idle", "steal")
        )
        scans = read_scans(cluster.nodes, start_time)
        latencies = (report["latency_seconds"][name] for name in ("p50", "p99", "max"))
        summary = {
            "failed queries": f"{report['error_count']} of {report['query_count']}",
            "p50 / p99 / max (s)": " / ".join("failed" if value is None else f"{value:.2f}" for value in latencies),
            **summarize_scans(scans, self.node_count),
            "idle / steal, median core": f"{idle_share:.0%} / {steal_share:.0%}",
            "warm-up steps (1: share, 8: all)": " ".join(map(str, list_warm_up_step_counts(cluster.nodes))),
            **(summarize_share_changes(cluster.nodes, scans, periods, start_time) if periods else {}),
        }
        print(f"\n{run_name}: {rate:.1f} queries/s for {seconds} s, {len(periods)} slow periods")
        for name, text in summary.items():
            print(f"  {name:38}{text}")

    def verify_answers(self) -> None:
        command = [self.arguments.binary, "bench-verify", *sorted(self.evidence_directory.iterdir())]
        command.append(f"--answers={self.arguments.answers}")
        print()
        subprocess.run(pin_command(command, self.cores), check=True)

    def run_all_phases(self) -> None:
        arguments, start_time = self.arguments, time.monotonic()
        os.environ["USERSEQ_LOG"] = LOG_FILTER
        os.sched_setaffinity(0, self.driver_cores)
        if not any(self.evidence_directory.iterdir()):
            self.load_history()
        with self.start_cluster(arguments.memory_limit) as cluster:
            print(f"ready after {time.monotonic() - start_time:.0f} s")
            capacity = self.measure_capacity(cluster)
            print(f"capacity of {self.node_count} nodes by CPU time: {capacity:.1f} queries/s")
            rate = arguments.rate or arguments.utilization * capacity
            for run_name in arguments.runs:
                self.measure_run(cluster, run_name, rate)
        if arguments.answers:
            self.verify_answers()
        print(f"finished after {time.monotonic() - start_time:.0f} s")


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.formatter_class = argparse.RawDescriptionHelpFormatter
    parser.set_defaults(port=12000)
    parser.add_argument("--directory", type=Path, default=Path(), help="the parent of the temporary data directory")
    parser.add_argument("--data-directory", type=Path, help="keep data and logs here, and reuse the loaded history")
    parser.add_argument("--cores", default="0-13", help=f"the last {DRIVER_CORE_COUNT} are for the driver")
    parser.add_argument("--nodes-per-core", type=int, default=1, help="the node count is this times the node cores")
    parser.add_argument("--events-per-core", type=float, default=28e6, help="the load needs 67 bytes of disk for each")
    parser.add_argument("--memory-limit", default="1000MB", help="of each node")
    parser.add_argument("--utilization", type=float, default=0.55, help="the query rate as a fraction of the capacity")
    parser.add_argument("--rate", type=float, help="queries a second in place of --utilization, to compare executables")
    parser.add_argument("--suspended-fraction", type=float, default=0.6, help="of a slow node's time")
    parser.add_argument("--runs", nargs="+", choices=RUNS, default=list(RUNS), help="in this order")
    parser.add_argument("--seed", type=int, default=1, help="of the slow periods and the queries")
    parser.add_argument("--answers", type=int, default=3, help="the verified answers of each run; 0 verifies nothing")
    arguments = parser.parse_args()
    if not 0 < arguments.suspended_fraction < 1:
        parser.error(f"--suspended-fraction={arguments.suspended_fraction} is not between 0 and 1")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = arguments.data_directory or Path(tempfile.mkdtemp(prefix="stragglers-", dir=arguments.directory))
    try:
        Rehearsal(arguments, directory).run_all_phases()
    finally:
        if not arguments.data_directory:
            shutil.rmtree(directory)


if __name__ == "__main__":
    main()
