"""A pin can be renewed without a bound after a time-range erasure, so the erased events stay on disk and exportable.

Steps: one node runs with all its clocks accelerated by libfaketime. Two datasets get a pin each, which is renewed continually
(`PATCH D/pins/{id}`, role `read`). In `ads` a time range is erased. In `reference` a user is erased afterwards, so the 410 for
its pin shows that the catalog's clock has advanced by 12 hours.
Got: the pin of `ads` is still renewed with 200, `purge-status` is pending, and the export returns the erased event.
Expected: 410 for both pins. docs/deletion.md: an export or backup "that still runs 12 hours after an erasure fails".
Cause: `is_pin_allowed` (crates/catalog/src/state/deletions.rs:178) matches only `DeletionKind::Erasure`, not `Selection`,
`Expiry` or `Replacement`.
Control: the event in `ads` is erased by its user id.
Needs: libfaketime, and a disk that syncs several hundred times per second.
"""

import glob
import os
import time

from wall_clock import LIBRARY_PATTERNS

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

CLOCK_RATE, TIMEOUT_SECONDS = 1000, 110


def send_with_retries(cluster, method, path, body=None):
    """The node's timeouts are `CLOCK_RATE` times shorter, so 5xx is repeated."""
    for _ in range(100):
        status, reply = cluster.request(method, path, body, timeout=2)
        if 0 < status < 500:
            return status, reply
        time.sleep(0.01)
    raise TimeoutError(f"{method} {path}: {status} {reply}")


def renew_pin(cluster, dataset):
    return send_with_retries(cluster, "PATCH", f"/v1/datasets/{dataset}/pins/1", {"seconds": 3600})


def case():
    with Cluster(1) as cluster:
        events_path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,2026-11-02T09:00:00Z,click\n")
        for dataset in ["ads", "reference"]:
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
        snapshots = {
            dataset: send_with_retries(cluster, "PUT", f"/v1/datasets/{dataset}/pins/1", {"seconds": 3600})[1][
                "snapshot"
            ]
            for dataset in ["ads", "reference"]
        }
        request = (
            {"user_ids": ["ana"]} if IS_CONTROL else {"from": "2026-11-02T00:00:00Z", "to": "2026-11-03T00:00:00Z"}
        )
        sequence = cluster.request("POST", "/v1/datasets/ads/deletions", request)[1]["sequence"]
        assert cluster.request("POST", "/v1/datasets/reference/deletions", {"user_ids": ["ana"]})[0] == 200
        cluster.write_file("clock_rate.tmp", f"+0 x{CLOCK_RATE}\n").replace(rate_path)
        started_at = time.monotonic()
        while (reference_reply := renew_pin(cluster, "reference"))[0] == 200:
            renew_pin(cluster, "ads")
            assert time.monotonic() - started_at < TIMEOUT_SECONDS, (
                f"the reference pin is valid after {TIMEOUT_SECONDS} s"
            )
            time.sleep(0.1)
        node_hours = (time.monotonic() - started_at) * CLOCK_RATE / 3600
        assert reference_reply[0] == 410 and node_hours >= 12, (reference_reply, node_hours)
        for _ in range(20):
            status, _reply = renew_pin(cluster, "ads")
            time.sleep(0.1)
        purge = send_with_retries(cluster, "GET", f"/v1/cluster/purges/{sequence}")[1]
        export = send_with_retries(
            cluster, "GET", f"/v1/datasets/ads/export?format=csv&snapshot={snapshots['ads']}&part=0&part_count=1"
        )
        check(
            status == 410,
            f"after {node_hours:.0f} hours on the node's clock, the pin before the user erasure gets 410, and the pin before "
            f"the range erasure gets {status}; is_complete={purge['is_complete']}; the export gives {export}",
        )


run_case(case)
