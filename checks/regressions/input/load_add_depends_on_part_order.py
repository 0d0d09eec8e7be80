"""`load-add` refuses parts that agree, if the part that proves a column to be text is the last.

Steps: declare `os_version` a `string`. Add a part with `13.0` and `14.0`, one with an empty column, and one with `17.1`.
Got: the second `load-add` fails and advises to abort the load.
Expected: the load commits, as it does with the parts in the reverse order.
Cause: `add_property` (crates/formats/src/input/parts.rs) finds the first two parts ambiguous, and the conflict is reported at once
instead of at the commit.
Control: the parts are added in the reverse order.
"""

from harness import IS_CONTROL, Cluster, check, run_case

PARTS = [["13.0", "14.0"], [""], ["17.1", "17.0"]]


def case():
    with Cluster(1) as cluster:
        cluster.run_command("dataset", "put", "ads", "os_version=string", check=True)
        cluster.run_command("load-begin", "ads", "--idempotency-key", "night", check=True)
        for index, versions in enumerate(reversed(PARTS) if IS_CONTROL else PARTS):
            rows = "".join(f"user-{index},2026-11-01T09:00:00Z,click,{version}\n" for version in versions)
            path = cluster.write_file(f"{index}.csv", "user_id,timestamp,event_type,os_version\n" + rows)
            result = cluster.run_command("load-add", "ads", "--load", "night", "--part", index, path)
            assert result.returncode == 0 or "abort load" in result.stderr, result.stderr
            check(result.returncode == 0, f"part {index} is refused: {result.stderr}")
        cluster.run_command("load-commit", "ads", "--load", "night", "--parts", len(PARTS), check=True)


run_case(case)
