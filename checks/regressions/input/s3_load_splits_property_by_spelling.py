"""An S3 load makes two properties of a column that its objects spell differently, so queries miss part of the values.

Steps: two CSV objects have the column `Campaign` and `campaign`, each with 100 clicks of the campaign c1.
`userseq load ads s3://logs/ads/` creates the dataset. (`--add-columns` on an existing dataset behaves alike.)
Got: exit 0 without a warning, and the properties `Campaign` and `campaign`. A breakdown by either has 100 clicks of c1 and
100 of null. Properties cannot be renamed or dropped.
Expected: one property and 200 clicks of c1, as the same files give from a local directory. docs/loading.md: names match
regardless of case, spaces, `_` and `-`.
Cause: crates/userseq/src/commands/load_objects.rs:100 joins the schemas of the objects by exact name, where
`infer_schema` (crates/formats/src/infer.rs:49) joins spellings.
Control: the same files are loaded from a local directory.
Needs: s3_server.py.
"""

from s3_server import BUCKET_URL, S3Server

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with S3Server() as server, Cluster(node_options=["--allow-location", BUCKET_URL]) as cluster:
        for day, column in [(1, "Campaign"), (2, "campaign")]:
            rows = "".join(f"user{index},2026-11-0{day}T10:00:00Z,click,c1\n" for index in range(100))
            key, content = f"ads/{day}.csv", f"user_id,timestamp,event_type,{column}\n{rows}".encode()
            server.objects[key] = content
            cluster.write_file(key, content)
        outcome = cluster.run_command("load", "ads", cluster.directory / "ads" if IS_CONTROL else f"{BUCKET_URL}/ads/")
        assert outcome.returncode == 0, outcome.stderr
        names = list(cluster.request("GET", "/v1/datasets/ads")[1]["properties"])
        rows = cluster.query("ads", {"type": "count", "breakdown": names[:1]})[1]["rows"]
        event_counts = {row["group"][0]: row["events"] for row in rows}
        check(
            len(names) == 1 and event_counts == {"c1": 200},
            f"the properties are {names}, and a breakdown by {names[0]!r} gives {event_counts}; expected {{'c1': 200}}",
        )


run_case(case)
