"""A load drops the value of the directory `os=ios` if its file has `userId` and the column `$os`.

Steps: create a dataset from `events/os=ios/0.csv`, which has `$os` with `iPadOS`.
Got: exit 0 without a warning, and only the property `$os`. The value `ios` is stored nowhere.
Expected: `$os` and `os`, or an error that asks for `--rename`. "Each directory `NAME=VALUE` ... gives a property" (docs/loading.md).
Cause: `add_partition_candidates` (crates/formats/src/infer.rs) compares snake-case names before `restore_punctuation`.
Control: the header has `user_id`.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        column = "user_id" if IS_CONTROL else "userId"
        cluster.write_file("events/os=ios/0.csv", f"{column},timestamp,event_type,$os\nana,2026-11-01,buy,iPadOS\n")
        result = cluster.run_command("load", "ads", cluster.directory / "events")
        if result.returncode != 0 and "--rename" in result.stderr:
            return
        assert result.returncode == 0, result.stderr
        names = set(cluster.request("GET", "/v1/datasets/ads")[1]["properties"])
        check(names == {"$os", "os"}, f"the properties are {names}, expected '$os' and 'os'")


run_case(case)
