"""An S3 load exits with 0 and omits objects if `load-begin` used its idempotency key.

Steps: `load-begin --idempotency-key KEY` and `load-add --part 0` stage 100 clicks. In one dataset `load-commit` commits them;
in a second the load stays open. Then `load s3://logs/late/ --idempotency-key KEY` loads two objects of 30 purchases each.
Got: exit status 0 both times. The first dataset has no purchase. The second has the 100 clicks and 30 of the 60 purchases:
the other load's part 0 is committed in place of the first object.
Expected: exit status 1 (409), or all 60 purchases.
Cause: `load-begin` sends no fingerprint, and `IdempotencyKey::conflicts_with` (crates/catalog/src/state/idempotency.rs) needs
two. `ObjectLoad::run` (crates/userseq/src/commands/load_objects.rs) then accepts any `committed`, and skips each object whose
index is in `finished_parts`.
Control: the S3 load uses another key.
Needs: s3_server.py.
"""

import json

from s3_server import BUCKET_URL, S3Server

from harness import IS_CONTROL, Cluster, check, run_case

KEY = "2026-11-30"


def format_csv(event_type, user_numbers):
    return "user_id,timestamp,event_type\n" + "".join(
        f"user{number},2026-11-30T10:00:00Z,{event_type}\n" for number in user_numbers
    )


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, f"{arguments}: {result.stderr}"


def case():
    with S3Server() as server, Cluster(node_options=["--allow-location", BUCKET_URL]) as cluster:
        clicks_path, problems = cluster.write_file("clicks.csv", format_csv("click", range(100))), []
        server.objects["late/0.csv"] = format_csv("purchase", range(30)).encode()
        server.objects["late/1.csv"] = format_csv("purchase", range(30, 60)).encode()
        for dataset in ["committed", "open"]:
            run_checked_command(cluster, "load-begin", dataset, clicks_path, "--idempotency-key", KEY)
            run_checked_command(cluster, "load-add", dataset, "--load", KEY, "--part", 0, clicks_path)
            if dataset == "committed":
                run_checked_command(cluster, "load-commit", dataset, "--load", KEY, "--parts", 1)
            result = cluster.run_command(
                "load", dataset, f"{BUCKET_URL}/late/", "--idempotency-key", f"{KEY}-late" if IS_CONTROL else KEY
            )
            if result.returncode != 0:
                assert not IS_CONTROL, result.stderr
                continue
            query = {
                "type": "count",
                "events": {"event": "purchase"},
                "min_snapshot": json.loads(result.stdout)["sequence"],
            }
            purchase_count = sum(row["events"] for row in cluster.query(dataset, query)[1]["rows"])
            if purchase_count != 60:
                problems.append(
                    f"key of the {dataset} load: exit status 0, and {purchase_count} of 60 purchases are stored"
                )
        check(not problems, "; ".join(problems))


run_case(case)
