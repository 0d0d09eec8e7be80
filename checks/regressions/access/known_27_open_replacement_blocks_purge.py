"""An open range replacement keeps an erased user on disk and exportable without a bound.

Steps: one node runs with all its clocks accelerated by libfaketime, with `--snapshot-retention 3s --flush-interval 2s`.
1. Load a user, begin a replacement of an unrelated time range, and erase the user.
2. Keep the load active with `write` requests. A pin of a second dataset, in which a user is erased afterwards, gets 410 once the
   catalog's clock has advanced by 12 hours.
3. Go on for two more hours of the node's clock, return to normal speed, and keep the load active while polling `purge-status`.
With --control, the load is aborted after the erasure.

Got: the purge stays pending, and `GET D/export?snapshot=S&part=0&part_count=1` still returns the erased user.
Expected: the purge completes within the stated bound, and neither the export nor any file has the user.

Cause: `get_snapshot_floor` (crates/cluster/src/replica/mod.rs) includes `iter_replacement_bases` without the 12-hour limit of
`is_pin_allowed`, and every request to the load restarts its idle timeout.
Needs: libfaketime, and a disk that syncs several hundred times per second.
"""

import glob
import os
import time

from wall_clock import LIBRARY_PATTERNS

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

CLOCK_RATE, TIMEOUT_SECONDS, PURGE_TIMEOUT_SECONDS = 1000, 200, 30
DATASET_PATH, PIN_PATH = "/v1/datasets/ads", "/v1/datasets/reference/pins/1"
USER_ID = "qZxKwVjYpLmTbR"


def send_with_retries(cluster, method, path, body=None):
    """The node's timeouts are `CLOCK_RATE` times shorter, so 5xx is repeated."""
    for _ in range(100):
        status, reply = cluster.request(method, path, body, timeout=5)
        if 0 < status < 500:
            return status, reply
        time.sleep(0.01)
    raise TimeoutError(f"{method} {path}: {status} {reply}")


def find_files(cluster):
    paths = []
    for path in (cluster.directory / "cluster").glob("node-*/**/*"):
        try:
            if path.is_file() and USER_ID.encode() in path.read_bytes():
                paths.append(str(path.relative_to(cluster.directory / "cluster")))
        except FileNotFoundError:
            pass
    return sorted(paths)


def case():
    with Cluster(1, node_options=["--snapshot-retention", "3s", "--flush-interval", "2s"]) as cluster:
        for dataset, user_id in [("ads", USER_ID), ("reference", "ana")]:
            events_path = cluster.write_file(
                "events.csv", f"user_id,timestamp,event_type\n{user_id},2026-11-02T09:00:00Z,click\n"
            )
            assert cluster.run_command("load", dataset, events_path).returncode == 0
        cluster.kill_nodes(0)
        library_path = next(path for pattern in LIBRARY_PATTERNS for path in glob.glob(pattern))
        rate_path = cluster.write_file("clock_rate", "+0 x1\n")
        environment = {
            **os.environ,
            "LD_PRELOAD": library_path,
            "FAKETIME_TIMESTAMP_FILE": str(rate_path),
            "FAKETIME_XRESET": "1",
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "DONT_FAKE_MONOTONIC": "0",
            "FAKETIME_DONT_FAKE_MONOTONIC": "0",
        }
        cluster.pids[0] = cluster.spawn_process(cluster.nodes[0]["argv"], env=environment).pid
        wait_until(lambda: cluster.request("GET", "/v1/ready")[0] == 200, 30, "the node to be ready")
        snapshot = send_with_retries(cluster, "PUT", PIN_PATH, {"seconds": 3600})[1]["snapshot"]
        load_id = cluster.request(
            "POST", f"{DATASET_PATH}/loads", {"replace": {"from": "2020-01-01", "to": "2020-01-02"}}
        )[1]["load_id"]
        load_path = f"{DATASET_PATH}/loads/{load_id}"
        sequence = cluster.request("POST", f"{DATASET_PATH}/deletions", {"user_ids": [USER_ID]})[1]["sequence"]
        assert cluster.request("POST", "/v1/datasets/reference/deletions", {"user_ids": ["ana"]})[0] == 200
        if IS_CONTROL:
            assert cluster.request("DELETE", load_path)[0] == 200

        def touch_load():
            time.sleep(0.1)
            return send_with_retries(
                cluster, "PUT", f"{load_path}/parts/0", {"attempt": 1, "slice_count": 0, "event_count": 0}
            )[0]

        cluster.write_file("clock_rate.tmp", f"+0 x{CLOCK_RATE}\n").replace(rate_path)
        started_at = time.monotonic()
        while (pin_status := send_with_retries(cluster, "PATCH", PIN_PATH, {"seconds": 3600})[0]) == 200:
            node_hours = (time.monotonic() - started_at) * CLOCK_RATE / 3600
            assert touch_load() == 200 or IS_CONTROL or node_hours > 11, f"the load ended after {node_hours:.1f} hours"
            assert time.monotonic() - started_at < TIMEOUT_SECONDS, (
                f"the reference pin is valid after {TIMEOUT_SECONDS} s"
            )
        assert pin_status == 410 and (time.monotonic() - started_at) * CLOCK_RATE >= 12 * 3600, pin_status
        deadline = time.monotonic() + 2 * 3600 / CLOCK_RATE
        while time.monotonic() < deadline:
            touch_load()
        cluster.write_file("clock_rate.tmp", "+0 x1\n").replace(rate_path)
        deadline = time.monotonic() + PURGE_TIMEOUT_SECONDS
        while (
            not (status := send_with_retries(cluster, "GET", f"/v1/cluster/purges/{sequence}")[1])["is_complete"]
            and time.monotonic() < deadline
        ):
            touch_load()
        export = send_with_retries(
            cluster, "GET", f"{DATASET_PATH}/export?format=csv&snapshot={snapshot}&part=0&part_count=1"
        )
        paths = find_files(cluster)
        check(
            status["is_complete"] and USER_ID not in str(export) and not paths,
            f"14 hours after the erasure the purge status is {status}; the export gives {export}; the user is in {paths}",
        )


run_case(case)
