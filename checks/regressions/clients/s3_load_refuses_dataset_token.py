"""With a `write` token that is limited to the dataset, `userseq load` of an S3 location fails with 403.

Steps: a cluster with a secret and `--allow-location`. `token create --role write --dataset ads`. With that token,
`load ads s3://logs/ads/`, and then `load ads FILE`.
Got: the S3 load exits with 1, "is limited to datasets". The local load commits, but waits 10 s and warns "saved but not yet
visible" although the commit is visible within a second (`ingest`, `load-commit`, `restore` and `consume` share that code).
Expected: both succeed without a warning. docs/sources.md: "Every `write` token can load from every allowed location".
docs/security.md: a token with `--dataset` has its role on those datasets, and `write` includes loads from S3.
Cause: crates/userseq/src/commands/load_objects.rs:118 calls `GET /v1/cluster`, and crates/userseq/src/connection.rs:107 polls
`GET /v1/cluster/snapshot`. Both refuse a token with `--dataset`.
Control: the token has no `--dataset`.
Needs: s3_server.py.
"""

import subprocess
import tempfile
import time

from s3_server import BUCKET_URL, S3Server

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

CONTENT = b"user_id,timestamp,event_type\nana,2026-11-01T10:00:00Z,click\n"


def case():
    with tempfile.TemporaryDirectory() as directory, S3Server() as server:
        secret_path = f"{directory}/cluster.secret"
        subprocess.run([get_binary_path(), "secret", "create", secret_path], check=True, capture_output=True)
        token = subprocess.run(
            [
                get_binary_path(),
                "token",
                "create",
                "--secret-file",
                secret_path,
                "--name",
                "nightly",
                "--role",
                "write",
                *([] if IS_CONTROL else ["--dataset", "ads"]),
            ],
            check=True,
            capture_output=True,
            text=True,
        ).stdout.strip()
        server.objects["ads/1.csv"] = CONTENT
        with Cluster(
            node_options=["--allow-location", BUCKET_URL], start_options=["--secret-file", secret_path]
        ) as cluster:
            problems = []
            for location in [f"{BUCKET_URL}/ads/", cluster.write_file("1.csv", CONTENT)]:
                start_time = time.monotonic()
                outcome = cluster.run_command("load", "ads", location, environment={"USERSEQ_TOKEN": token})
                if outcome.returncode != 0 or "not yet visible" in outcome.stderr:
                    problems.append(
                        f"exit {outcome.returncode} after {time.monotonic() - start_time:.1f} s: {outcome.stderr.strip()}"
                    )
            check(not problems, "; ".join(problems))


run_case(case)
