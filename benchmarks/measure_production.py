"""Run the production test on a list of machines: one node on each, at 125 million events per core.

Each step is one command. Run those marked (all) on every listed machine at once, with any tool for that, and the others
on a driver machine that is not in the list. `docs/benchmarks.md` has the order.
"""

import argparse
import contextlib
import io
import json
import math
import os
import shutil
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
import zipfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from local_cluster import DATASET, Record, create_parser, sample_in_background
from machine_usage import USAGE_PATH, Counters, download_file, measure_usage, print_spread, serve_usage
from measure_density import EVENTS_PER_CORE, HISTORY_TO_LIVE_RATE_RATIO
from reports import print_feed, print_run

LOAD_NAME = "history"
EVIDENCE_ARCHIVE_NAME = "evidence.zip"
PARTIAL_CHECK_NAME = "partial-check"
RESTART_DELAY_SECONDS = 1
# Every 100th machine dies and every 20th is slowed, each counted from its own first index.
DEAD_HOST_INDEXES = slice(7, None, 100)
SLOW_HOST_INDEXES = slice(11, None, 20)
# Two busy loops at the priority of the scan threads leave those a third of each core.
SCAN_NICENESS = 5
BUSY_LOOPS_PER_CORE = 2
# Counters of `/metrics` by the name to print: the prefix of their lines, and a text that those contain.
NODE_COUNTERS = {
    "sent_messages": ("userseq_rpc_sent_messages", ""),
    "sent_bytes": ("userseq_rpc_sent_bytes", ""),
    "refusals": ("userseq_http_requests_total", 'status="429"'),
}
# A node that is declared down makes its partitions under-replicated. No fault kills the host that is asked.
HEALTH_GAUGES = {"userseq_watermark_lag_seconds", "userseq_under_replicated_partitions"}
HEALTH_HOST_INDEX = 1
HEALTH_INTERVAL_SECONDS = 1


@dataclass
class ProductionTest:
    arguments: argparse.Namespace

    @cached_property
    def zones(self) -> dict[str, str]:
        return dict(line.split() for line in self.arguments.hosts.read_text().splitlines())

    @cached_property
    def hosts(self) -> list[str]:
        return list(self.zones)

    @cached_property
    def token(self) -> str:
        options = [f"--secret-file={self.arguments.secret_file}", "--name=benchmark", "--role=admin"]
        return subprocess.check_output([self.arguments.binary, "token", "create", *options], text=True).strip()

    @cached_property
    def tls_context(self) -> ssl.SSLContext:
        command = [self.arguments.binary, "secret", "certificate", self.arguments.secret_file]
        return ssl.create_default_context(cadata=subprocess.check_output(command, text=True))

    def get_path(self, name: str) -> Path:
        directory: Path = self.arguments.directory
        return directory / name

    def get_usage_address(self, host: str) -> str:
        return f"{host}:{self.arguments.port + 1}"

    def get_shard_option(self) -> str:
        return f"--shard={self.hosts.index(self.arguments.host)}/{len(self.hosts)}"

    def list_data_options(self) -> list[str]:
        event_count = int(self.arguments.events_per_host * len(self.hosts))
        return [f"--events={event_count}", f"--live-rate={math.ceil(event_count / HISTORY_TO_LIVE_RATE_RATIO)}"]

    def run_command(self, *arguments: object, hosts: list[str] | None = None) -> Record:
        """Run `userseq` against `hosts`, by default all, and return its JSON output, if any."""
        urls = ",".join(f"https://{host}:{self.arguments.port}" for host in hosts or self.hosts)
        environment = os.environ | {"USERSEQ_URL": urls, "USERSEQ_TOKEN": self.token}
        output = subprocess.check_output(
            [self.arguments.binary, *map(str, arguments), "--format=json"], env=environment
        )
        record: Record = json.loads(output or "{}")
        return record

    def spawn_process(self, name: str, *command: object) -> None:
        """Start `command` in the background, in a process group that `stop_process` ends."""
        with self.get_path(f"{name}.log").open("ab") as log:
            process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, process_group=0)
        self.get_path(f"{name}.pid").write_text(str(process.pid))

    def signal_process(self, name: str, signal_number: int) -> None:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            os.killpg(int(self.get_path(f"{name}.pid").read_text()), signal_number)

    def stop_process(self, name: str) -> None:
        self.signal_process(name, signal.SIGKILL)
        self.get_path(f"{name}.pid").unlink(missing_ok=True)

    def find_node_pid(self) -> int | None:
        with contextlib.suppress(OSError, StopIteration):
            launcher_pid = self.get_path("node.pid").read_text()
            child_lists = Path(f"/proc/{launcher_pid}/task").glob("*/children")
            return next(int(pid) for path in child_lists for pid in path.read_text().split())
        return None

    def start_node(self) -> None:
        arguments = self.arguments
        options = [f"--hosts={arguments.hosts}", f"--host={arguments.host}", f"--port={arguments.port}"]
        options += [f"--data-dir={self.get_path('data')}", "--", f"--secret-file={arguments.secret_file}"]
        self.spawn_process("node", arguments.binary, "cluster", "launch", *options)

    def start_machine(self) -> None:
        """(all, and the driver) Start or restart the node, and the server of usage counters and result files."""
        self.get_path("results").mkdir(parents=True, exist_ok=True)
        self.stop_machine()
        time.sleep(RESTART_DELAY_SECONDS)
        self.spawn_process("usage", sys.executable, *sys.argv[: sys.argv.index("start")], "serve")
        if self.arguments.host in self.zones:
            self.start_node()

    def stop_machine(self) -> None:
        """(all, and the driver) Stop what `start` started."""
        self.stop_process("node")
        self.stop_process("usage")

    def serve_machine(self) -> None:
        """The server that `start` runs."""
        serve_usage(self.arguments.port + 1, self.get_path("results"), self.find_node_pid)

    def found_cluster(self) -> None:
        """Found the cluster and begin the load."""
        self.run_command("cluster", "init", f"--nodes={len(self.hosts)}", hosts=self.hosts[:1])
        self.run_command(
            "cluster", "check", f"--hosts={self.arguments.hosts}", f"--port={self.arguments.port}", "--wait=5m"
        )
        self.run_command("generate", self.get_path("sample"), "--events=100000")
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

    def read_metrics(self, host: str) -> list[str]:
        request = urllib.request.Request(f"https://{host}:{self.arguments.port}/metrics")
        request.add_header("Authorization", f"Bearer {self.token}")
        handlers = [urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls_context)]
        with urllib.request.build_opener(*handlers).open(request, timeout=5) as response:
            return list(response.read().decode().splitlines())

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
        """Return the health gauges, or none if their host does not answer."""
        try:
            lines = [line.split() for line in self.read_metrics(self.hosts[HEALTH_HOST_INDEX])]
        except OSError:
            return {}
        return {line[0].removeprefix("userseq_"): float(line[1]) for line in lines if line[0] in HEALTH_GAUGES}

    def run_bench(self) -> None:
        """Run `userseq bench` with the remaining arguments, and report the usage of the machines meanwhile."""
        options = self.arguments.options
        prefix = self.get_path("results") / f"{time.time():.0f}-{self.arguments.host}"
        files = [f"--evidence={prefix}.evidence", f"--timeline={prefix}.csv"]
        data_options = [f"--dataset={DATASET}", "--already-loaded", *self.list_data_options()]
        _ = self.token, self.tls_context
        with (
            measure_usage(self.hosts, self.read_host_counters) as rates,
            sample_in_background(self.read_health, HEALTH_INTERVAL_SECONDS) as samples,
        ):
            run = self.run_command("bench", *options, *files, *data_options)["run"]
        names = dict.fromkeys(name for sample in samples for name in sample)
        peaks = {name: max(sample[name] for sample in samples if name in sample) for name in names}
        record = {"options": options, "run": run, "machines": rates, "peaks": peaks}
        Path(f"{prefix}.json").write_text(json.dumps(record))
        print_run(" ".join(options), run, has_shapes=True)
        print_spread(rates)
        print("  highest " + ", ".join(f"{name} {value:.1f}" for name, value in peaks.items()))

    def is_leader(self) -> bool:
        host = self.arguments.host
        nodes = self.run_command("status", hosts=[host])["nodes"]
        return any(node["leader"] and node["url"].endswith(f"/{host}:{self.arguments.port}") for node in nodes)

    def inject_fault(self) -> None:
        """(all) `fault KIND SECONDS`, where KIND is degrade, pause, zone or leader. Run it beside `bench`."""
        kind, seconds, host = self.arguments.options[0], float(self.arguments.options[1]), self.arguments.host
        is_killed = {
            "degrade": lambda: host in self.hosts[DEAD_HOST_INDEXES],
            "pause": lambda: False,
            "zone": lambda: self.zones[host] == self.zones[self.hosts[-1]],
            "leader": self.is_leader,
        }[kind]()
        if is_killed:
            self.stop_process("node")
            time.sleep(seconds)
            self.start_node()
        elif kind == "pause" and host in self.hosts[DEAD_HOST_INDEXES]:
            self.signal_process("node", signal.SIGSTOP)
            time.sleep(seconds)
            self.signal_process("node", signal.SIGCONT)
        elif kind == "degrade" and host in self.hosts[SLOW_HOST_INDEXES]:
            command = ["nice", "-n", str(SCAN_NICENESS), "timeout", str(seconds), "sh", "-c", "while :; do :; done"]
            for process in [subprocess.Popen(command) for _ in range(BUSY_LOOPS_PER_CORE * (os.cpu_count() or 1))]:
                process.wait()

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
    "start": ProductionTest.start_machine,
    "found": ProductionTest.found_cluster,
    "stage": ProductionTest.stage_history,
    "commit": ProductionTest.commit_history,
    "bench": ProductionTest.run_bench,
    "fault": ProductionTest.inject_fault,
    "pack": ProductionTest.pack_evidence,
    "feeds": ProductionTest.report_feeds,
    "verify": ProductionTest.verify_share,
    "merge": ProductionTest.merge_checks,
    "stop": ProductionTest.stop_machine,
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
    parser.add_argument("--answers", type=int, default=3, help="the answers of each run that are verified")
    parser.add_argument("--skip-shape", action="append", default=[], help="a shape whose answers are not verified")
    parser.add_argument("step", choices=STEPS)
    parser.add_argument("options", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    STEPS[arguments.step](ProductionTest(arguments))


if __name__ == "__main__":
    main()
