"""`load-add` stores 1,250 as 1.25 if two parts spell the name of one column in different case.

Steps: part 0 has the column `Cost` with `"1.250,50"`, and part 1 the column `cost` with `1.250`. Both fill one property.
Got: both parts are accepted, and the sum is 1251.75. One `load` of these files asks for `--decimal-separator`.
Expected: the sum 2500.5, or an error. "`load-add` refuses CSV files that contradict the reading of an earlier part", and
"names match whatever their case" (docs/loading.md).
Cause: `list_part_readings` (crates/formats/src/input/parts.rs) builds the key of a reading from `column.name`, which is
the file's spelling and not the property. The readings of dates and of `7.0` have the same keys.
Control: both headers have `cost`.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"cost": "decimal"}})[0] in (200, 201)
        assert cluster.run_command("load-begin", "ads", "--idempotency-key", "day").returncode == 0
        for part, (column, value) in enumerate([("cost" if IS_CONTROL else "Cost", '"1.250,50"'), ("cost", "1.250")]):
            content = f"user_id,timestamp,event_type,{column}\nuser{part},2026-11-01,click,{value}\n"
            path = cluster.write_file(f"{part}.csv", content)
            result = cluster.run_command("load-add", "ads", "--load", "day", "--part", part, path)
            if part == 1 and result.returncode != 0 and "--decimal-separator" in result.stderr:
                return
            assert result.returncode == 0, result.stderr
        assert cluster.run_command("load-commit", "ads", "--load", "day", "--parts", 2).returncode == 0
        total_cost = cluster.query("ads", {"type": "count", "sum": "cost"})[1]["rows"][0]["sum"]
        check(total_cost == 2500.5, f"the sum of cost is {total_cost}, expected 2500.5 or a refused part")


run_case(case)
