"""Run a production day, check its answers and plot its latencies, on local nodes or on a list of machines.

It runs the steps of `measure_production.py`, and passes on the options that it does not know.
"""

import argparse
import os
import shlex
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from local_cluster import ZONES, create_parser, format_cores, parse_cores
from production_phases import PHASES

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
# The time in which every machine must have begun its step of a phase.
PHASE_DELAY_SECONDS = 15
LOCAL_DRIVER = "127.0.0.1"
# What a machine of the production test has.
LOCAL_MEMORY_LIMIT = "4GB"


@dataclass
class Day:
    arguments: argparse.Namespace
    step_options: list[str]
    hosts: list[str]
    drivers: list[str]
    # Local nodes share all cores until the history and the first day of the feed are stored.
    is_pinned: bool = False

    def create_command(self, host: str, *step: object) -> list[str]:
        arguments = self.arguments
        command = [sys.executable, str(SCRIPT_DIRECTORY / "measure_production.py"), *self.step_options]
        command += [f"--host={host}", f"--directory={arguments.directory / host}", *map(str, step)]
        if arguments.hosts:
            return [*shlex.split(arguments.remote_shell), host, shlex.join(command)]
        if not self.is_pinned:
            return command
        cores = arguments.driver_cores
        if host in self.hosts and step[0] in ("start", "phase"):
            core = arguments.node_cores[self.hosts.index(host)]
            cores = range(core, core + 1)
        return ["taskset", "--cpu-list", format_cores(cores), *command]

    def run_step(self, hosts: list[str], *step: object) -> None:
        with ThreadPoolExecutor(len(hosts)) as pool:
            list(pool.map(subprocess.check_call, [self.create_command(host, *step) for host in hosts]))

    def run_phases(self) -> None:
        first_driver, machines = self.drivers[:1], self.drivers + self.hosts
        self.run_step(machines, "start")
        self.run_step(first_driver, "found")
        self.run_step(self.hosts, "stage")
        self.run_step(first_driver, "commit")
        self.run_step(self.drivers, "fill", time.time() + PHASE_DELAY_SECONDS)
        if not self.arguments.hosts:
            self.is_pinned = True
            self.run_step(self.hosts, "start")
            self.run_step(first_driver, "settle")
            # The first executions after a restart are reported apart.
            self.run_step(first_driver, "bench", "mix", "--rate=2", "--queries=60")
        for name in self.arguments.phases:
            self.run_step(first_driver, "settle")
            self.run_step(machines, "phase", name, time.time() + PHASE_DELAY_SECONDS)
        self.run_step(first_driver, "settle")

    def check_answers(self) -> None:
        for driver in reversed(self.drivers):
            self.run_step([driver], "pack", *(self.drivers[1:] if driver == self.drivers[0] else []))
        self.run_step(self.drivers[:1], "feeds")
        self.run_step(self.hosts, "verify", self.drivers[0])
        self.run_step(self.drivers[:1], "merge")


def create_day() -> Day:
    parser = create_parser(__doc__)
    parser.allow_abbrev = False
    parser.add_argument("directory", type=Path, help="a new directory for the data, the logs and the results")
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=list(PHASES))
    parser.add_argument("--node-cores", type=parse_cores, default="0-8", help="one local node runs on each")
    parser.add_argument("--driver-cores", type=parse_cores, default=f"9-{(os.cpu_count() or 1) - 1}")
    parser.add_argument("--hosts", type=Path, help="use the machines in this file, with `HOST ZONE` on each line")
    parser.add_argument("--drivers", help="the machines that send the traffic, this one first, joined by commas")
    parser.add_argument("--secret-file", type=Path, help="the secret that the machines have")
    parser.add_argument("--remote-shell", default="ssh", help="takes a host and a command")
    arguments, options = parser.parse_known_args()
    if arguments.hosts and not (arguments.drivers and arguments.secret_file):
        parser.error("--hosts needs --drivers and --secret-file")
    arguments.directory = arguments.directory.resolve()
    arguments.directory.mkdir(parents=True)
    binary, hosts_path, secret_path = Path(arguments.binary).resolve(), arguments.hosts, arguments.secret_file
    if not hosts_path:
        hosts_path, secret_path = arguments.directory / "hosts", arguments.directory / "secret"
        indexes = range(len(arguments.node_cores))
        hosts_path.write_text("".join(f"127.0.1.{index + 1} {ZONES[index % len(ZONES)]}\n" for index in indexes))
        subprocess.check_call([binary, "secret", "create", secret_path], stdout=subprocess.DEVNULL)
        options.append(f"--node-option=--memory-limit={LOCAL_MEMORY_LIMIT}")
    drivers = arguments.drivers or LOCAL_DRIVER
    options += [f"--binary={binary}", f"--port={arguments.port}", f"--drivers={drivers}"]
    options += [f"--hosts={hosts_path.resolve()}", f"--secret-file={secret_path.resolve()}"]
    hosts = [line.split()[0] for line in hosts_path.read_text().splitlines()]
    return Day(arguments, options, hosts, drivers.split(","))


def main() -> None:
    day = create_day()
    try:
        day.run_phases()
        day.check_answers()
    finally:
        day.run_step(day.drivers + day.hosts, "stop")
    directory = day.arguments.directory
    plot_arguments = [directory / day.drivers[0] / "results", directory / "latency.png"]
    subprocess.check_call([sys.executable, SCRIPT_DIRECTORY / "plot_latency.py", *plot_arguments])


if __name__ == "__main__":
    main()
