"""One machine of the production test: its processes, and its client of the cluster."""

import argparse
import contextlib
import json
import os
import signal
import socket
import ssl
import subprocess
import sys
import time
import urllib.request
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from local_cluster import Record, wait_until
from machine_usage import find_child_pid

RESTART_DELAY_SECONDS = 1


@dataclass
class Machine:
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

    def get_url(self, host: str) -> str:
        return f"https://{host}:{self.arguments.port}"

    def run_command(self, *arguments: object, hosts: list[str] | None = None) -> Record:
        """Run `userseq` against `hosts`, by default all, and return its JSON output, if any."""
        urls = ",".join(map(self.get_url, hosts or self.hosts))
        environment = os.environ | {"USERSEQ_URL": urls, "USERSEQ_TOKEN": self.token}
        output = subprocess.check_output(
            [self.arguments.binary, *map(str, arguments), "--format=json"], env=environment
        )
        record: Record = json.loads(output or "{}")
        return record

    def read_metrics(self, host: str) -> list[str]:
        request = urllib.request.Request(f"{self.get_url(host)}/metrics")
        request.add_header("Authorization", f"Bearer {self.token}")
        handlers = [urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls_context)]
        with urllib.request.build_opener(*handlers).open(request, timeout=5) as response:
            return list(response.read().decode().splitlines())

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
        return find_child_pid(self.get_path("node.pid"))

    def is_port_free(self) -> bool:
        with contextlib.suppress(OSError), socket.create_server((self.arguments.host, self.arguments.port)):
            return True
        return False

    def start_node(self) -> None:
        arguments = self.arguments
        # A killed node frees its memory before its port, which can take seconds.
        wait_until(self.is_port_free, f"port {arguments.port} of {arguments.host} is free")
        options = [f"--hosts={arguments.hosts}", f"--host={arguments.host}", f"--port={arguments.port}"]
        options += [f"--data-dir={self.get_path('data')}", "--", f"--secret-file={arguments.secret_file}"]
        self.spawn_process("node", arguments.binary, "cluster", "launch", *options, *arguments.node_option)

    def restart_node(self) -> None:
        """Let the node shut down, as an operator does, and start it again."""
        self.signal_process("node", signal.SIGTERM)
        wait_until(lambda: self.find_node_pid() is None, f"the node of {self.arguments.host} has ended")
        self.stop_process("node")
        self.start_node()

    def start_processes(self) -> None:
        """(all, and the drivers) Start or restart the node, and the server of usage counters and result files."""
        self.get_path("results").mkdir(parents=True, exist_ok=True)
        self.stop_processes()
        time.sleep(RESTART_DELAY_SECONDS)
        self.spawn_process("usage", sys.executable, *sys.argv[: sys.argv.index("start")], "serve")
        if self.arguments.host in self.zones:
            self.start_node()

    def stop_processes(self) -> None:
        """(all, and the drivers) Stop what `start` started."""
        self.stop_process("node")
        self.stop_process("usage")
