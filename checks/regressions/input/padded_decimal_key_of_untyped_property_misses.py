"""The lookup key `03.5` is accepted for an `unknown` property, and misses its events once that is a `decimal`.

Steps: put a table with the keys `03.5` and `10.5` while `size` is `unknown`. Load an event with `10.5`, then one with `03.5`.
Got: the second event has the size 3.5 and no label.
Expected: the label, or a refusal of the table, since the key's "spelling depends on the type" (docs/tables.md).
Cause: `list_possible_types` (crates/formats/src/table_key.rs) handles a leading zero only for integers. `03.5` alone is inferred
as a `string`, but a `decimal` accepts it.
Control: `size` is declared a `decimal`.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        definition = {"properties": {"size": "decimal" if IS_CONTROL else "unknown"}}
        assert cluster.request("PUT", "/v1/datasets/ads", definition)[0] == 200
        path = cluster.write_file("sizes.csv", "size,label\n03.5,small\n10.5,large\n")
        result = cluster.run_command("table", "put", "ads", "sizes", path, "--key", "size")
        if result.returncode != 0 and "dataset put" in result.stderr:
            return
        assert result.returncode == 0, result.stderr
        for size in ("10.5", "03.5"):
            path = cluster.write_file("day.csv", f"user_id,timestamp,event_type,size\nana,2026-11-01,buy,{size}\n")
            result = cluster.run_command("load", "ads", path)
            assert result.returncode == 0, result.stderr
        rows = cluster.query("ads", {"type": "count", "breakdown": ["sizes.label"]})[1]["rows"]
        labels = {row["group"][0] for row in rows}
        check(labels == {"small", "large"}, f"the labels are {labels}, expected 'small' and 'large'")


run_case(case)
