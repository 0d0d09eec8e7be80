"""Two parts of one load store the same `NULL` of an `unknown` property as null and as text.

Steps: `coupon` is `unknown`. Part 0 has `NULL`, and part 1 has `NULL` and `spring`.
Got: both parts are accepted, with the groups null, `NULL` and `spring`. The values depend on which part runs first.
Expected: two events with `NULL`, as one `load` stores, or a refusal: "`load-add` refuses CSV files that contradict the reading of
an earlier part" (docs/loading.md).
Cause: `list_part_readings` (crates/formats/src/input/parts.rs) does not record the type that a part assumed for an `unknown` property.
Control: part 1 is added first.
"""

from harness import IS_CONTROL, Cluster, check, run_case

VALUES = [["NULL"], ["NULL", "spring"]]


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"coupon": "unknown"}})[0] == 200
        assert cluster.run_command("load-begin", "ads", "--idempotency-key", "day").returncode == 0
        for part in (1, 0) if IS_CONTROL else (0, 1):
            rows = "".join(f"user{part},2026-11-01,buy,{value}\n" for value in VALUES[part])
            path = cluster.write_file(f"{part}.csv", f"user_id,timestamp,event_type,coupon\n{rows}")
            result = cluster.run_command("load-add", "ads", "--load", "day", "--part", part, path)
            if result.returncode != 0 and "coupon" in result.stderr:
                return
            assert result.returncode == 0, result.stderr
        assert cluster.run_command("load-commit", "ads", "--load", "day", "--parts", 2).returncode == 0
        rows = cluster.query("ads", {"type": "count", "breakdown": ["coupon"]})[1]["rows"]
        event_counts = {row["group"][0]: row["events"] for row in rows}
        check(
            event_counts == {"NULL": 2, "spring": 1}, f"the events by coupon are {event_counts}, expected 2 of 'NULL'"
        )


run_case(case)
