"""Run the production test on a list of machines: one node on each, at 125 million events per core.

Each step is one command. Run those marked (all) on every listed machine at once, with any tool for that, and the others
on a driver machine that is not in the list. `measure_day.py` runs them in their order.
"""

import argparse
import contextlib
import io
import json
import math
import shutil
import statistics
import time
import zipfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

from local_cluster import DATASET, Record, create_parser, sample_in_background
from machine_usage import USAGE_PATH, Counters, download_file, measure_usage, print_spread, serve_usage
from measure_density import EVENTS_PER_CORE, HISTORY_TO_LIVE_RATE_RATIO
from production_faults import Faults
from production_machine import Machine
from production_phases import PHASES
from reports import is_rate_held, print_feed, print_run

LOAD_NAME = "history"
EVIDENCE_ARCHIVE_NAME = "evidence.zip"
PARTIAL_CHECK_NAME = "partial-check"
# Counters of `/metrics` by the name to print: the prefix of their lines, and a text that those contain.
NODE_COUNTERS = {
    "sent_messages": ("userseq_rpc_sent_messages", ""),
    "sent_bytes": ("userseq_rpc_sent_bytes", ""),
    "run_read_bytes": ("userseq_run_read_bytes", ""),
    "displaced_bytes": ("userseq_cache_displaced_bytes", ""),
    "projected_rows": ("userseq_projection_built_rows", ""),
    "refusals": ("userseq_http_requests_total", 'status="429"'),
}
# A node that is declared down makes its partitions under-replicated.
HEALTH_GAUGES = {"userseq_watermark_lag_seconds", "userseq_under_replicated_partitions"}
HEALTH_INTERVAL_SECONDS = 1
REPAIR_TIMEOUT_SECONDS = 1800
SECONDS_PER_DAY = 86_400
# Several drivers send the first day of the feed in this time.
FILL_SECONDS = 900
# At full density, the base swaps begin evenly from 3 to 34 minutes after the expiry. The phase ends this long after it, so
# it has their full rate for four minutes, and the remaining seven eighths of them run during the later phases.
SWAP_SECONDS = 420


def format_start_option(unix_time: str) -> str:
    return f"--start-at={datetime.fromtimestamp(float(unix_time), UTC).isoformat()}"


class ProductionTest(Machine):
    def get_usage_address(self, host: str) -> str:
        return f"{host}:{self.arguments.port + 1}"

    def get_shard_option(self) -> str:
        return f"--shard={self.hosts.index(self.arguments.host)}/{len(self.hosts)}"

    def get_event_count(self) -> int:
        return int(self.arguments.events_per_host * len(self.hosts))

    def get_live_rate(self) -> int:
        return math.ceil(self.get_event_count() / HISTORY_TO_LIVE_RATE_RATIO)

    def list_data_options(self) -> list[str]:
        return [
            f"--events={self.get_event_count()}",
            f"--live-rate={self.get_live_rate()}",
            *self.arguments.data_option,
        ]

    def serve_machine(self) -> None:
        """The server that `start` runs."""
        serve_usage((self.arguments.host, self.arguments.port + 1), self.get_path("results"), self.find_node_pid)

    def found_cluster(self) -> None:
        """Found the cluster and begin the load."""
        self.run_command("cluster", "init", f"--nodes={len(self.hosts)}", hosts=self.hosts[:1])
        self.run_command(
            "cluster", "check", f"--hosts={self.arguments.hosts}", f"--port={self.arguments.port}", "--wait=5m"
        )
        self.run_command("generate", self.get_path("sample"), "--events=100000", *self.arguments.data_option)
        self.run_command("load-begin", DATASET, f"--idempotency-key={LOAD_NAME}", self.get_path("sample"))

    def stage_history(self) -> None:
        """(all) Generate this machine's share of the history and add it to the load."""
        part_directory, host = self.get_path("part"), self.arguments.host
        self.run_command("generate", part_directory, *self.list_data_options(), self.get_shard_option())
        options = [f"--load={LOAD_NAME}", f"--part={self.hosts.index(host)}"]
        self.run_command("load-add", DATASET, *options, part_directory, hosts=[host])
        shutil.rmtree(part_directory)

    def commit_history(self) -> None:
        """Commit the load."""
        print(self.run_command("load-commit", DATASET, f"--load={LOAD_NAME}", f"--parts={len(self.hosts)}"))

    def read_host_counters(self, host: str) -> Counters:
        counters: Counters = json.loads(download_file(self.get_usage_address(host), USAGE_PATH))
        with contextlib.suppress(OSError):
            lines = self.read_metrics(host)
            for name, (prefix, text) in NODE_COUNTERS.items():
                counters[name] = sum(
                    float(line.split()[-1]) for line in lines if line.startswith(prefix) and text in line
                )
        return counters

    def read_health(self) -> Counters:
        """Return the health gauges of the first host that answers."""
        for host in self.hosts:
            with contextlib.suppress(OSError):
                lines = [line.split() for line in self.read_metrics(host)]
                return {line[0].removeprefix("userseq_"): float(line[1]) for line in lines if line[0] in HEALTH_GAUGES}
        return {}

    def measure_run(self, title: str, options: list[str]) -> None:
        """Run `userseq bench` with `options`, and report the usage of the machines meanwhile."""
        prefix = self.get_path("results") / f"{time.time():.0f}-{self.arguments.host.replace('.', '-')}"
        files = [f"--evidence={prefix}.evidence", f"--timeline={prefix}.csv"]
        command = ["bench", *options, *files, f"--dataset={DATASET}", "--already-loaded", *self.list_data_options()]
        if self.arguments.drivers and self.arguments.host != self.arguments.drivers[0]:
            self.run_command(*command)
            return
        _ = self.token, self.tls_context
        with (
            measure_usage(self.hosts, self.read_host_counters) as rates,
            sample_in_background(self.read_health, HEALTH_INTERVAL_SECONDS) as samples,
        ):
            run = self.run_command(*command)["run"]
        names = dict.fromkeys(name for sample in samples for name in sample)
        peaks = {name: max(sample[name] for sample in samples if name in sample) for name in names}
        record = {"title": title, "options": options, "run": run, "machines": rates, "peaks": peaks}
        Path(f"{prefix}.json").write_text(json.dumps(record))
        verdict = f" ({'held' if is_rate_held(run) else 'NOT HELD'})" if run["queries"] else ""
        print_run(title + verdict, run, has_shapes=True)
        print_spread(rates)
        print("  highest " + ", ".join(f"{name} {value:.1f}" for name, value in peaks.items()))

    def run_bench(self) -> None:
        """Run `userseq bench` with the remaining arguments."""
        self.measure_run(" ".join(self.arguments.options), self.arguments.options)

    def list_feed_options(self, feed_rate: float, seconds: float, start_time: str) -> list[str]:
        drivers = self.arguments.drivers
        options = [f"--feed-rate={feed_rate:.0f}", f"--duration={seconds:.0f}s", format_start_option(start_time)]
        return [*options, f"--feed-shard={drivers.index(self.arguments.host)}/{len(drivers)}", "--compress-feed"]

    def fill_delta(self) -> None:
        """(the drivers) `fill UNIX_TIME`: send the first day of the live feed, from that time."""
        options = ["evening"]
        if len(self.arguments.drivers) > 1:
            feed_rate = self.get_live_rate() * SECONDS_PER_DAY / FILL_SECONDS
            options = ["mix", "--rate=0", *self.list_feed_options(feed_rate, FILL_SECONDS, self.arguments.options[0])]
        self.measure_run("a day of the feed", options)
        # It lists millions of commits, which every verifier would download. The event counts of later runs cover them.
        self.list_evidence()[-1].unlink()

    def run_phase(self) -> None:
        """(all, and the drivers) `phase NAME UNIX_TIME`: send a phase's traffic and inject its faults, from that time."""
        name, start_time = self.arguments.options
        phase = PHASES[name]
        query_rate = phase.query_rate * self.arguments.rate_factor
        title, rate_option = f"{name} at {query_rate:g}/s", f"--rate={query_rate}"
        if phase.seconds is None:
            if self.arguments.host == self.arguments.drivers[0]:
                self.measure_run(title, ["nightly", "--expire", f"--duration={SWAP_SECONDS}s", rate_option])
            return
        seconds = phase.seconds * self.arguments.duration_factor
        if self.arguments.host in self.zones:
            for fault in phase.faults:
                getattr(Faults(self, float(start_time), seconds), f"inject_{fault}")()
        else:
            feed_options = self.list_feed_options(self.get_live_rate() * phase.feed_factor, seconds, start_time)
            self.measure_run(title, ["mix", rate_option, *feed_options])

    def wait_for_replicas(self) -> None:
        """Wait until every partition has its replicas, and print how even the nodes' shares are."""
        start_time = time.monotonic()
        while (status := self.run_command("status", "--retry-timeout=1m"))["under_replicated_partitions"] > 0:
            if time.monotonic() - start_time > REPAIR_TIMEOUT_SECONDS:
                raise TimeoutError(f"partitions still lack replicas after {REPAIR_TIMEOUT_SECONDS} s")
            time.sleep(HEALTH_INTERVAL_SECONDS)
        event_counts = [node["event_count"] for node in status["nodes"] if node["state"] == "up"]
        print(
            f"all replicas after {time.monotonic() - start_time:.0f} s; the fullest of {len(event_counts)} nodes has"
            f" {max(event_counts) / statistics.mean(event_counts):.2f} times the mean"
        )

    def list_evidence(self) -> list[Path]:
        return sorted(self.get_path("results").glob("*.evidence"))

    def download_evidence(self, driver: str) -> None:
        archive = download_file(self.get_usage_address(driver), f"/{EVIDENCE_ARCHIVE_NAME}")
        zipfile.ZipFile(io.BytesIO(archive)).extractall(self.get_path("results"))

    def pack_evidence(self) -> None:
        """`pack [DRIVER...]`: publish the evidence of all runs, with what further drivers have packed."""
        for driver in self.arguments.options:
            self.download_evidence(driver)
        with zipfile.ZipFile(self.get_path("results") / EVIDENCE_ARCHIVE_NAME, "w", zipfile.ZIP_DEFLATED) as archive:
            for path in self.list_evidence():
                archive.write(path, path.name)

    def report_feeds(self) -> None:
        """After `pack`, print the feed of each run, over all of its drivers."""
        for feed in self.run_command("bench-report", *self.list_evidence())["feeds"]:
            print_feed(feed)

    def run_verifier(self, *options: object) -> Record:
        sample = [
            f"--answers={self.arguments.answers}",
            *(f"--skip-shape={name}" for name in self.arguments.skip_shape),
        ]
        return self.run_command("bench-verify", *self.list_evidence(), *sample, *options)

    def verify_share(self) -> None:
        """(all) `verify DRIVER`: stop the node, and run the reference on this machine's share of the users."""
        self.stop_process("node")
        self.download_evidence(self.arguments.options[0])
        self.run_verifier(self.get_shard_option(), f"--save-partial={self.get_path('results') / PARTIAL_CHECK_NAME}")

    def merge_checks(self) -> None:
        """Collect the results of `verify`, and compare them with the answers of the runs."""

        def download_check(host: str) -> Path:
            path = self.get_path(f"{host}.{PARTIAL_CHECK_NAME}")
            path.write_bytes(download_file(self.get_usage_address(host), f"/{PARTIAL_CHECK_NAME}"))
            return path

        with ThreadPoolExecutor() as pool:
            print(self.run_verifier("--merge", *pool.map(download_check, self.hosts)))


STEPS: dict[str, Callable[[ProductionTest], None]] = {
    "start": ProductionTest.start_processes,
    "found": ProductionTest.found_cluster,
    "stage": ProductionTest.stage_history,
    "commit": ProductionTest.commit_history,
    "fill": ProductionTest.fill_delta,
    "settle": ProductionTest.wait_for_replicas,
    "phase": ProductionTest.run_phase,
    "bench": ProductionTest.run_bench,
    "pack": ProductionTest.pack_evidence,
    "feeds": ProductionTest.report_feeds,
    "verify": ProductionTest.verify_share,
    "merge": ProductionTest.merge_checks,
    "stop": ProductionTest.stop_processes,
    "serve": ProductionTest.serve_machine,
}


def main() -> None:
    parser = create_parser(__doc__)
    parser.formatter_class = argparse.RawDescriptionHelpFormatter
    parser.epilog = "\n".join(f"{name:8}{run_step.__doc__}" for name, run_step in STEPS.items())
    parser.add_argument("--hosts", type=Path, required=True, help="a file with `HOST ZONE` on each line")
    parser.add_argument("--host", required=True, help="the name of this machine")
    parser.add_argument("--secret-file", type=Path, required=True)
    parser.add_argument("--directory", type=Path, required=True, help="for the data, the logs and the results")
    parser.add_argument("--events-per-host", type=float, default=EVENTS_PER_CORE, help="125e6 for each core")
    parser.add_argument("--drivers", type=lambda text: text.split(","), help="their names, joined by commas")
    parser.add_argument("--data-option", action="append", default=[], help="such as --data-option=--shape=wide")
    parser.add_argument("--node-option", action="append", default=[], help="an option of `userseq node`")
    parser.add_argument("--rate-factor", type=float, default=1, help="multiplies the query rate of every phase")
    parser.add_argument("--duration-factor", type=float, default=1, help="multiplies the duration of every phase")
    parser.add_argument("--answers", type=int, default=3, help="the answers of each run that are verified")
    parser.add_argument("--skip-shape", action="append", default=[], help="a shape whose answers are not verified")
    parser.add_argument("step", choices=STEPS)
    parser.add_argument("options", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    STEPS[arguments.step](ProductionTest(arguments))


if __name__ == "__main__":
    main()
