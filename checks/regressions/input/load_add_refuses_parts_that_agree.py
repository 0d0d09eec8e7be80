"""`load-add` refuses a part because of nulls in another one, although a third has proven that the column is text.

Steps: declare `os_version` a `string`. Add one CSV file per platform as parts: iOS has `17.1` and `17.0`, Android has `13.0` and
`14.0`, and the web file leaves the column empty.
Got: the third `load-add` fails with "abort load 2 and begin it again". dad39a8 commits all parts, and so does one `load` of the
three files, with the values that each part has by itself.
Expected: the load commits. `load-add` refuses only a part "that contradicts the reading of an earlier part" (docs/loading.md).
Cause: `add_property` (crates/formats/src/input/parts.rs:183-190) records "text" for short whole floats without nulls, and
"ambiguous" for any part with nulls, under one key. The dotted text of another part, which makes the nulls irrelevant, does not
cancel that conflict.
Control: one `load` of the three files.
"""

from harness import IS_CONTROL, Cluster, check, run_case

VERSIONS = {"ios": ["17.1", "17.0"], "android": ["13.0", "14.0"], "web": [""]}


def write_part(cluster, platform):
    rows = "".join(f"{platform},2026-11-01T09:00:00Z,click,{version}\n" for version in VERSIONS[platform])
    return cluster.write_file(f"{platform}.csv", "user_id,timestamp,event_type,os_version\n" + rows)


def case():
    with Cluster(1) as cluster:
        cluster.run_command("dataset", "put", "ads", "os_version=string", check=True)
        paths = [write_part(cluster, platform) for platform in VERSIONS]
        commands = [
            ["load-begin", "ads", "--idempotency-key", "night"],
            *(["load-add", "ads", "--load", "night", "--part", part, path] for part, path in enumerate(paths)),
            ["load-commit", "ads", "--load", "night", "--parts", len(paths)],
        ]
        for command in [["load", "ads", *paths]] if IS_CONTROL else commands:
            result = cluster.run_command(*command)
            check(result.returncode == 0, f"{command[0]} failed: {result.stderr}")
        rows = cluster.query("ads", {"type": "count", "breakdown": ["os_version"]})[1]["rows"]
        versions = {row["group"][0] for row in rows}
        check(versions == {"17.1", "17.0", "13.0", "14.0", None}, f"the versions are {versions}")


run_case(case)
