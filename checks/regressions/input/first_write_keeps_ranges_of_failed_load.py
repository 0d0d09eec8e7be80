"""A failed load of an export leaves its rounded ranges if the dataset's first write commits before they are removed.

Steps: declare a dataset, and fail a load of an export of release 0.2.0's events. While another load is still open, commit one live batch.
Abort that load. Then send two batches, each with one click in the ranges, which differ only in the seventh decimal place.
Got: both are acknowledged, and they count once.
Expected: two clicks. "Aborted loads and unfinished attempts never appear".
Cause: `load` sets the ranges before its upload, and the dataset's first commit makes them permanent.
Control: the first batch follows the abort.
"""

from export_loads import CLICK_ROWS, HEADER, count_clicks, create_rounded_export, hold_export_load

from harness import IS_CONTROL, Cluster, check, run_case


def case() -> None:
    with Cluster(1) as cluster:

        def send_batch(row: str) -> None:
            status, reply = cluster.request(
                "POST", "/v1/datasets/ads/events", HEADER + row, {"Content-Type": "text/csv"}
            )
            assert status == 200, reply
            assert cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]})[0] == 200

        first_row = "bob,2026-11-30,purchase,2.5\n"
        with hold_export_load(cluster, "ads", create_rounded_export(cluster, "ads")):
            if not IS_CONTROL:
                send_batch(first_row)
        for row in [first_row, *CLICK_ROWS]:
            send_batch(row)
        click_count = count_clicks(cluster, "ads")
        check(click_count == 2, f"expected 2 acknowledged clicks, got {click_count}")


run_case(case)
