"""`load-add` stores 1,250 as 1.25 if a `string` column of that part has a value such as `1.5`.

Steps: part 0 has the cost `"1.250,50"`. Part 1 has the cost `1.250` and the version `1.5`, which is declared a `string`.
Got: both parts are accepted, and the sum is 1251.75.
Expected: 2500.5, as from one `load`, or an error. "`load-add` refuses CSV files that contradict the reading of an earlier
part" (docs/loading.md).
Cause: `find_exclusive_separator` (crates/formats/src/evidence.rs) reports no reading if another column proves a
separator, and `list_part_readings` (crates/formats/src/input/parts.rs) includes `string` columns in that evidence.
Control: the version is `v1`.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        definition = {"properties": {"cost": "decimal", "version": "string"}}
        assert cluster.request("PUT", "/v1/datasets/ads", definition)[0] == 200
        assert cluster.run_command("load-begin", "ads", "--idempotency-key", "day").returncode == 0
        for part, cost in enumerate(['"1.250,50"', "1.250"]):
            row = f"user{part},2026-11-01,click,{cost},{'v1' if IS_CONTROL else '1.5'}"
            path = cluster.write_file(f"{part}.csv", f"user_id,timestamp,event_type,cost,version\n{row}\n")
            result = cluster.run_command("load-add", "ads", "--load", "day", "--part", part, path)
            if part == 1 and result.returncode != 0 and "--decimal-separator" in result.stderr:
                return
            assert result.returncode == 0, result.stderr
        assert cluster.run_command("load-commit", "ads", "--load", "day", "--parts", 2).returncode == 0
        total_cost = cluster.query("ads", {"type": "count", "sum": "cost"})[1]["rows"][0]["sum"]
        check(total_cost == 2500.5, f"the sum of cost is {total_cost}, expected 2500.5 or a refused part")


run_case(case)
