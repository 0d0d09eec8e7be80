"""On a nearly full disk, a deletion of less than a fifth of the events is never purged, and writes stay refused.

Steps: run one node on a 128 MiB tmpfs (the script enters a user and mount namespace with `unshare`). Send 20 days of events
until writes get 429. Delete the first three days, 15%, with `before`, and wait 60 s. The control deletes eight days.

Got: no byte is freed, although 63 MiB are free and a partition has 4 MiB. Every write gets 429, and `purge-status` never
completes. So the expiries of a time to live, a thirtieth of the events each, and erasures of users free nothing either.
Expected: "A deletion still frees space if what remains of one partition fits" (docs/operations.md).

Cause: `reserve_rewrite_space` (crates/cluster/src/space.rs) estimates the output as 1.25 times the visible bytes. Unless that
is below the store's size, it demands the margin of an ordinary merge, which is the margin at which writes have stopped.
"""

import os
import random
import subprocess
import sys
import tempfile
import time

from harness import IS_CONTROL, Cluster, check, run_case

DAY_COUNT = 20
RECOVERY_TIMEOUT = 60


def format_csv(row_count):
    rows = (
        f"{random.getrandbits(20)},2026-11-{1 + index % DAY_COUNT:02}T10:00:00Z,click,{random.randbytes(60).hex()}\n"
        for index in range(row_count)
    )
    return "user_id,timestamp,event_type,page\n" + "".join(rows)


def read_free_megabytes(directory):
    statistics = os.statvfs(directory)
    return statistics.f_bavail * statistics.f_frsize >> 20


def fill_and_delete():
    with Cluster(1, node_options=["--flush-interval", "2s", "--snapshot-retention", "3s"]) as cluster:

        def send_batch():
            return cluster.request("POST", "/v1/datasets/ads/events", format_csv(10_000), {"Content-Type": "text/csv"})[
                0
            ]

        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"page": "string"}})[0] == 200
        refusal_count, deadline = 0, time.monotonic() + 90
        while refusal_count < 10:
            assert time.monotonic() < deadline, "the disk did not fill within 90 s"
            refusal_count = refusal_count + 1 if send_batch() == 429 else 0
            time.sleep(1 if refusal_count else 0)
        initial_megabytes = read_free_megabytes(cluster.directory)
        cutoff = f"2026-11-{9 if IS_CONTROL else 4:02}T00:00:00Z"
        status, reply = cluster.request("POST", "/v1/datasets/ads/deletions", {"before": cutoff})
        assert status == 200, reply
        deadline = time.monotonic() + RECOVERY_TIMEOUT
        while True:
            purge_status = cluster.request("GET", f"/v1/cluster/purges/{reply['sequence']}")[1]
            if purge_status.get("is_complete") or time.monotonic() > deadline:
                break
            time.sleep(1)
        check(
            purge_status.get("is_complete"),
            f"{initial_megabytes} MiB were free before the deletion and {read_free_megabytes(cluster.directory)} MiB "
            f"{RECOVERY_TIMEOUT} s later; a write gets {send_batch()}; purge status: {purge_status}",
        )


def case():
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", directory], check=True)
        try:
            tempfile.tempdir = directory
            fill_and_delete()
        finally:
            subprocess.run(["umount", "--lazy", directory], check=True)


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv, "--in-namespace"])
run_case(case)
