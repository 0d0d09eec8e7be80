"""A node with `--memory-limit 1GiB` refuses a CSV slice of 55 MiB if its numbers have three decimal places.

Steps: stage one slice of 600,000 rows without an `event_id`, each with ten numbers such as `12.345`.
Got: 413.
Expected: 200, as from dad39a8.
Cause: each such number has a second reading, which counts 150 bytes towards the budget of decoded bodies.
Control: the numbers have four decimal places.
"""

from decimal_slice import stage_decimal_slice

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1, node_options=["--memory-limit", "1GiB"]) as cluster:
        status, reply = stage_decimal_slice(cluster, scale=4 if IS_CONTROL else 3)
        check(status == 200, f"expected 200, got {status} {reply}")


run_case(case)
