"""Concurrent small loads with a date property stall a feed for two seconds each (promise W11).

Steps: on three nodes, run a feed of one-row batches without ids and with a date, and 12 `load` commands of 200 rows.
Result: the loads commit two seconds apart, and the feed waits for over 20 s in total.
Expected: it waits under 12 s in total, as before load commits were queued.
Cause: `propose_commit` in crates/cluster/src/load/commit.rs serializes the loads, and each holds `lock_all_rows` until
the replicas have recounted it. `prepare_loads` recounts only after a catalog change, which the paused feed cannot make.
Control: the rows have no date.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case

LOAD_COUNT, MAX_WAIT_SECONDS = 12, 12


def format_rows(prefix, row_count):
    value = "none_yet" if IS_CONTROL else "2026-01-02"
    rows = "".join(f"{prefix}-{index},1790000000,click,{value}\n" for index in range(row_count))
    return "user_id,timestamp,event_type,signup_date\n" + rows


def check_feed():
    with Cluster(3) as cluster, ThreadPoolExecutor(LOAD_COUNT) as executor:

        def send_load(number):
            path = cluster.write_file(f"{number}.csv", format_rows(f"load{number}", 200))
            result = cluster.run_command("load", "ads", path)
            assert result.returncode == 0, result.stderr

        send_load(LOAD_COUNT)
        loads, latencies = [executor.submit(send_load, number) for number in range(LOAD_COUNT)], []
        while not all(load.done() for load in loads):
            start_time, body = time.monotonic(), format_rows(f"live{len(latencies)}", 1)
            status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
            assert status == 200, reply
            latencies.append(time.monotonic() - start_time)
            time.sleep(0.02)
        for load in loads:
            load.result()
        wait_seconds = sum(latency for latency in latencies if latency > 0.5)
        description = f"the feed waited {wait_seconds:.1f} s, and one batch {max(latencies):.1f} s"
        print(description)
        check(wait_seconds < MAX_WAIT_SECONDS, description)


run_case(check_feed)
