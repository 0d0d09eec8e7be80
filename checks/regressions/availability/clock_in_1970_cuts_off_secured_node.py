"""A node whose clock was reset to 1970 cannot rejoin a cluster that has a secret.

Steps, on three nodes with a secret: restart node 2 with its wall clock at 1970-01-02, as after the failure of the battery
of a real-time clock. With --control, its clock is at 1980.

Got: the node stays `down`, with all 16 partitions under-replicated. It reports that it "waits for" the other two, which
are running, and suggests `cluster override-quorum`. That message does not mention the clock or the certificate.
Expected: one wrong clock affects only that node's `lag_seconds` and `complete_until`.

Cause: the certificates of the nodes (crates/server/src/security/tls.rs:36) keep the default `not_before` of rcgen, which
is 1975, and each node checks that against its own clock.

Needs: libfaketime (Debian package `faketime`).
"""

import time

from manual_cluster import ManualCluster
from wall_clock import WallClock

from harness import IS_CONTROL, check, run_case, wait_until

CLOCK_SECONDS = 86400 * (3653 if IS_CONTROL else 1)
RECOVERY_TIMEOUT_SECONDS = 30


def case():
    with ManualCluster(3) as cluster:
        secret_path = cluster.directory / "secret"
        assert cluster.run_command("secret", "create", secret_path).returncode == 0
        cluster.node_options = ["--secret-file", secret_path]
        token = cluster.run_command(
            "token", "create", "--secret-file", secret_path, "--name", "admin", "--role", "admin"
        ).stdout.strip()

        def run_on_node(index, *arguments):
            return cluster.run_command(
                *arguments, environment={"USERSEQ_TOKEN": token, "USERSEQ_URL": f"https://{cluster.addresses[index]}"}
            )

        for index in range(3):
            cluster.start_node(index)
        wait_until(lambda: run_on_node(0, "cluster", "init", "--nodes", "3").returncode == 0, 60, "cluster init")
        wait_until(lambda: run_on_node(2, "status").returncode == 0, 60, "node 2 to be ready")
        cluster.kill_nodes(2)
        cluster.start_node(2, WallClock(cluster.directory, CLOCK_SECONDS - int(time.time())).environment)
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while (result := run_on_node(2, "status")).returncode != 0 and time.monotonic() < deadline:
            time.sleep(1)
        check(
            result.returncode == 0, f"node 2 is not ready after {RECOVERY_TIMEOUT_SECONDS} s: {result.stderr.strip()}"
        )


run_case(case)
