"""A node whose scan for rounded ranges is prolonged by slow reads. Needs `cc`, and release 0.3.0."""

import os
import random
import subprocess

import pytest

from support.harness import get_binary_path, wait_until
from support.manual_cluster import ManualCluster

HEADER = "user_id,timestamp,event_type,cost\n"
# The direct system call keeps the delay at 200 ms under libfaketime.
LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off_t offset) {
    struct timespec delay = {0, 200000000};
    if (access(getenv("SLOW_DISK_FLAG_PATH"), F_OK) == 0) syscall(SYS_nanosleep, &delay, NULL);
    return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}
"""


class SlowScanCluster(ManualCluster):
    def __init__(self):
        binary_path = get_binary_path("0.3.0")
        super().__init__(1, node_options=["--flush-interval", "1s"], binary_path=binary_path)

    def upgrade_with_slow_reads(self, environment=os.environ):
        """Load a million clicks of November 1 and 9 with the release, and start the current build with `environment`."""
        self.start_node(0, join_indexes=[])
        self.initialize(1)
        self.wait_until_healthy([0])
        lines = [HEADER]
        for index in range(1_000_000):
            day, cost = random.choice([(1, "1.5"), (9, "")])
            lines.append(f"{index},2026-11-0{day},click{index % 29},{cost}\n")
        self.run_command("load", "ads", self.write_file("history.csv", "".join(lines))).check_returncode()
        self.run_command("dataset", "compact", "ads").check_returncode()
        self.kill_nodes(0)

        library_path, self.flag_path = self.directory / "slow_read.so", self.directory / "slow_disk_flag"
        source_path = self.write_file("slow_read.c", LIBRARY_SOURCE)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        self.binary_path = get_binary_path()
        library_paths = f"{library_path} {environment.get('LD_PRELOAD', '')}"
        environment = {**environment, "LD_PRELOAD": library_paths, "SLOW_DISK_FLAG_PATH": str(self.flag_path)}
        self.start_node(0, environment, join_indexes=[])
        self.wait_until_healthy([0])
        self.flag_path.touch()

    def send_batch(self, rows, dataset="ads"):
        status, reply = self.request(
            "POST", f"/v1/datasets/{dataset}/events", HEADER + rows, {"Content-Type": "text/csv"}
        )
        assert status == 200, reply
        return reply["sequence"]

    def get_ranges(self):
        return self.request("GET", "/v1/datasets/ads")[1].get("rounded_ranges")

    def finish_scan(self, should_restart):
        assert not self.get_ranges(), "the scan has ended already"
        self.flag_path.unlink()
        if should_restart:
            self.kill_nodes(0)
            self.start_node(0, join_indexes=[])
            self.wait_until_healthy([0])
        wait_until(self.get_ranges, 60, "the end of the scan")

    def check_late_purchases(self, stored_count, dataset="ads"):
        """Check that two purchases that differ in the seventh decimal place are added to `stored_count` earlier ones."""
        self.send_batch("alice,1796032803,purchase,0.0000011\n", dataset)
        sequence = self.send_batch("alice,1796032803,purchase,0.0000012\n", dataset)
        query = {"type": "count", "events": {"event": "purchase"}, "min_snapshot": sequence}
        event_count = self.query(dataset, query)[1]["rows"][0]["events"]
        if event_count != stored_count + 2:
            pytest.fail(f"{dataset}: expected {stored_count + 2} purchases, got {event_count}")
