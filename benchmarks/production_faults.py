"""The faults of the production test. Every machine runs the same one, and decides whether it is a victim."""

import os
import shutil
import signal
import subprocess
import time
from dataclasses import dataclass

from local_cluster import Record
from production_machine import Machine

# Every 100th machine dies and every 20th is slowed, each counted from its own first index.
DEAD_HOST_INDEXES = slice(7, None, 100)
SLOW_HOST_INDEXES = slice(2, None, 20)
# 5 of 300 machines are lost, and at least one.
HOSTS_PER_LOSS = 60
# Two busy loops at the priority of the scan threads leave those a third of each core.
SCAN_NICENESS = 5
BUSY_LOOPS_PER_CORE = 2


@dataclass
class Faults:
    machine: Machine
    # The period of the phase, in Unix time.
    start_time: float
    seconds: float

    @property
    def host(self) -> str:
        return str(self.machine.arguments.host)

    def sleep_until(self, phase_share: float) -> None:
        time.sleep(max(0, self.start_time + phase_share * self.seconds - time.time()))

    def list_members(self) -> list[Record]:
        members = self.machine.run_command("status", hosts=[self.host, *self.machine.hosts])["nodes"]
        return sorted((member for member in members if member["state"] == "up"), key=lambda member: member["url"])

    def is_among(self, members: list[Record]) -> bool:
        return any(member["url"] == self.machine.get_url(self.host) for member in members)

    def is_in_last_zone(self) -> bool:
        return self.machine.zones[self.host] == max(self.machine.zones.values())

    def crash_node(self, start_share: float, end_share: float) -> None:
        self.sleep_until(start_share)
        self.machine.stop_process("node")
        self.sleep_until(end_share)
        self.machine.start_node()

    def pause_node(self, start_share: float, end_share: float) -> None:
        self.sleep_until(start_share)
        self.machine.signal_process("node", signal.SIGSTOP)
        self.sleep_until(end_share)
        self.machine.signal_process("node", signal.SIGCONT)

    def inject_leader_crash(self) -> None:
        if self.is_among([member for member in self.list_members() if member["leader"]]):
            self.crash_node(0.1, 0.25)

    def inject_zone_pause(self) -> None:
        """The other zones cannot tell a paused zone from one that is cut off."""
        if self.is_in_last_zone():
            self.pause_node(0.45, 0.75)

    def inject_zone_crash(self) -> None:
        if self.is_in_last_zone():
            self.crash_node(0.1, 0.6)

    def inject_node_pause(self) -> None:
        if self.host in self.machine.hosts[DEAD_HOST_INDEXES]:
            self.pause_node(0.2, 0.6)

    def inject_slow_machines(self) -> None:
        if self.host in self.machine.hosts[DEAD_HOST_INDEXES]:
            self.crash_node(0.1, 0.9)
        elif self.host in self.machine.hosts[SLOW_HOST_INDEXES]:
            self.sleep_until(0.1)
            busy_loop = ["timeout", str(0.8 * self.seconds), "sh", "-c", "while :; do :; done"]
            command = ["nice", "-n", str(SCAN_NICENESS), *busy_loop]
            loop_count = BUSY_LOOPS_PER_CORE * len(os.sched_getaffinity(0))
            for process in [subprocess.Popen(command) for _ in range(loop_count)]:
                process.wait()

    def inject_rolling_restart(self) -> None:
        """Each zone has an equal part of the phase, and restarts its nodes in turn in the first half of that."""
        zones = self.machine.zones
        zone_names = sorted(set(zones.values()))
        zone_hosts = [host for host in zones if zones[host] == zones[self.host]]
        offset = zone_hosts.index(self.host) / len(zone_hosts) / 2
        self.sleep_until((zone_names.index(zones[self.host]) + 0.1 + offset) / len(zone_names))
        self.machine.restart_node()

    def inject_machine_loss(self) -> None:
        """Destroy a voter, and further machines of its zone, so that no partition loses every replica."""
        members = self.list_members()
        voter = next(member for member in members if member["voter"])
        others = [member for member in members if member["zone"] == voter["zone"] and not member["voter"]]
        loss_count = max(1, len(self.machine.hosts) // HOSTS_PER_LOSS)
        if self.is_among([voter, *others[:: max(1, len(others) // loss_count)]][:loss_count]):
            self.sleep_until(0.05)
            self.machine.stop_process("node")
            shutil.rmtree(self.machine.get_path("data"), ignore_errors=True)
