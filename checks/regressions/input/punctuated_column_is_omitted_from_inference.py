"""A load types an `unknown` property from only one of two spellings of its column, and stores `03` as 3.

Steps: a dataset has the `unknown` property `store`, as release 0.3.0 names an empty `Store #`. One load has a file with
`Store #` (`03`, `3`) and one with `Store` (`12`). Both columns fill `store`.
Got: exit 0, `store` is an `integer`, and the stores `03` and `3` are one group.
Expected: three strings, or a refusal. A property gets "the narrowest type that holds all its values" (docs/loading.md).
Cause: `infer_lazily` (crates/formats/src/infer.rs) infers against an empty schema, so the columns are two properties there, and
`Binding::infer_type` reads only `store`.
Control: both files have `Store #`.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"store": "unknown"}})[0] == 200
        paths = []
        for index, (column, values) in enumerate(
            [("Store #", ["03", "3"]), ("Store #" if IS_CONTROL else "Store", ["12"])]
        ):
            rows = "".join(f"user{value},2026-11-01,buy,{value}\n" for value in values)
            paths.append(cluster.write_file(f"{index}.csv", f"User ID,timestamp,event_type,{column}\n{rows}"))
        result = cluster.run_command("load", "ads", *paths)
        if result.returncode != 0 and "--rename" in result.stderr:
            return
        assert result.returncode == 0, result.stderr
        rows = cluster.query("ads", {"type": "count", "breakdown": ["store"]})[1]["rows"]
        stores = {row["group"][0] for row in rows}
        check(stores == {"03", "3", "12"}, f"the stores are {stores}, expected '03', '3' and '12'")


run_case(case)
