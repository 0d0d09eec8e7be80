"""A `load-add` that is refused for its readings has already staged its types, and the corrected part is read with them.

Steps: declare `price` as `unknown`. Part 0 has day-first dates. Part 1 gets a wrong file, with month-first dates and the
price `free`, and is refused. Add the right file, with the price 5, as part 1, and commit.
Result: `price` is a `string` for good, and cannot be summed.
Expected: an `integer`, since nothing of refused input is committed (docs/limits.md), as before commit 5fc8f227.
Cause: an undone fix compared the readings only after staging, which made every such refusal a trigger of
`other_part_keeps_type_of_unfinished_attempt`.
Control: the wrong file is left out.
"""

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "user_id,timestamp,event_type,price\n"


def run_test():
    with Cluster(1) as cluster:

        def add_part(part, name, rows):
            path = cluster.write_file(name, HEADER + rows)
            return cluster.run_command("load-add", "ads", "--load", "night", "--part", part, path).returncode

        cluster.request("PUT", "/v1/datasets/ads", {"properties": {"price": "unknown"}})
        cluster.run_command("load-begin", "ads", "--idempotency-key", "night", check=True)
        assert add_part(0, "first.csv", "a,01/02/2026 10:00:00Z,click,\na,13/02/2026 10:00:00Z,click,\n") == 0
        if not IS_CONTROL:
            assert add_part(1, "wrong.csv", "b,02/13/2026 10:00:00Z,buy,free\n") == 1
        assert add_part(1, "second.csv", "b,13/02/2026 10:00:00Z,buy,5\n") == 0
        cluster.run_command("load-commit", "ads", "--load", "night", "--parts", 2, check=True)
        properties = cluster.request("GET", "/v1/datasets/ads")[1]["properties"]
        check(properties == {"price": "integer"}, f"the dataset has the properties {properties}")


run_case(run_test)
