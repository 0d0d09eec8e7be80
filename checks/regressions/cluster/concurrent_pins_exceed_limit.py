"""Pins that are created concurrently at the limit of 1,024 are acknowledged, but not recorded.

Steps: create 1,020 pins, and then 32 at once.
Got: more than four of those get 200. The catalog omits the others, so they do not outlast restarts or moves.
Expected: 429 for every pin beyond 1,024 (docs/limits.md).
Cause: `create_pin` in `http/export.rs` counts the pins of the local state before it proposes, and `RecordPin::apply`
still reports success for a pin that it omits.
Control: the last 32 pins are created one after the other.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case

EVENTS = "user_id,timestamp,event_type\na,2026-01-01T00:00:00Z,click\n"


def case():
    with Cluster(3) as cluster:
        cluster.run_command("load", "ads", cluster.write_file("events.csv", EVENTS), check=True)

        def create_pin(pin_id):
            return cluster.request("PUT", f"/v1/datasets/ads/pins/{pin_id}", {"seconds": 600})[0]

        with ThreadPoolExecutor(32) as pool:
            statuses = list(pool.map(create_pin, range(1, 1021)))
            statuses += (map if IS_CONTROL else pool.map)(create_pin, range(1021, 1053))
        check(statuses.count(200) <= 1024, f"{statuses.count(200)} pins were acknowledged")


run_case(case)
